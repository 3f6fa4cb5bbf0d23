from collections import Counter, defaultdict
from itertools import combinations


def job(records, max_sellers):
    praised = defaultdict(set)
    for o in records:
        if o.rating == 5:
            praised[o.buyer_id].add(o.seller_id)
    together = Counter()
    for sellers in praised.values():
        if len(sellers) <= max_sellers:
            together.update(combinations(sorted(sellers), 2))
    return sorted(together.items(), key=lambda kv: (-kv[1], kv[0]))[:20]
