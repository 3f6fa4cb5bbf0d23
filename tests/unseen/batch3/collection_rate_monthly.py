from collections import defaultdict
from decimal import Decimal


def job(records, products):
    billed = defaultdict(Decimal)
    collected = defaultdict(Decimal)
    for r in records:
        if r.product not in products:
            continue
        month = r.due_at.strftime("%Y-%m")
        billed[month] += r.amount_due
        collected[month] += r.amount_paid
    return [
        (m, billed[m], collected[m], (collected[m] / billed[m]).quantize(Decimal("0.0001")))
        for m in sorted(billed)
    ]
