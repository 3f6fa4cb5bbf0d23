import bisect
from collections import Counter, defaultdict
from datetime import timedelta


def job(records, hours):
    receipts = defaultdict(list)
    for t in records:
        receipts[t.receiver].append(t.sent_at)
    for times in receipts.values():
        times.sort()
    forwarded = Counter()
    for t in records:
        times = receipts.get(t.sender, [])
        i = bisect.bisect_left(times, t.sent_at)
        if i and t.sent_at - times[i - 1] <= timedelta(hours=hours):
            forwarded[t.country] += t.cents
    return dict(forwarded)
