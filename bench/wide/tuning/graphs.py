"""Following the money from account to account."""

import heapq
from collections import Counter, defaultdict, deque


def transfers(table, min_usd=0):
    for t in table:
        if t.kind == "transfer" and t.status == "approved" and t.amount_usd >= min_usd:
            yield t


def fan_in_hubs(table, since, n):
    senders = defaultdict(set)
    for t in transfers(table):
        if t.ts >= since:
            senders[t.counterparty].add(t.account)
    return heapq.nlargest(n, ((len(who), hub) for hub, who in senders.items()))


def reach_by_hops(table, source, hops, min_usd):
    graph = defaultdict(list)
    for t in transfers(table, min_usd):
        graph[t.account].append(t.counterparty)
    depth = {source: 0}
    queue = deque([source])
    while queue:
        node = queue.popleft()
        if depth[node] == hops:
            continue
        for other in graph[node]:
            if other not in depth:
                depth[other] = depth[node] + 1
                queue.append(other)
    return Counter(depth.values())


def trace_funds_forward(table, source, since, hops, min_usd):
    """One pass per hop. Money can only move on after it has arrived."""
    frontier = {source: since}
    report = []
    for hop in range(1, hops + 1):
        arrived = {}
        moved = 0.0
        for t in transfers(table, min_usd):
            if t.account in frontier and t.ts > frontier[t.account]:
                moved += t.amount_usd
                if t.counterparty not in arrived or t.ts < arrived[t.counterparty]:
                    arrived[t.counterparty] = t.ts
        report.append((hop, len(arrived), moved))
        frontier = arrived
    return report


def reciprocal_pairs(table, min_usd):
    sent = defaultdict(float)
    for t in transfers(table):
        sent[t.account, t.counterparty] += t.amount_usd
    pairs = []
    for (a, b), there in sent.items():
        back = sent.get((b, a), 0)
        if a < b and min(there, back) >= min_usd:
            pairs.append((round(there + back, 2), a, b))
    pairs.sort(reverse=True)
    return pairs[:100]


def three_party_cycles(table, min_usd):
    out = {}
    for t in transfers(table, min_usd):
        out.setdefault(t.account, set()).add(t.counterparty)
    cycles = []
    for a, first in out.items():
        for b in first:
            if b <= a:
                continue
            for c in out.get(b, ()):
                if c > a and c != b and a in out.get(c, ()):
                    cycles.append((a, b, c))
    return {"count": len(cycles), "examples": sorted(cycles)[:50]}


class UnionFind:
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
        self.parent[max(a, b)] = min(a, b)


def suspicious_rings(table, min_score, min_usd):
    rings = UnionFind()
    for t in transfers(table, min_usd):
        if t.risk_score is not None and t.risk_score >= min_score:
            rings.union(t.account, t.counterparty)
    sizes = Counter(rings.find(account) for account in list(rings.parent))
    return sorted(sizes.items(), key=lambda ring: (-ring[1], ring[0]))[:30]


def account_pagerank(table, since, damping, rounds):
    edges = [(t.account, t.counterparty) for t in transfers(table) if t.ts >= since]
    degree = Counter(src for src, _ in edges)
    rank = {}
    for _ in range(rounds):
        inflow = defaultdict(float)
        for src, dst in edges:
            inflow[dst] += rank.get(src, 1 - damping) / degree[src]
        rank = {node: 1 - damping + damping * x for node, x in inflow.items()}
    return heapq.nlargest(20, rank.items(), key=lambda kv: (kv[1], kv[0]))


def exposure_to_fraud_accounts(table, min_frauds, since):
    frauds = Counter(t.account for t in table if t.is_fraud)
    bad = {account for account, n in frauds.items() if n >= min_frauds}
    exposure = defaultdict(float)
    for t in transfers(table):
        if t.ts >= since and t.counterparty in bad and t.account not in bad:
            exposure[t.home_country] += t.amount_usd
    return dict(exposure)


def cross_border_transfer_matrix(table, since, until):
    home = {t.account: t.home_country for t in table}
    matrix = defaultdict(lambda: defaultdict(float))
    for t in transfers(table):
        if since <= t.ts < until:
            matrix[t.home_country][home.get(t.counterparty, "unknown")] += t.amount_usd
    return {origin: dict(row) for origin, row in matrix.items()}
