from collections import Counter
from itertools import pairwise


def job(records, minutes):
    outcomes = Counter()
    for a, b in pairwise(records):
        if a.sender_id != b.sender_id or a.status != "failed":
            continue
        if (b.sent_at - a.sent_at).total_seconds() <= minutes * 60:
            outcomes[
                "switched funding" if a.funding != b.funding else "same funding", b.status
            ] += 1
    return sorted(outcomes.items())
