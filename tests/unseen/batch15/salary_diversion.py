"""Salary sent to new bank details, at the same time as a jump in pay or with no second check."""
from heapq import nlargest
from itertools import groupby
from operator import attrgetter


def suspicious_changes(records, jump):
    for account, payments in groupby(records, key=attrgetter("account_id")):
        last_pay = {}
        for p in payments:
            if p.kind != "payroll":
                continue
            before = last_pay.get(p.employee_id)
            last_pay[p.employee_id] = p
            if before is None or before.party_iban == p.party_iban:
                continue
            reasons = []
            if p.amount > jump * before.amount:
                reasons.append("pay jump")
            if p.approver in (None, p.initiator):
                reasons.append("no second check")
            if reasons:
                yield {
                    "account": account,
                    "employee": p.employee_id,
                    "date": p.ts.date().isoformat(),
                    "amount": p.amount,
                    "reasons": reasons,
                }


def job(records, jump=1.5, top=40):
    return nlargest(top, suspicious_changes(records, jump), key=lambda c: c["amount"])
