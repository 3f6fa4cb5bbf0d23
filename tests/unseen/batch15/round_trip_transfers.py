"""Money that goes A -> B -> C -> A between our own business customers."""
from collections import defaultdict


def build_graph(records, min_total):
    flows = defaultdict(float)
    for r in records:
        if r.to_account is not None and r.status == "settled":
            flows[r.account_id, r.to_account] += r.amount
    graph = {}
    for (src, dst), total in flows.items():
        if total >= min_total and src != dst:
            graph.setdefault(src, {})[dst] = total
    return graph


def job(records, min_total=1000):
    graph = build_graph(records, min_total)
    loops = []
    for a, out in graph.items():
        for b, ab in out.items():
            if b < a:
                continue
            for c, bc in graph.get(b, {}).items():
                if c > a and a in graph.get(c, {}):
                    loops.append((round(min(ab, bc, graph[c][a]), 2), a, b, c))
    loops.sort(reverse=True)
    return {"loops": len(loops), "largest": loops[:25]}
