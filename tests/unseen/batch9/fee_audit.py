from collections import Counter, defaultdict
from decimal import Decimal, ROUND_HALF_UP


def job(records, rate):
    penny = Decimal("0.01")
    wrong, overcharge = Counter(), defaultdict(Decimal)
    for p in records:
        due = (p.gross * Decimal(rate)).quantize(penny, rounding=ROUND_HALF_UP)
        if abs(p.fee - due) > penny:
            wrong[p.plan] += 1
            overcharge[p.plan] += p.fee - due
    return [(plan, wrong[plan], overcharge[plan]) for plan in sorted(wrong)]
