from bisect import bisect_right


def job(records, edges):
    buckets = [0] * (len(edges) + 1)
    slowest = None
    for auth in records:
        buckets[bisect_right(edges, auth.latency_ms)] += 1
        if slowest is None or auth.latency_ms > slowest.latency_ms:
            slowest = auth
    names = [f"<{e}ms" for e in edges] + [f">={edges[-1]}ms"]
    return {
        "histogram": dict(zip(names, buckets)),
        "slowest": (slowest.card_id, slowest.at, slowest.latency_ms),
    }
