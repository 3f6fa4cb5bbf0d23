"""Traders who dominate the last minutes of a symbol's day at prices away from its VWAP."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field


@dataclass
class SymbolDay:
    shares: int = 0
    cents: int = 0
    late_shares: Counter = field(default_factory=Counter)
    late_cents: Counter = field(default_factory=Counter)


def job(records, from_time="20:45", min_share=0.6, min_move_bps=50):
    days = defaultdict(SymbolDay)
    for f in records:
        day = days[f.symbol, f"{f.executed_at:%Y-%m-%d}"]
        cents = round(f.price * 100) * f.quantity
        day.shares += f.quantity
        day.cents += cents
        if f"{f.executed_at:%H:%M}" >= from_time:
            day.late_shares[f.trader_id] += f.quantity
            day.late_cents[f.trader_id] += cents

    cases = []
    for (symbol, date), day in days.items():
        closing_volume = day.late_shares.total()
        for trader, shares in day.late_shares.items():
            move = 10_000 * (day.late_cents[trader] / shares / (day.cents / day.shares) - 1)
            if shares >= min_share * closing_volume and abs(move) >= min_move_bps:
                cases.append((date, symbol, trader, round(move)))
    return sorted(cases)
