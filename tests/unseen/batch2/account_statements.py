from dataclasses import dataclass
from decimal import Decimal


@dataclass
class Statement:
    currency: str
    paid_in: Decimal = Decimal(0)
    paid_out: Decimal = Decimal(0)
    closing: Decimal = Decimal(0)


def job(records):
    statements = {}
    for t in records:
        if t.account_id not in statements:
            statements[t.account_id] = Statement(t.currency)
        s = statements[t.account_id]
        s.closing = t.balance_after
        if t.status == "booked" and t.direction == "in":
            s.paid_in += t.amount
        elif t.status == "booked":
            s.paid_out += t.amount
    return statements
