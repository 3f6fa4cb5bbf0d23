from collections import defaultdict
from decimal import Decimal


def job(records):
    first = {}
    for p in records:
        claim = (p.requested_at, p.seller_id)
        first[p.bank_account] = min(first.get(p.bank_account, claim), claim)
    diverted = defaultdict(Decimal)
    for p in records:
        if first[p.bank_account][1] != p.seller_id:
            diverted[p.plan, p.currency] += p.gross
    return sorted(diverted.items())
