"""Outbound cross-border volume for the quarterly return."""
from collections import defaultdict
from decimal import Decimal

TO_GBP = {"GBP": Decimal("1"), "EUR": Decimal("0.85"), "USD": Decimal("0.79")}


def job(records, home):
    value = defaultdict(Decimal)
    count = defaultdict(int)
    for t in records:
        if t.direction != "out" or t.status != "booked" or t.country == home:
            continue
        corridor = f"{t.currency}->{t.country}"
        value[corridor] += t.amount * TO_GBP[t.currency]
        count[corridor] += 1
    return [(c, count[c], round(value[c], 2)) for c in sorted(value, key=value.get, reverse=True)]
