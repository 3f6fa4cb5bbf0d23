import math


def job(records, split):
    early, late = [1] * 10, [1] * 10
    for a in records:
        side = early if a.applied_at.isoformat()[:7] < split else late
        side[min(9, (a.score - 400) // 45)] += 1
    shares = [(e / sum(early), n / sum(late)) for e, n in zip(early, late)]
    return round(sum((p - q) * math.log(p / q) for p, q in shares), 6), early, late
