def job(records):
    total = {}
    ok = {}
    for r in records:
        if r.channel not in total:
            total[r.channel] = 0
            ok[r.channel] = 0
        total[r.channel] = total[r.channel] + 1
        if r.approved:
            ok[r.channel] = ok[r.channel] + 1
    result = []
    for ch in sorted(total.keys()):
        result.append([ch, total[ch], round(100.0 * ok[ch] / total[ch], 2)])
    return result
