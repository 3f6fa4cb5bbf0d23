from datetime import date, timedelta
from decimal import Decimal


def bucket(overdue):
    if overdue <= 0:
        return "current"
    for edge in (30, 60, 90):
        if overdue <= edge:
            return f"up to {edge}"
    return "over 90"


def job(records, as_of="2024-10-31"):
    cutoff = date.fromisoformat(as_of)
    ledger = {}
    for inv in records:
        if inv.issued_at.date() > cutoff or (inv.paid_at and inv.paid_at.date() <= cutoff):
            continue
        due = inv.issued_at.date() + timedelta(days=inv.terms_days)
        name = bucket((cutoff - due).days)
        ledger[name] = ledger.get(name, Decimal(0)) + inv.net + inv.vat
    return ledger
