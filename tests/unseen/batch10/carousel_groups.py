"""Groups of firms in which goods can travel in a circle (Kosaraju)."""
from collections import defaultdict


def finishing_order(graph):
    seen, order = set(), []
    for start in graph:
        if start in seen:
            continue
        seen.add(start)
        stack = [(start, iter(graph[start]))]
        while stack:
            node, rest = stack[-1]
            for other in rest:
                if other not in seen:
                    seen.add(other)
                    stack.append((other, iter(graph.get(other, ()))))
                    break
            else:
                order.append(node)
                stack.pop()
    return order


def job(records, floor):
    forward, backward = defaultdict(set), defaultdict(set)
    for inv in records:
        if inv.net >= floor:
            forward[inv.supplier_id].add(inv.customer_id)
            backward[inv.customer_id].add(inv.supplier_id)
    placed, groups = set(), []
    for start in reversed(finishing_order(forward)):
        if start in placed:
            continue
        placed.add(start)
        group = [start]
        for node in group:
            fresh = backward[node] - placed
            placed |= fresh
            group.extend(fresh)
        if len(group) > 1:
            groups.append((len(group), min(group)))
    return len(groups), sorted(groups, reverse=True)[:12]
