"""Account takeover playbook: credentials changed, payee added, money sent."""

from datetime import timedelta
from itertools import groupby


def find_sequences(events, window):
    changed_at, payee_added = None, False
    for e in events:
        if changed_at and e.occurred_at - changed_at > window:
            changed_at, payee_added = None, False
        match e.kind:
            case "password_reset" | "change_phone":
                changed_at, payee_added = e.occurred_at, False
            case "add_payee" if changed_at:
                payee_added = True
            case "payment" if payee_added:
                yield changed_at, e.amount
                changed_at, payee_added = None, False


def job(records, minutes=30):
    successful = (e for e in records if e.success)
    return [
        {"customer": customer, "started": started, "amount": amount}
        for customer, events in groupby(successful, key=lambda e: e.customer_id)
        for started, amount in find_sequences(events, timedelta(minutes=minutes))
    ]
