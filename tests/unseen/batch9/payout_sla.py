from collections import Counter
from datetime import timedelta


def status(p, hours):
    if p.paid_at is None:
        return "unpaid"
    return "late" if p.paid_at - p.requested_at > timedelta(hours=hours) else "on time"


def job(records, hours):
    return dict(Counter(f"{p.plan} / {status(p, hours)}" for p in records))
