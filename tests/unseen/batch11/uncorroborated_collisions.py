from collections import defaultdict
from decimal import Decimal


def job(records):
    filed = {(c.policy_id, c.loss_at.year, c.loss_at.month) for c in records}
    totals = defaultdict(lambda: [0, Decimal(0)])
    for c in records:
        if c.other_policy and (c.other_policy, c.loss_at.year, c.loss_at.month) not in filed:
            totals[c.region][0] += 1
            totals[c.region][1] += c.claimed
    return dict(totals)
