from collections import Counter, deque
from datetime import timedelta


def job(records, threshold=10000, days=3, min_hits=3):
    """Alert volumes for repeated wires just under the reporting threshold."""
    span = timedelta(days=days)
    window = deque()
    account = None
    alerts = Counter()
    near = 0
    for w in records:
        if w.account_id != account:
            account = w.account_id
            window.clear()
        if not 0.9 * threshold <= w.amount < threshold:
            continue
        near += 1
        window.append(w.sent_at)
        while w.sent_at - window[0] > span:
            window.popleft()
        if len(window) >= min_hits:
            alerts[w.segment] += 1
    return {"near_threshold": near, "alerts": dict(alerts)}
