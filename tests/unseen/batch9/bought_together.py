import heapq
from collections import Counter
from itertools import combinations, groupby


def job(records, basket):
    pairs = Counter()
    for _, orders in groupby(records, lambda o: o.buyer_id):
        skus = list(dict.fromkeys(o.sku for o in orders))[:basket]
        pairs.update(combinations(sorted(skus), 2))
    return len(pairs), heapq.nsmallest(15, pairs.items(), key=lambda p: (-p[1], p[0]))
