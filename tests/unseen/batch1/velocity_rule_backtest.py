from collections import Counter, deque
from datetime import timedelta


def job(records, minutes, max_payments):
    """How often would the proposed velocity rule have fired?"""
    span = timedelta(minutes=minutes)
    window = deque()
    customer = None
    fired = Counter()
    for p in records:
        if p.customer_id != customer:
            customer = p.customer_id
            window.clear()
        window.append(p.ts)
        while p.ts - window[0] > span:
            window.popleft()
        if len(window) > max_payments:
            fired[p.channel] += 1
    return {"hit_rate": sum(fired.values()) / len(records), "by_channel": dict(fired)}
