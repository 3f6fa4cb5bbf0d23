from decimal import ROUND_HALF_EVEN, Decimal
from itertools import groupby

TO_GBP = {"GBP": Decimal("1"), "EUR": Decimal("0.855"), "USD": Decimal("0.79")}


def sterling(charge):
    return (charge.amount * TO_GBP[charge.currency]).quantize(Decimal("0.01"), ROUND_HALF_EVEN)


def job(records):
    bridge = {k: Decimal(0) for k in ("new", "expansion", "contraction", "closing")}
    paid = (c for c in records if c.status == "paid" and c.coupon is None)
    for _, charges in groupby(paid, key=lambda c: c.subscriber_id):
        amounts = list(map(sterling, charges))
        bridge["new"] += amounts[0]
        bridge["closing"] += amounts[-1]
        for before, after in zip(amounts, amounts[1:]):
            bridge["expansion" if after > before else "contraction"] += after - before
    return bridge
