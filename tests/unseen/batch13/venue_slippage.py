"""Best-execution report: slippage against the arrival mid, by venue."""

from collections import defaultdict


class Tally:
    def __init__(self):
        self.fills = 0
        self.shares = 0
        self.weighted = 0
        self.bad = 0
        self.worst = 0

    def add(self, bps, shares, bad_bps):
        self.fills += 1
        self.shares += shares
        self.weighted += bps * shares
        self.bad += bps > bad_bps
        self.worst = max(self.worst, bps)

    def summary(self):
        return {
            "fills": self.fills,
            "avg_bps": round(self.weighted / self.shares, 2),
            "bad_fills": self.bad,
            "worst_bps": self.worst,
        }


def job(records, bad_bps=10):
    venues = defaultdict(Tally)
    for f in records:
        if f.arrival_mid is None:
            continue
        sign = 1 if f.side == "buy" else -1
        venues[f.venue].add(
            round(sign * (f.price / f.arrival_mid - 1) * 10_000), f.quantity, bad_bps
        )
    return {venue: tally.summary() for venue, tally in sorted(venues.items())}
