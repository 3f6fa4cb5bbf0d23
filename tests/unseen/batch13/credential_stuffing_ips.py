from collections import Counter, defaultdict
from datetime import timedelta


def widest_spray(failures, span):
    """Most distinct customers within any window, and when that window opened."""
    inside = Counter()
    left, best = 0, (0, None)
    for when, customer in failures:
        inside[customer] += 1
        while when - failures[left][0] > span:
            gone = failures[left][1]
            inside[gone] -= 1
            if inside[gone] == 0:
                inside.pop(gone)
            left += 1
        if len(inside) > best[0]:
            best = (len(inside), failures[left][0])
    return best


def job(records, minutes=15, min_customers=5):
    failures = defaultdict(list)
    for e in records:
        if e.kind == "login" and not e.success:
            failures[e.ip].append((e.occurred_at, e.customer_id))
    sprays = {
        ip: widest_spray(sorted(rows), timedelta(minutes=minutes)) for ip, rows in failures.items()
    }
    return {ip: spray for ip, spray in sprays.items() if spray[0] >= min_customers}
