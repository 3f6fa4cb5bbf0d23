from dataclasses import dataclass
from decimal import Decimal
from itertools import pairwise


@dataclass(frozen=True)
class Reactivation:
    account_id: int
    idle_days: int
    amount: Decimal


def job(records, days, minimum):
    found = [
        Reactivation(b.account_id, (b.booked_at - a.booked_at).days, b.amount)
        for a, b in pairwise(records)
        if a.account_id == b.account_id
        and (b.booked_at - a.booked_at).days >= days
        and b.amount >= minimum
    ]
    return sorted(found, key=lambda x: (-x.idle_days, x.account_id))
