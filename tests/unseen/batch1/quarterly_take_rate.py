from collections import defaultdict
from dataclasses import dataclass
from decimal import Decimal


@dataclass
class Quarter:
    sales: Decimal = Decimal(0)
    refunds: Decimal = Decimal(0)
    fees: Decimal = Decimal(0)


def job(records, rates):
    fx = {currency: Decimal(rate) for currency, rate in rates.items()}
    quarters = defaultdict(Quarter)
    for e in records:
        q = quarters[f"{e.posted_at.year}Q{(e.posted_at.month + 2) // 3}"]
        gbp = abs(e.amount) * fx[e.currency]
        match e.kind:
            case "sale":
                q.sales += gbp
            case "refund":
                q.refunds += gbp
            case "fee":
                q.fees += gbp
    return [
        (name, q, round(q.fees / q.sales * 10000))
        for name, q in sorted(quarters.items())
        if q.sales
    ]
