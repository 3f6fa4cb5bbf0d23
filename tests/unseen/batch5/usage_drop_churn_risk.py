import heapq
from functools import reduce
from itertools import groupby
from operator import attrgetter


def job(records, alpha=0.3):
    def at_risk():
        for subscriber, group in groupby(records, attrgetter("subscriber_id")):
            *history, latest = group
            if len(history) < 5:
                continue
            usual = reduce(lambda avg, gb: avg + alpha * (gb - avg), (c.usage_gb for c in history))
            drop = 1 - latest.usage_gb / usual
            if drop > 0.4:
                weight = 1 if latest.auto_renew else 2
                yield {
                    "subscriber": subscriber,
                    "plan": latest.plan,
                    "risk": round(drop * weight * float(latest.amount), 2),
                }

    return heapq.nlargest(20, at_risk(), key=lambda row: row["risk"])
