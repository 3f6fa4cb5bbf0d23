from itertools import accumulate


def job(records, step):
    bins = [0] * 121
    for e in records:
        bins[min(e.latency_ms // step, 120)] += 1
    running = list(accumulate(bins))
    return {
        f"p{p}": next((i + 1) * step for i, n in enumerate(running) if n * 100 >= p * len(records))
        for p in (50, 75, 90, 95, 99)
    }
