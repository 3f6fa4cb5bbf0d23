"""Days on which a customer sent far more than their own moving average."""

import heapq
from itertools import groupby
from math import fsum


def daily_totals(payments):
    for day, same_day in groupby(payments, lambda p: p.sent_at.date()):
        total = fsum(p.amount for p in same_day if p.status == "settled")
        if total:
            yield day, total


def job(records, alpha=0.2, warmup=5, top=30):
    heap = []
    for payer, payments in groupby(records, lambda p: p.payer_id):
        average = None
        for i, (day, total) in enumerate(daily_totals(payments)):
            if i >= warmup:
                item = (round(total / average, 2), payer, day.isoformat(), round(total, 2))
                if len(heap) < top:
                    heapq.heappush(heap, item)
                elif item > heap[0]:
                    heapq.heapreplace(heap, item)
            average = total if average is None else alpha * total + (1 - alpha) * average
    return sorted(heap, reverse=True)
