from collections import defaultdict
from decimal import Decimal


def job(records):
    totals = defaultdict(lambda: {"gross": Decimal(0), "fees": Decimal(0), "net": Decimal(0)})
    for s in records:
        if s.status != "paid":
            continue
        row = totals[s.closed_at.strftime("%Y-%m"), s.currency]
        row["gross"] += s.gross
        row["fees"] += s.fees
        row["net"] += s.gross - s.refunds - s.chargebacks - s.fees
    return [(month, ccy, row) for (month, ccy), row in sorted(totals.items())]
