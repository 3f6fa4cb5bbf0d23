import heapq
from collections import defaultdict

UNIT = 10**9


def job(records, rounds=8):
    buys_from = defaultdict(set)
    firms = set()
    for inv in records:
        buys_from[inv.buyer_id].add(inv.supplier_id)
        firms.update((inv.buyer_id, inv.supplier_id))
    rank = dict.fromkeys(firms, UNIT)
    for _ in range(rounds):
        fresh = dict.fromkeys(firms, UNIT * 15 // 100)
        for buyer, suppliers in buys_from.items():
            share = rank[buyer] * 85 // (100 * len(suppliers))
            for supplier in suppliers:
                fresh[supplier] += share
        rank = fresh
    return [
        (firm, rank[firm] / UNIT) for firm in heapq.nlargest(15, rank, key=lambda f: (rank[f], -f))
    ]
