"""Helpers for link analysis."""

from collections import Counter, defaultdict

from wide.batch8.common import is_settled_transfer


def transfer_edges(payments, since, min_usd=0):
    for p in payments:
        if (
            is_settled_transfer(p)
            and p.ts >= since
            and p.amount_usd >= min_usd
            and p.counterparty != p.account
        ):
            yield p.account, p.counterparty


def adjacency(edges):
    graph = defaultdict(set)
    for source, target in edges:
        graph[source].add(target)
    return dict(graph)


class DisjointSets:
    """Union-find. A set is named after its smallest member."""

    def __init__(self):
        self.parent = {}

    def find(self, x):
        self.parent.setdefault(x, x)
        while self.parent[x] != x:
            self.parent[x] = self.parent[self.parent[x]]
            x = self.parent[x]
        return x

    def union(self, a, b):
        a, b = self.find(a), self.find(b)
        if a != b:
            self.parent[max(a, b)] = min(a, b)

    def sizes(self):
        return Counter(self.find(x) for x in list(self.parent))
