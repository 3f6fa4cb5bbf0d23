"""Score outgoing payments with the ops rule book; return the bands and the worst payments."""
import heapq
import re
from collections import Counter

WATCH_COUNTRIES = {"AE": 20, "CY": 25, "CN": 10}
VAGUE = re.compile(r"\b(urgent|consult\w*|loan|fee)\b", re.IGNORECASE)


def score(p):
    points = WATCH_COUNTRIES.get(p.party_country, 0)
    if p.approver is None:
        points += 10
    elif p.approver == p.initiator:
        points += 20
    if not p.reference or VAGUE.search(p.reference):
        points += 15
    if p.same_day and p.amount > 5000:
        points += 20
    if p.ts.weekday() >= 5 or not 7 <= p.ts.hour < 20:
        points += 10
    return points


def job(records, top=25):
    bands = Counter()
    worst = []
    for p in records:
        if p.kind == "receipt":
            continue
        s = score(p)
        bands["high" if s >= 60 else "medium" if s >= 30 else "low"] += 1
        item = (s, p.amount, p.account_id, p.payment_no)
        if len(worst) < top:
            heapq.heappush(worst, item)
        elif item > worst[0]:
            heapq.heapreplace(worst, item)
    return {"bands": dict(bands), "worst": sorted(worst, reverse=True)}
