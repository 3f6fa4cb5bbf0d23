import statistics
from collections import Counter


def job(records, sigmas):
    daily = Counter((c.region, c.loss_at.date()) for c in records if c.peril == "weather")
    out = {}
    for region in sorted({r for r, _ in daily}):
        days = {d: n for (r, d), n in daily.items() if r == region}
        bar = statistics.fmean(days.values()) + sigmas * statistics.pstdev(days.values())
        out[region] = sorted(str(d) for d, n in days.items() if n > bar)[:6]
    return out
