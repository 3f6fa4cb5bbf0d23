from decimal import ROUND_HALF_EVEN, Decimal

RATES = {"electronics": Decimal("0.06"), "jewellery": Decimal("0.15"), "books": Decimal("0.12")}
STANDARD = Decimal("0.10")
MINIMUM = Decimal("0.50")


def commission(order):
    raw = order.price * order.quantity * RATES.get(order.category, STANDARD)
    return max(MINIMUM, raw.quantize(Decimal("0.01"), rounding=ROUND_HALF_EVEN))


def job(records):
    earned = {}
    for order in records:
        if order.status == "delivered":
            earned[order.category] = earned.get(order.category, Decimal(0)) + commission(order)
    total = sum(earned.values())
    return [
        f"{name:<12}{value:>16,.2f}{value / total:>8.1%}" for name, value in sorted(earned.items())
    ]
