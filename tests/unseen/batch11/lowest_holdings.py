import heapq
from collections import defaultdict


def job(records):
    held, lowest = defaultdict(int), defaultdict(int)
    for tx in sorted(records, key=lambda tx: (tx.mined_at, tx.wallet_id)):
        if tx.failed or not tx.asset.startswith("USD"):
            continue
        cents = round(tx.usd * 100)
        held[tx.wallet_id] -= cents
        lowest[tx.wallet_id] = min(lowest[tx.wallet_id], held[tx.wallet_id])
        held[tx.to_wallet] += cents
    return sum(lowest.values()), heapq.nsmallest(10, ((v, w) for w, v in lowest.items()))
