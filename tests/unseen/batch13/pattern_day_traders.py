from bisect import bisect_left
from datetime import date
from itertools import groupby
from operator import attrgetter


def day_trade_days(fills):
    """One entry for each symbol that was both bought and sold on a day."""
    sides = {}
    for f in fills:
        sides.setdefault((f.executed_at.toordinal(), f.symbol), set()).add(f.side)
    return sorted(day for (day, _), seen in sides.items() if len(seen) == 2)


def job(records, min_day_trades=4, window_days=7):
    flagged = {}
    for trader, fills in groupby(records, key=attrgetter("trader_id")):
        days = day_trade_days(fills)
        for i, day in enumerate(days):
            if i + 1 - bisect_left(days, day - window_days + 1) >= min_day_trades:
                flagged[trader] = date.fromordinal(day).isoformat()
                break
    return flagged
