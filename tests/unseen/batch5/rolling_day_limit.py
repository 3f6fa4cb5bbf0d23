from collections import Counter, deque
from datetime import timedelta
from itertools import groupby
from operator import attrgetter


def job(records, limit=750):
    breaches = Counter()
    for card, rows in groupby(records, key=attrgetter("card_id")):
        window = deque()
        taken = 0
        for row in rows:
            if row.outcome != "ok":
                continue
            window.append(row)
            taken += row.amount
            while row.withdrawn_at - window[0].withdrawn_at > timedelta(hours=24):
                taken -= window.popleft().amount
            if taken > limit:
                breaches[card] += 1
    return {"cards": len(breaches), "events": breaches.total(), "worst": breaches.most_common(10)}
