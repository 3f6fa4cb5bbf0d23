from dataclasses import dataclass
from decimal import Decimal


@dataclass
class Supplier:
    id: int
    account: str
    invoices: int = 0
    billed: Decimal = Decimal(0)


def job(records):
    alerts = []
    s = None
    for inv in records:
        if s is None or s.id != inv.supplier_id:
            s = Supplier(inv.supplier_id, inv.bank_account)
        if inv.bank_account != s.account and inv.net * s.invoices > 2 * s.billed:
            alerts.append((inv.net, s.id, inv.invoice_no, "****" + inv.bank_account[-4:]))
        s.account = inv.bank_account
        s.invoices += 1
        s.billed += inv.net
    return len(alerts), sorted(alerts, reverse=True)[:15]
