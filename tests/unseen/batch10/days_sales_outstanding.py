from collections import defaultdict
from decimal import Decimal


class WeightedMean:
    def __init__(self):
        self.top = self.bottom = Decimal(0)

    def add(self, value, weight):
        self.top += value * weight
        self.bottom += weight

    def value(self):
        return round(self.top / self.bottom, 1)


def job(records):
    dso = defaultdict(WeightedMean)
    for inv in filter(lambda i: i.paid_at is not None, records):
        dso[inv.sector, inv.terms_days].add((inv.paid_at - inv.issued_at).days, inv.net)
    return {f"{sector}/{terms}": m.value() for (sector, terms), m in dso.items()}
