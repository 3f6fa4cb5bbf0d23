from collections import Counter
from itertools import groupby


def job(records, lockout_at=5):
    """How long do runs of failed logins get, and who would a lockout have hit?"""
    logins = (e for e in records if e.kind == "login")
    lengths = Counter()
    locked = set()
    for (customer, success), run in groupby(logins, key=lambda e: (e.customer_id, e.success)):
        if not success:
            n = sum(1 for _ in run)
            lengths[min(n, 10)] += 1
            if n >= lockout_at:
                locked.add(customer)
    return sorted(lengths.items()), locked
