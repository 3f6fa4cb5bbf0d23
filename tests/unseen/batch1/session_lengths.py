from collections import Counter
from datetime import timedelta


def sessions(records, idle):
    current = []
    for e in records:
        if current and (e.account_id != current[-1].account_id or e.ts - current[-1].ts > idle):
            yield current
            current = []
        current.append(e)
    if current:
        yield current


def job(records, idle_minutes):
    sizes = Counter()
    duration = timedelta()
    for s in sessions(records, timedelta(minutes=idle_minutes)):
        sizes[min(len(s), 10)] += 1
        duration += s[-1].ts - s[0].ts
    return {
        "sizes": sorted(sizes.items()),
        "mean_seconds": duration.total_seconds() / sizes.total(),
    }
