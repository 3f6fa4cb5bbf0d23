import heapq
from collections import defaultdict
from dataclasses import dataclass, field


@dataclass
class Inflow:
    senders: set = field(default_factory=set)
    countries: set = field(default_factory=set)
    reports: int = 0


def job(records, top):
    inflows = defaultdict(Inflow)
    for t in records:
        inflow = inflows[t.recipient_id]
        inflow.senders.add(t.sender_id)
        inflow.countries.add(t.country)
        inflow.reports += t.reported
    widest = heapq.nlargest(top, inflows.items(), key=lambda kv: (len(kv[1].senders), -kv[0]))
    return [(who, len(i.senders), sorted(i.countries), i.reports) for who, i in widest]
