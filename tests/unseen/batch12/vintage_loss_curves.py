"""Cumulative shortfall by month on book, in basis points of each quarter's scheduled amount."""

from collections import defaultdict
from itertools import accumulate


def job(records, months=12):
    scheduled = defaultdict(int)
    shortfall = defaultdict(lambda: [0] * months)
    for i in records:
        vintage = "{}Q{}".format(i.opened_at.year, (i.opened_at.month - 1) // 3 + 1)
        scheduled[vintage] += i.due_cents
        if i.instalment_no <= months:
            shortfall[vintage][i.instalment_no - 1] += i.due_cents - i.paid_cents
    return {
        v: [10000 * lost // scheduled[v] for lost in accumulate(shortfall[v])]
        for v in sorted(scheduled)
    }
