from collections import defaultdict
from decimal import Decimal


def job(records):
    premium, losses = defaultdict(Decimal), defaultdict(Decimal)
    previous = None
    for c in records:
        segment = f"{c.line}/{c.region}"
        if c.policy_id != previous:
            premium[segment] += Decimal(str(c.premium))
            previous = c.policy_id
        losses[segment] += c.paid or 0
    return {s: round(losses[s] / premium[s], 3) for s in sorted(premium)}
