from collections import defaultdict
from itertools import pairwise


def job(records):
    sold = defaultdict(set)
    for o in records:
        sold[o.placed_at.year, o.placed_at.month].add(o.sku)
    return [
        (b, len(sold[b]), len(sold[b] - sold[a]), len(sold[a] - sold[b]))
        for a, b in pairwise(sorted(sold))
    ]
