"""The same purchase order and amount presented for finance by more than one supplier."""

from itertools import groupby
from operator import attrgetter

same_order = attrgetter("buyer_id", "purchase_order", "amount_cents")


def job(records):
    candidates = [inv for inv in records if inv.financed and inv.buyer_id and inv.purchase_order]
    candidates.sort(key=same_order)
    cases = []
    for (buyer, order, cents), group in groupby(candidates, key=same_order):
        claims = sorted((inv.issued_at, inv.supplier_id, inv.reference) for inv in group)
        if len({supplier for _, supplier, _ in claims}) > 1:
            cases.append(
                {
                    "buyer": buyer,
                    "order": order,
                    "at_risk_cents": cents * (len(claims) - 1),
                    "claims": claims,
                }
            )
    return cases
