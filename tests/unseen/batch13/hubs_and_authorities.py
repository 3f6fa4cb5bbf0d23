"""HITS on who invoices whom: systemic buyers and the suppliers most tied to them."""

import heapq
import math
from collections import defaultdict


def spread(links, scores):
    raw = {node: math.fsum(scores[other] for other in others) for node, others in links.items()}
    biggest = max(raw.values(), default=1.0)
    return {node: value / biggest for node, value in raw.items()}


def leaders(scores, top):
    best = heapq.nsmallest(top, scores.items(), key=lambda item: (-item[1], item[0]))
    return [(firm, round(score, 6)) for firm, score in best]


def job(records, iterations=10, top=10):
    edges = {(inv.supplier_id, inv.buyer_id) for inv in records if inv.buyer_id is not None}
    buyers, suppliers = defaultdict(list), defaultdict(list)
    for supplier, buyer in edges:
        buyers[supplier].append(buyer)
        suppliers[buyer].append(supplier)

    hub, authority = dict.fromkeys(buyers, 1.0), {}
    for _ in range(iterations):
        authority = spread(suppliers, hub)
        hub = spread(buyers, authority)
    return {"buyers": leaders(authority, top), "suppliers": leaders(hub, top)}
