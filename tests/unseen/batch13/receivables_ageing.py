"""Ageing of financed invoices still open, as of the newest invoice in the extract."""

from datetime import timedelta


def bucket(days_overdue):
    if days_overdue <= 0:
        return "not due"
    elif days_overdue <= 30:
        return "1-30"
    elif days_overdue <= 90:
        return "31-90"
    return "90+"


def job(records):
    as_of = max((inv.issued_at for inv in records), default=None)
    ageing = {}
    for inv in records:
        still_open = inv.settled_at is None or inv.settled_at > as_of
        if inv.financed and still_open:
            overdue = as_of - (inv.issued_at + timedelta(days=inv.terms_days))
            line = ageing.setdefault(inv.sector, {"not due": 0, "1-30": 0, "31-90": 0, "90+": 0})
            line[bucket(overdue.days)] += inv.amount_cents
    return {"as_of": as_of, "cents": ageing}
