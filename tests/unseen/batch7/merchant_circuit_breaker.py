from collections import defaultdict
from dataclasses import dataclass


@dataclass
class Breaker:
    declines: int = 0
    holding: int = 0
    trips: int = 0
    held_cents: int = 0


def job(records, trip_after=2, cool_off=5):
    breakers = defaultdict(Breaker)
    for p in records:
        if p.merchant_id is None:
            continue
        b = breakers[p.merchant_id]
        if b.holding:
            b.holding -= 1
            b.held_cents += p.amount_cents
        elif p.approved:
            b.declines = 0
        else:
            b.declines += 1
            if b.declines == trip_after:
                b.trips += 1
                b.declines, b.holding = 0, cool_off
    ranked = sorted(breakers.items(), key=lambda kv: kv[1].held_cents, reverse=True)
    return sum(b.trips for b in breakers.values()), [
        (m, b.trips, b.held_cents) for m, b in ranked[:10]
    ]
