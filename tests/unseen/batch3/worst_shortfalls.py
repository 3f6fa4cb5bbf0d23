import heapq
from collections import namedtuple
from itertools import groupby

Debtor = namedtuple("Debtor", "borrower_id unpaid worst_dpd instalments")


def debtors(records):
    for borrower_id, group in groupby(records, key=lambda r: r.borrower_id):
        rows = list(group)
        yield Debtor(
            borrower_id,
            sum(r.amount_due - r.amount_paid for r in rows),
            max(r.days_late for r in rows),
            len(rows),
        )


def job(records, n=10):
    return heapq.nlargest(n, debtors(records), key=lambda d: d.unpaid)
