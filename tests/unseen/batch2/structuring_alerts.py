from collections import deque
from datetime import timedelta
from itertools import groupby
from operator import attrgetter


def job(records, limit, days, hits):
    """Accounts with several transfers just under the reporting limit in a short time."""
    alerts = []
    for account, transfers in groupby(records, key=attrgetter("account_id")):
        window = deque()
        for t in transfers:
            if not limit * 9 // 10 <= t.amount < limit:
                continue
            window.append(t)
            while t.booked_at - window[0].booked_at > timedelta(days=days):
                window.popleft()
            if len(window) >= hits:
                alerts.append((account, t.booked_at.date(), sum(w.amount for w in window)))
                break
    return alerts
