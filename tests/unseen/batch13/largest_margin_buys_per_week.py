import heapq
from collections import defaultdict
from datetime import timedelta


def job(records, keep=5):
    heaps = defaultdict(list)
    for f in records:
        if not (f.on_margin and f.side == "buy"):
            continue
        monday = f.executed_at.date() - timedelta(days=f.executed_at.weekday())
        heap = heaps[monday.isoformat()]
        entry = (round(f.price * f.quantity, 2), f.trader_id, f.fill_no, f.symbol)
        if len(heap) < keep:
            heapq.heappush(heap, entry)
        else:
            heapq.heappushpop(heap, entry)
    return {week: sorted(heaps[week], reverse=True) for week in sorted(heaps)}
