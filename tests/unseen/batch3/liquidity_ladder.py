from bisect import bisect_left
from itertools import accumulate

USD_PER = {"EUR": 1.09, "GBP": 1.27, "USD": 1.0}


def job(records, edges):
    inflow = [0.0] * (len(edges) + 1)
    outflow = [0.0] * (len(edges) + 1)
    for t in records:
        if t.status != "open":
            continue
        target = inflow if t.side == "sell" else outflow
        target[bisect_left(edges, t.tenor_days)] += float(t.notional) * USD_PER[t.pair[:3]]
    gaps = [round(i - o) for i, o in zip(inflow, outflow)]
    names = [f"<={e}d" for e in edges] + ["longer"]
    return list(zip(names, gaps, accumulate(gaps)))
