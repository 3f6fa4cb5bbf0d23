import statistics
from collections import defaultdict


def job(records):
    sizes = defaultdict(list)
    for t in records:
        sizes[t.pair].append(float(t.notional))
    summary = {}
    for pair, values in sorted(sizes.items()):
        if len(values) >= 20:
            cuts = statistics.quantiles(values, n=100)
            summary[pair] = {f"p{p}": round(cuts[p - 1], 2) for p in (50, 90, 99)}
    return summary
