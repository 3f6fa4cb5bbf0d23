import statistics
from itertools import groupby


def days_open(case):
    return (case.closed_at - case.opened_at).days


def job(records):
    overall = statistics.mean(days_open(c) for c in records if c.closed_at)
    slow = []
    for merchant, cases in groupby(records, lambda c: c.merchant_id):
        days = [days_open(c) for c in cases if c.closed_at]
        if len(days) >= 15 and (typical := statistics.median(days)) > 1.2 * overall:
            slow.append((typical, merchant))
    return {"overall_days": round(overall, 2), "slow": len(slow), "slowest": sorted(slow)[-10:]}
