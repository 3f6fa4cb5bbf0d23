import math


def job(records, sigmas=3.5):
    n, s, ss = {}, {}, {}
    for r in records:
        n[r.city] = n.get(r.city, 0) + 1
        s[r.city] = s.get(r.city, 0) + r.amount
        ss[r.city] = ss.get(r.city, 0) + r.amount**2

    cutoff = {}
    for city in n:
        mean = s[city] / n[city]
        cutoff[city] = mean + sigmas * math.sqrt(ss[city] / n[city] - mean * mean)

    over = dict.fromkeys(cutoff, 0)
    for r in records:
        if r.amount > cutoff[r.city]:
            over[r.city] += 1
    return {city: (round(cutoff[city], 2), over[city]) for city in sorted(over)}
