from collections import defaultdict
from dataclasses import dataclass, field


@dataclass
class Inflow:
    senders: set = field(default_factory=set)
    origins: set = field(default_factory=set)
    cents: int = 0


def job(records, senders=4):
    inflows = defaultdict(Inflow)
    for t in records:
        inflow = inflows[t.beneficiary_id]
        inflow.senders.add(t.sender_id)
        inflow.origins.add(t.origin)
        inflow.cents += round(t.amount * 100)
    funnels = [
        (len(f.senders), f.cents, who, "/".join(sorted(f.origins)))
        for who, f in inflows.items()
        if len(f.senders) >= senders and len(f.origins) > 1
    ]
    return len(funnels), sorted(funnels, reverse=True)[:15]
