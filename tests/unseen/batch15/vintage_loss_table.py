"""Bad debt by month of purchase and length of plan."""
from collections import defaultdict
from decimal import Decimal


def job(records, bad_after=60):
    lent = defaultdict(Decimal)
    bad = defaultdict(Decimal)
    for o in records:
        if not o.approved:
            continue
        cell = (f"{o.ordered_at:%Y-%m}", o.instalments)
        net = Decimal(str(o.amount)) - Decimal(str(o.refund or 0))
        lent[cell] += net
        if o.days_late >= bad_after:
            bad[cell] += net
    table = {}
    for (month, plan), total in sorted(lent.items()):
        rate = float(bad[month, plan] / total) if total else None
        table.setdefault(month, {})[plan] = {"lent": float(total), "bad_rate": rate}
    return table
