"""Peak open balance against the credit limit, with plans paid down in a straight line."""
from dataclasses import dataclass
from datetime import datetime, timedelta
from itertools import groupby


@dataclass
class Plan:
    start: datetime
    end: datetime
    amount: float

    def owed(self, when: datetime) -> float:
        return self.amount * ((self.end - when) / (self.end - self.start))


def peak_utilisation(orders, step: int) -> float:
    plans: list[Plan] = []
    peak = 0.0
    for o in orders:
        if o.approved:
            now = o.ordered_at
            plans = [p for p in plans if p.end > now][-49:]  # the ledger shows 50 plans at most
            plans.append(Plan(now, now + timedelta(days=step * o.instalments), o.amount))
            peak = max(peak, sum(p.owed(now) for p in plans) / o.credit_limit)
    return peak


def job(records, days_per_instalment: int = 14) -> dict:
    histogram = [0] * 9
    for _, orders in groupby(records, key=lambda o: o.customer_id):
        histogram[min(int(peak_utilisation(orders, days_per_instalment) * 4), 8)] += 1
    return {f"{25 * i}%+": n for i, n in enumerate(histogram)}
