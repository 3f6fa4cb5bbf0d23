from bisect import bisect_right

EDGES = [2, 10, 25, 50, 100, 250, 1000]
LABELS = ["<2", "2-10", "10-25", "25-50", "50-100", "100-250", "250-1000", "1000+"]


def job(records):
    seen = [0] * len(LABELS)
    declined = [0] * len(LABELS)
    for r in records:
        band = bisect_right(EDGES, r.amount)
        seen[band] += 1
        if not r.approved:
            declined[band] += 1
    return [(label, n, round(100 * d / n, 2)) for label, n, d in zip(LABELS, seen, declined) if n]
