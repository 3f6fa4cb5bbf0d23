"""Carousel fraud: sets of firms in which invoices lead from any one round to any other."""

from collections import defaultdict


def finish_order(graph):
    seen, order = set(), []
    for root in sorted(graph):
        if root in seen:
            continue
        seen.add(root)
        stack = [(root, iter(graph[root]))]
        while stack:
            node, rest = stack[-1]
            for child in rest:
                if child not in seen:
                    seen.add(child)
                    stack.append((child, iter(graph.get(child, ()))))
                    break
            else:
                order.append(node)
                stack.pop()
    return order


def job(records, min_cents, min_firms=3):
    sells_to, buys_from = defaultdict(set), defaultdict(set)
    for inv in records:
        if inv.buyer_id is not None and inv.amount_cents >= min_cents:
            sells_to[inv.supplier_id].add(inv.buyer_id)
            buys_from[inv.buyer_id].add(inv.supplier_id)

    placed, groups = set(), []
    for root in reversed(finish_order(sells_to)):
        if root in placed:
            continue
        placed.add(root)
        group = [root]
        for firm in group:
            for supplier in buys_from[firm] - placed:
                placed.add(supplier)
                group.append(supplier)
        if len(group) >= min_firms:
            groups.append(sorted(group))
    return sorted(groups)
