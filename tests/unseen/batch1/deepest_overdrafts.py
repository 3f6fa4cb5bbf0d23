import heapq
from decimal import Decimal
from itertools import accumulate, groupby


def low_point(entries):
    return min(accumulate((e.amount for e in entries), initial=Decimal(0)))


def job(records, n):
    """Merchants whose running balance went furthest below zero."""
    lows = (
        (low_point(entries), merchant)
        for merchant, entries in groupby(records, lambda e: e.merchant_id)
    )
    return [{"merchant": m, "low": low} for low, m in heapq.nsmallest(n, lows) if low < 0]
