import statistics
from collections import Counter, defaultdict


def job(records):
    per_seat = defaultdict(list)
    for r in records:
        per_seat[r.plan].append(r.usage_gb / r.seats)
    cuts = {plan: statistics.quantiles(values, n=20) for plan, values in per_seat.items()}
    heavy = Counter(r.plan for r in records if r.coupon and r.usage_gb / r.seats > cuts[r.plan][18])
    return {
        plan: {"p50": round(q[9], 3), "p95": round(q[18], 3), "heavy_on_discount": heavy[plan]}
        for plan, q in cuts.items()
    }
