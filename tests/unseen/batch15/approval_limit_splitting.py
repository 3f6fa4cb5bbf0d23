"""Accounts that make several payments just under the dual approval limit in a few days."""
from collections import deque
from datetime import timedelta


def job(records, limit=10000, days=7, min_payments=3):
    span = timedelta(days=days)
    window = deque()
    current = None
    peaks = {}
    for r in records:
        if r.account_id != current:
            current = r.account_id
            window.clear()
        if r.kind == "receipt" or not 0.9 * limit <= r.amount < limit:
            continue
        window.append(r.ts)
        while r.ts - window[0] > span:
            window.popleft()
        if len(window) >= min_payments:
            peaks[current] = max(peaks.get(current, 0), len(window))
    ranked = sorted(peaks.items(), key=lambda kv: (-kv[1], kv[0]))
    return {"accounts": len(peaks), "worst": ranked[:30]}
