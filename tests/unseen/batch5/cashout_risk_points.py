import heapq

RULES = [
    ("magstripe", 35, lambda w: w.entry_mode == "magstripe"),
    ("abroad", 20, lambda w: w.country != "GB"),
    ("night", 15, lambda w: w.withdrawn_at.hour < 5),
    ("large", 20, lambda w: w.amount >= 300),
    ("drained", 10, lambda w: w.balance_after is not None and w.balance_after < 25),
]


def job(records, top=30):
    heap = []
    for w in records:
        fired = [(name, points) for name, points, test in RULES if test(w)]
        if not fired:
            continue
        item = (sum(p for _, p in fired), w.card_id, w.withdrawn_at, "+".join(n for n, _ in fired))
        if len(heap) < top:
            heapq.heappush(heap, item)
        else:
            heapq.heappushpop(heap, item)
    return sorted(heap, reverse=True)
