import heapq
from collections import Counter


def cost(amount):
    return 1 if amount >= 400 else 3 if amount >= 100 else 8


def job(records, source):
    graph = {}
    for t in records:
        if t.status != "completed":
            continue
        for a, b in ((t.sender_id, t.recipient_id), (t.recipient_id, t.sender_id)):
            links = graph.setdefault(a, {})
            links[b] = min(links.get(b, 99), cost(t.amount))
    distance = {}
    heap = [(0, source)]
    while heap:
        d, node = heapq.heappop(heap)
        if node in distance:
            continue
        distance[node] = d
        for other, step in graph.get(node, {}).items():
            if other not in distance:
                heapq.heappush(heap, (d + step, other))
    return {"reached": len(distance), "by_distance": sorted(Counter(distance.values()).items())}
