from collections import Counter
from decimal import Decimal


def quick_exits(records, hours):
    """Yield debits that take out most of a large credit soon after it arrived."""
    credit = None
    for t in records:
        if credit is not None and credit.account_id != t.account_id:
            credit = None
        if t.status != "booked":
            continue
        if t.direction == "in":
            credit = t if t.amount >= 500 else None
        elif credit is not None:
            held = (t.booked_at - credit.booked_at).total_seconds() / 3600
            if held <= hours and Decimal("0.8") <= t.amount / credit.amount <= 1:
                yield t
                credit = None


def job(records, hours):
    months = Counter()
    for debit in quick_exits(records, hours):
        months[debit.booked_at.strftime("%Y-%m")] += 1
    return dict(sorted(months.items()))
