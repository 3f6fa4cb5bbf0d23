"""Weighted PageRank over internal transfers, to find the accounts where money pools."""
from collections import Counter, defaultdict


def job(records, rounds=8, damping=0.85):
    edges = defaultdict(Counter)
    for r in records:
        if r.kind == "transfer" and r.status == "settled":
            edges[r.account_id][r.to_account] += r.amount
    nodes = sorted(set(edges) | {dst for out in edges.values() for dst in out})
    rank = dict.fromkeys(nodes, 1.0)
    for _ in range(rounds):
        fresh = dict.fromkeys(nodes, 1 - damping)
        for src, out in edges.items():
            share = damping * rank[src] / sum(out.values())
            for dst, value in out.items():
                fresh[dst] += share * value
        rank = fresh
    best = sorted(nodes, key=lambda n: (-round(rank[n], 6), n))[:20]
    return [(n, round(rank[n], 3)) for n in best]
