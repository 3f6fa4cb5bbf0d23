"""Sequential k-means on payments by size and time of day."""

import math


def job(records, k=4):
    centres = []
    sizes = []
    for e in records:
        if e.amount is None:
            continue
        point = (math.log1p(e.amount), (e.occurred_at.hour + e.occurred_at.minute / 60) / 6)
        if len(centres) < k:
            centres.append(point)
            sizes.append(1)
            continue
        nearest = min(range(k), key=lambda i: math.dist(centres[i], point))
        sizes[nearest] += 1
        centres[nearest] = tuple(
            c + (p - c) / sizes[nearest] for c, p in zip(centres[nearest], point)
        )
    return [
        {"payments": n, "typical_amount": round(math.expm1(size), 2), "hour": round(6 * hour, 1)}
        for n, (size, hour) in zip(sizes, centres)
    ]
