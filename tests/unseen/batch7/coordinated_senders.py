from collections import Counter
from datetime import timedelta
from itertools import groupby, pairwise
from operator import attrgetter


def job(records, hours=12):
    by_beneficiary = sorted(records, key=attrgetter("beneficiary_id", "sent_at"))
    pairs = Counter()
    for _, transfers in groupby(by_beneficiary, attrgetter("beneficiary_id")):
        for a, b in pairwise(transfers):
            if a.sender_id != b.sender_id and b.sent_at - a.sent_at <= timedelta(hours=hours):
                pairs[min(a.sender_id, b.sender_id), max(a.sender_id, b.sender_id)] += 1
    return {"pairs": len(pairs), "top": sorted(pairs.items(), key=lambda kv: (-kv[1], kv[0]))[:15]}
