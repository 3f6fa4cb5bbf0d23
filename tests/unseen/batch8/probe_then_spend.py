from datetime import timedelta
from decimal import Decimal


def job(records, probe, spend):
    last_probe = {}
    cases, exposure = 0, Decimal("0")
    for a in records:
        if a.amount < probe:
            last_probe[a.card_id] = a.at
        elif a.amount > spend and a.card_id in last_probe:
            if a.at - last_probe.pop(a.card_id) < timedelta(days=1):
                cases += 1
                exposure += a.amount
    return cases, exposure
