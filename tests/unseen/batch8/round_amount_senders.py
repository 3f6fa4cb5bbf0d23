def job(records, least):
    stats = {}
    for t in records:
        if t.sender not in stats:
            stats[t.sender] = [0, 0]
        stats[t.sender][0] = stats[t.sender][0] + 1
        if t.cents % 5000 == 0:
            stats[t.sender][1] = stats[t.sender][1] + 1
    out = [(v[1] / v[0], k) for k, v in stats.items() if v[0] >= least]
    out.sort(reverse=True)
    return out[:20]
