import heapq
from collections import Counter


def job(records):
    """How few days could money need to get from the busiest buyer to every other firm?"""
    days = {}
    for r in records:
        if r.paid_at is not None:
            took = (r.paid_at - r.issued_at).days
            edges = days.setdefault(r.buyer_id, {})
            edges[r.supplier_id] = min(took, edges.get(r.supplier_id, took))
    source = max(sorted(days), key=lambda firm: len(days[firm]))
    best = {}
    queue = [(0, source)]
    while queue:
        so_far, firm = heapq.heappop(queue)
        if firm in best:
            continue
        best[firm] = so_far
        for supplier, took in days.get(firm, {}).items():
            if supplier not in best:
                heapq.heappush(queue, (so_far + took, supplier))
    return {
        "source": source,
        "reached": len(best),
        "by_week": sorted(Counter(d // 7 for d in best.values()).items()),
    }
