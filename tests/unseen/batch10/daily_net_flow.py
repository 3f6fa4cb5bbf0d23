import statistics
from collections import defaultdict
from operator import itemgetter


def job(records):
    flow = defaultdict(int)
    for p in records:
        flow[p.booked_at.date()] += p.pence
    worst = sorted(flow.items(), key=itemgetter(1, 0))[:7]
    return round(statistics.pstdev(flow.values())), [(d.isoformat(), v) for d, v in worst]
