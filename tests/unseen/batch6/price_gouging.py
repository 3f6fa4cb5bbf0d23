from collections import Counter, defaultdict
from decimal import Decimal
from statistics import median


def job(records, markup):
    prices = defaultdict(list)
    for o in records:
        prices[o.sku].append(o.price)
    ceiling = {sku: median(p) * Decimal(markup) for sku, p in prices.items() if len(p) >= 8}
    offenders = Counter(
        o.seller_id for o in records if o.sku in ceiling and o.price > ceiling[o.sku]
    )
    return {"orders": offenders.total(), "sellers": offenders.most_common(12)}
