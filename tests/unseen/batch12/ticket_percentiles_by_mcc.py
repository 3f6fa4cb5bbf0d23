import math
from collections import defaultdict


def nearest_rank(ordered, pct):
    return ordered[max(0, math.ceil(pct * len(ordered) / 100) - 1)]


def job(records, percentiles=(50, 95)):
    """Exact ticket-size percentiles, used to set step-up thresholds."""
    tickets = defaultdict(list)
    for auth in records:
        if auth.approved:
            tickets[auth.mcc, auth.entry_mode == "ecom"].append(auth.amount)
    table = {}
    for (mcc, online), amounts in sorted(tickets.items()):
        amounts.sort()
        name = f"{mcc} {'online' if online else 'in store'}"
        table[name] = {f"p{p}": nearest_rank(amounts, p) for p in percentiles}
    return table
