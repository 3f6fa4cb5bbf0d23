def job(records, allowed):
    nets = {}
    for r in records:
        parts = r.ip.split(".")
        net = parts[0] + "." + parts[1]
        if net in allowed:
            continue
        if net in nets:
            nets[net][0] += 1
            nets[net][1] += 0 if r.success else 1
            nets[net][2] += r.bot_score
        else:
            nets[net] = [1, 0 if r.success else 1, r.bot_score]
    rows = []
    for net, (n, failed, bot) in nets.items():
        rows.append((net + ".0.0/16", n, round(failed / n, 4), round(bot / n, 4)))
    rows.sort(key=lambda x: x[2], reverse=True)
    return rows[:10]
