"""Control test: has any supplier ever drawn more than the facility limit? One case fails it."""

import heapq
from itertools import groupby


def job(records, limit_cents):
    for supplier, invoices in groupby(records, lambda inv: inv.supplier_id):
        drawn = 0
        repayments = []
        for inv in invoices:
            if not inv.financed:
                continue
            while repayments and repayments[0][0] <= inv.issued_at:
                drawn -= heapq.heappop(repayments)[1]
            drawn += inv.amount_cents
            if inv.settled_at is not None:
                heapq.heappush(repayments, (inv.settled_at, inv.amount_cents))
            if drawn > limit_cents:
                return {
                    "passed": False,
                    "supplier": supplier,
                    "reference": inv.reference,
                    "at": inv.issued_at,
                    "drawn_cents": drawn,
                }
    return {"passed": True}
