from decimal import Decimal

ZERO = Decimal("0.00")


class Ledger:
    def __init__(self):
        self.debt = ZERO
        self.deepest = ZERO

    def post(self, batch):
        net = batch.gross - batch.refunds - batch.chargebacks - batch.fees
        self.debt = max(ZERO, self.debt - net)
        self.deepest = max(self.deepest, self.debt)


def job(records):
    ledgers = {}
    for batch in records:
        if batch.merchant_id not in ledgers:
            ledgers[batch.merchant_id] = Ledger()
        ledgers[batch.merchant_id].post(batch)
    ranked = sorted(ledgers, key=lambda m: ledgers[m].deepest, reverse=True)
    return {
        "still_owing": sum(l.debt > 0 for l in ledgers.values()),
        "deepest": [(m, ledgers[m].deepest) for m in ranked[:10]],
    }
