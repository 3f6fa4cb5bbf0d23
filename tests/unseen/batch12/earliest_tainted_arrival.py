"""How soon could stolen funds have reached each wallet? Money only moves forward in time."""

import heapq
from collections import defaultdict


def job(records, sources, min_cents=0):
    outgoing = defaultdict(list)
    for t in records:
        if t.status == "settled" and t.to_wallet_id and t.amount_cents >= min_cents:
            outgoing[t.wallet_id].append((t.sent_at, t.to_wallet_id))

    heap = [leg for source in sources for leg in outgoing[source]]
    heapq.heapify(heap)
    reached = {}
    while heap:
        when, wallet = heapq.heappop(heap)
        if wallet in reached or wallet in sources:
            continue
        reached[wallet] = when
        for sent_at, payee in outgoing[wallet]:
            if sent_at > when and payee not in reached:
                heapq.heappush(heap, (sent_at, payee))
    return reached
