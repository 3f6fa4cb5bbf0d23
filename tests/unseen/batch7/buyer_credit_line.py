from collections import Counter, defaultdict
from decimal import Decimal


def job(records, limit=40000):
    drawn = defaultdict(Decimal)
    refused = Counter()
    funded = Decimal(0)
    for inv in records:
        if not inv.financed:
            continue
        advance = (inv.net + inv.vat) * Decimal("0.8")
        if drawn[inv.buyer_id] + advance > limit:
            refused[inv.buyer_id] += 1
        else:
            drawn[inv.buyer_id] += advance
            funded += advance
    return {
        "funded": funded,
        "refusals": sum(refused.values()),
        "most_refused": refused.most_common(10),
    }
