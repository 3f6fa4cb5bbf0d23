"""Round-tripping: A pays B, B pays C and C pays A."""

import heapq
from collections import defaultdict


def cycles(graph):
    for a, out_of_a in graph.items():
        for b, ab in out_of_a.items():
            if b < a:
                continue
            for c, bc in graph.get(b, {}).items():
                if c > a and a in graph.get(c, ()):
                    yield min(ab, bc, graph[c][a]), (a, b, c)


def job(records, min_edge=150.0, top=25):
    paid = defaultdict(int)
    for p in records:
        if p.status == "settled":
            paid[p.payer_id, p.payee_id] += round(p.amount * 100)

    graph = defaultdict(dict)
    for (payer, payee), pence in paid.items():
        if pence >= min_edge * 100:
            graph[payer][payee] = pence

    return [
        {"accounts": list(loop), "circulated": pence / 100}
        for pence, loop in heapq.nlargest(top, cycles(graph))
    ]
