from collections import Counter


def sessions(records, idle):
    current = []
    for e in records:
        if current and (
            e.user_id != current[-1].user_id
            or current[-1].event == "logout"
            or (e.at - current[-1].at).total_seconds() > idle
        ):
            yield current
            current = []
        current.append(e)
    if current:
        yield current


def job(records, idle_minutes):
    buckets = Counter()
    for s in sessions(records, idle_minutes * 60):
        minutes = int((s[-1].at - s[0].at).total_seconds() // 60)
        buckets[min(minutes // 5 * 5, 60)] += 1
    return dict(sorted(buckets.items()))
