from decimal import ROUND_HALF_UP, Decimal

RATES = {"starter": Decimal("0.029"), "growth": Decimal("0.022"), "scale": Decimal("0.015")}


def contractual_fee(payout):
    return (payout.gross * RATES[payout.plan]).quantize(Decimal("0.01"), ROUND_HALF_UP)


def job(records, tolerance):
    tolerance = Decimal(tolerance)
    over = under = worst = Decimal(0)
    worst_at = None
    for p in records:
        diff = p.fees - contractual_fee(p)
        if abs(diff) <= tolerance:
            continue
        if diff > 0:
            over += diff
        else:
            under -= diff
        if abs(diff) > worst:
            worst, worst_at = abs(diff), (p.merchant_id, p.payout_no)
    return dict(overcharged=over, undercharged=under, worst=worst, worst_at=worst_at)
