from collections import Counter
from itertools import groupby


def review(monthly, limit):
    state, clean, fines = "standard", 0, 0
    for month in range(min(monthly), max(monthly) + 1):
        if monthly[month] > limit:
            clean = 0
            if state == "standard":
                state = "warned"
            else:
                state = "enrolled"
                fines += 50 * monthly[month]
        else:
            clean += 1
            if clean >= 3:
                state = "standard"
    return state, fines


def job(records, monthly_limit=12):
    states = Counter()
    total_fines = 0
    for _, cases in groupby(records, key=lambda r: r.merchant_id):
        monthly = Counter(c.opened_at.year * 12 + c.opened_at.month for c in cases)
        state, fines = review(monthly, monthly_limit)
        states[state] += 1
        total_fines += fines
    return {"merchants": dict(states), "fines": total_fines}
