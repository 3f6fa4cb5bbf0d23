from collections import defaultdict
from decimal import Decimal


def job(records):
    pair, position = defaultdict(Decimal), defaultdict(Decimal)
    gross = Decimal(0)
    for inv in records:
        a, b = inv.supplier_id, inv.customer_id
        if inv.paid_at is None and a != b:
            gross += inv.net
            pair[min(a, b), max(a, b)] += inv.net if a < b else -inv.net
            position[a] += inv.net
            position[b] -= inv.net
    return {
        "gross": gross,
        "bilateral": sum(map(abs, pair.values())),
        "multilateral": sum(v for v in position.values() if v > 0),
    }
