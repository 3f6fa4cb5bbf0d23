from bisect import bisect
from collections import Counter

LIMITS = [10, 60, 180, 600]
LABELS = ["<10s", "10s-1m", "1-3m", "3-10m", "10m+"]


def sessions(records, idle_seconds):
    current = []
    for e in records:
        if current:
            last = current[-1]
            idle = (e.occurred_at - last.occurred_at).total_seconds()
            if e.customer_id != last.customer_id or idle > idle_seconds or last.kind == "logout":
                yield current
                current = []
        current.append(e)
    if current:
        yield current


def job(records, idle_minutes=30):
    total, paying = Counter(), Counter()
    for session in sessions(records, idle_minutes * 60):
        seconds = (session[-1].occurred_at - session[0].occurred_at).total_seconds()
        label = LABELS[bisect(LIMITS, seconds)]
        total[label] += 1
        if any(e.kind == "payment" for e in session):
            paying[label] += 1
    return [(label, total[label], paying[label]) for label in LABELS]
