import bisect


def job(records, edges):
    bands, worst = {}, {}
    for e in records:
        row = bands.setdefault(e.platform, [0] * (len(edges) + 1))
        row[bisect.bisect_right(edges, e.latency_ms)] += 1
        worst[e.platform] = max(worst.get(e.platform, 0), e.latency_ms)
    return bands, worst
