from collections import defaultdict
from decimal import Decimal
from itertools import groupby
from operator import attrgetter


class Reserve:
    def __init__(self):
        self.held = Decimal(0)
        self.uncovered = Decimal(0)

    def apply(self, top_up, claim):
        self.held += top_up - claim
        if self.held < 0:
            self.uncovered -= self.held
            self.held = Decimal(0)


def job(records, percent):
    loss = defaultdict(Decimal)
    for (_, currency), rows in groupby(records, attrgetter("seller_id", "currency")):
        reserve = Reserve()
        for p in rows:
            reserve.apply(p.gross * percent / 100, p.refunds)
        loss[currency] += reserve.uncovered
    return dict(loss)
