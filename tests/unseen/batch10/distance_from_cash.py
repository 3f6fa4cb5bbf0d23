import heapq
from collections import Counter, defaultdict


def job(records, deposit):
    edges, sources = defaultdict(list), set()
    for p in records:
        if p.kind == "cash_in" and p.pence >= deposit:
            sources.add(p.account_id)
        elif p.kind == "transfer":
            edges[p.account_id].append((p.other_account, 1 if p.pence < -10000 else 3))
    heap = [(0, s) for s in sorted(sources)]
    best = {}
    while heap:
        cost, account = heapq.heappop(heap)
        if account in best:
            continue
        best[account] = cost
        for other, step in edges[account]:
            if other not in best:
                heapq.heappush(heap, (cost + step, other))
    return sorted(Counter(best.values()).items())
