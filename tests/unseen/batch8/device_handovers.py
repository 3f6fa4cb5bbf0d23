from collections import Counter, defaultdict
from datetime import timedelta


def job(records, hours):
    by_device = defaultdict(list)
    for e in records:
        if e.device is not None:
            by_device[e.device].append((e.at, e.user_id))
    quick = Counter()
    for device, events in by_device.items():
        events.sort()
        for (t0, u0), (t1, u1) in zip(events, events[1:]):
            if u0 != u1 and t1 - t0 < timedelta(hours=hours):
                quick[device] += 1
    return sum(quick.values()), sorted(quick, key=lambda d: (-quick[d], d))[:10]
