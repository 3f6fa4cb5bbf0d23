"""Agent days on which deposits were far above the median of that agent's recent days."""
import heapq
from itertools import groupby
from statistics import median


def spikes(terminal, txns, lookback, factor):
    days = [
        (day, sum(t.amount for t in group))
        for day, group in groupby(txns, key=lambda t: t.at.date())
    ]
    for i in range(lookback, len(days)):
        usual = median(total for _, total in days[i - lookback : i])
        day, total = days[i]
        if total > factor * usual:
            yield round(total / usual, 2), terminal, str(day), total


def job(records, lookback=7, factor=4.0):
    deposits = filter(lambda t: not t.is_atm and t.kind == "deposit" and t.result == "ok", records)
    return heapq.nlargest(
        30,
        (
            spike
            for terminal, txns in groupby(deposits, key=lambda t: t.terminal_id)
            for spike in spikes(terminal, txns, lookback, factor)
        ),
    )
