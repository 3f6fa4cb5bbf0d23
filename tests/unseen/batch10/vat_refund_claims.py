import heapq
from collections import defaultdict
from decimal import Decimal


def job(records):
    due = defaultdict(Decimal)
    for inv in records:
        period = (inv.issued_at.year, (inv.issued_at.month - 1) // 3 + 1)
        due[inv.supplier_id, period] += inv.vat
        due[inv.customer_id, period] -= inv.vat
    refunds = [(v, key) for key, v in due.items() if v < 0]
    return len(refunds), heapq.nsmallest(10, refunds)
