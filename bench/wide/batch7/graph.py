"""Graphs of accounts. A graph is a dict from a node to the set of nodes that it points to."""

from collections import defaultdict

from wide.batch7.predicates import is_settled_transfer


def transfer_edges(payments, min_usd=0.0):
    for p in payments:
        if is_settled_transfer(p) and p.amount_usd >= min_usd and p.counterparty != p.account:
            yield p.account, p.counterparty


def adjacency(edges):
    graph = defaultdict(set)
    for source, target in edges:
        graph[source].add(target)
    return dict(graph)


def pagerank(graph, rounds, damping=0.85):
    """Unnormalised: each node starts at 1, and what reaches a dead end is dropped."""
    nodes = set(graph).union(*graph.values())
    rank = dict.fromkeys(nodes, 1.0)
    for _ in range(rounds):
        received = defaultdict(float)
        for source, targets in graph.items():
            share = rank[source] / len(targets)
            for target in targets:
                received[target] += share
        rank = {node: 1 - damping + damping * received[node] for node in nodes}
    return rank


class UnionFind:
    """The smallest member names each group."""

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

    def groups(self):
        members = defaultdict(list)
        for x in list(self.parent):
            members[self.find(x)].append(x)
        return members
