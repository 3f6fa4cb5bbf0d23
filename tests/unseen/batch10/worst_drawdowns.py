import heapq
import math
from itertools import groupby
from operator import attrgetter


def drawdown(balances):
    peak, worst = -math.inf, 0
    for b in balances:
        peak = max(peak, b)
        worst = max(worst, peak - b)
    return worst


def job(records, n):
    accounts = groupby(records, key=attrgetter("account_id"))
    return heapq.nlargest(n, ((drawdown(p.balance for p in rows), key) for key, rows in accounts))
