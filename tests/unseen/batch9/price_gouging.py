import math
import statistics
from collections import Counter, defaultdict


def job(records, fence):
    prices = defaultdict(list)
    for o in records:
        prices[o.sku].append(o.price)
    ceiling = {}
    for sku, values in prices.items():
        if len(values) >= 8:
            q1, _, q3 = statistics.quantiles(values, n=4)
            ceiling[sku] = q3 + fence * (q3 - q1)
    return dict(Counter(o.category for o in records if o.price > ceiling.get(o.sku, math.inf)))
