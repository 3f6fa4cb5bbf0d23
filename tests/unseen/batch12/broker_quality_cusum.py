"""CUSUM on first-payment defaults for each broker's loans, in the order they were written."""

from collections import defaultdict, namedtuple

Loan = namedtuple("Loan", "opened_at borrower number defaulted")


def alarms(loans, expected, alarm):
    level = 0.0
    for loan in sorted(loans):
        level = max(0.0, level + loan.defaulted - expected)
        if level >= alarm:
            yield loan.opened_at
            level = 0.0


def job(records, expected=0.04, alarm=2.0):
    books = defaultdict(list)
    for r in records:
        if r.instalment_no == 1 and r.broker_id is not None:
            books[r.broker_id].append(
                Loan(r.opened_at, r.borrower_id, r.loan_no, r.paid_at is None)
            )
    report = {}
    for broker, loans in books.items():
        if raised := list(alarms(loans, expected, alarm)):
            report[broker] = {"loans": len(loans), "alarms": raised}
    return report
