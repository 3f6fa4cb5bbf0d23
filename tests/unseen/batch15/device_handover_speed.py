"""Devices that move from one customer to another within days."""
from collections import Counter, namedtuple
from itertools import groupby, pairwise

Use = namedtuple("Use", "device when customer late")


def job(records, days=14):
    uses = sorted(
        Use(o.device_id, o.ordered_at, o.customer_id, bool(o.days_late))
        for o in records
        if o.device_id
    )
    handovers = Counter()
    late_after = 0
    for device, history in groupby(uses, key=lambda u: u.device):
        for a, b in pairwise(history):
            if a.customer != b.customer and (b.when - a.when).days < days:
                handovers[device] += 1
                late_after += b.late
    return {
        "handovers": handovers.total(),
        "went_late": late_after,
        "devices": handovers.most_common(20),
    }
