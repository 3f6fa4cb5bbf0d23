from bisect import bisect_left
from decimal import Decimal

EDGES = [30, 90, 180, 270]
LABELS = ["0-30", "31-90", "91-180", "181-270", "older"]


def job(records):
    as_of = max(r.opened_at for r in records)
    cases = [0] * len(LABELS)
    value = [Decimal(0)] * len(LABELS)
    for r in records:
        if r.closed_at is None:
            slot = bisect_left(EDGES, (as_of - r.opened_at).days)
            cases[slot] += 1
            value[slot] += r.amount
    return as_of.date(), list(zip(LABELS, cases, value))
