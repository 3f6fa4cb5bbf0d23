"""Pairs of merchants hit by the same defaulters, by Jaccard overlap."""
import itertools as it
from collections import Counter, defaultdict


def job(records, bad_after=45, max_merchants=15):
    defaulters = defaultdict(set)
    for o in records:
        if o.days_late is not None and o.days_late >= bad_after:
            defaulters[o.merchant_id].add(o.customer_id)

    shops = defaultdict(list)
    for merchant in sorted(defaulters):
        for customer in defaulters[merchant]:
            shops[customer].append(merchant)

    together = Counter()
    for merchants in shops.values():
        if len(merchants) <= max_merchants:
            together.update(it.combinations(merchants, 2))

    scored = [
        (round(n / (len(defaulters[a]) + len(defaulters[b]) - n), 4), n, a, b)
        for (a, b), n in together.items()
        if n >= 2
    ]
    return sorted(scored, reverse=True)[:25]
