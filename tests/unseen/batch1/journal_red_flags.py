import re

INVOICE = re.compile(r"INV-\d{6}")


def job(records, large):
    tests = {
        "weekend": lambda e: e.posted_at.weekday() >= 5,
        "out_of_hours": lambda e: not 7 <= e.posted_at.hour < 19,
        "no_invoice": lambda e: not INVOICE.search(e.memo or ""),
        "large": lambda e: abs(e.amount) >= large,
        "whole_amount": lambda e: e.amount % 1 == 0,
    }
    hits = {name: 0 for name in tests}
    escalate = 0
    for entry in records:
        if not entry.manual:
            continue
        failed = [name for name, test in tests.items() if test(entry)]
        for name in failed:
            hits[name] += 1
        if len(failed) >= 3:
            escalate += 1
    return hits, escalate
