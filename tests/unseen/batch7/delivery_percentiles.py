import math


def percentile(ordered, p):
    return ordered[max(0, math.ceil(p * len(ordered) / 100) - 1)]


def job(records):
    waits = {}
    for t in records:
        if t.collected_at:
            minutes = (t.collected_at - t.sent_at).total_seconds() / 60
            waits.setdefault((t.destination, t.payout), []).append(minutes)
    table = {}
    for lane in sorted(waits):
        waits[lane].sort()
        table["-".join(lane)] = {f"p{p}": percentile(waits[lane], p) for p in (50, 90, 99)}
    return table
