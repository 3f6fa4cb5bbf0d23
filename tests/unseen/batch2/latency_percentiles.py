import statistics
from collections import defaultdict


def job(records):
    samples = defaultdict(list)
    for r in records:
        samples[r.entry_mode].append(r.latency_ms)
    out = {}
    for mode, values in sorted(samples.items()):
        cuts = statistics.quantiles(values, n=100)
        out[mode] = {"p50": cuts[49], "p95": cuts[94], "p99": cuts[98]}
    return out
