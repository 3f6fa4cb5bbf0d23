import math
from datetime import datetime, timezone
from decimal import Decimal


BUCKETS = ((0, "current"), (30, "1-30"), (90, "31-90"), (math.inf, "over 90"))


def job(records, as_of):
    cut = datetime.fromisoformat(as_of).replace(tzinfo=timezone.utc)
    totals = {name: Decimal(0) for _, name in BUCKETS}
    for inv in records:
        if inv.issued_at > cut or (inv.paid_at and inv.paid_at <= cut):
            continue
        overdue = (cut - inv.issued_at).days - inv.terms_days
        totals[next(name for edge, name in BUCKETS if overdue <= edge)] += inv.net + inv.vat
    return totals
