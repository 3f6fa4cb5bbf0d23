"""Collusion screen: groups of merchants that keep seeing the same cards."""

from collections import Counter, defaultdict
from itertools import combinations


def components(graph):
    seen = set()
    for start in sorted(graph):
        if start in seen:
            continue
        seen.add(start)
        stack, members = [start], []
        while stack:
            node = stack.pop()
            members.append(node)
            fresh = graph[node] - seen
            seen |= fresh
            stack.extend(fresh)
        yield sorted(members)


def job(records, max_merchants_per_card=12, min_shared=2):
    visited = defaultdict(set)
    for r in records:
        if not r.approved or r.chargeback_at or r.entry_mode == "keyed":
            visited[r.card_id].add(r.merchant_id)

    shared = Counter()
    for merchants in visited.values():
        if len(merchants) <= max_merchants_per_card:
            shared.update(combinations(sorted(merchants), 2))

    graph = defaultdict(set)
    for (a, b), n in shared.items():
        if n >= min_shared:
            graph[a].add(b)
            graph[b].add(a)

    groups = sorted(components(graph), key=len, reverse=True)
    return {
        "cards_considered": len(visited),
        "pairs": len(shared),
        "groups": [{"size": len(g), "first_members": g[:12]} for g in groups[:15]],
    }
