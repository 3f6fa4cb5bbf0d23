from bisect import bisect_left
from collections import Counter, defaultdict
from datetime import timedelta


def job(records, hours):
    received = defaultdict(list)
    for t in records:
        if t.status == "completed" and t.amount >= 100:
            received[t.recipient_id].append((t.sent_at, t.amount))
    for receipts in received.values():
        receipts.sort()
    quick = Counter()
    for t in records:
        receipts = received.get(t.sender_id, [])
        i = bisect_left(receipts, (t.sent_at, 0.0))
        if i == 0:
            continue
        when, amount = receipts[i - 1]
        if t.sent_at - when <= timedelta(hours=hours) and 0.7 * amount <= t.amount <= amount:
            quick[t.sender_id] += 1
    return {"accounts": len(quick), "top": quick.most_common(15)}
