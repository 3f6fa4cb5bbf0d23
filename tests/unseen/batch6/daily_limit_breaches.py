import heapq
from itertools import groupby


def job(records, limit):
    breaches = []
    for (sender, day), group in groupby(records, lambda t: (t.sender_id, t.sent_at.date())):
        amounts = [t.amount for t in group if t.status == "completed"]
        if len(amounts) > 1 and max(amounts) < limit < sum(amounts):
            breaches.append((round(sum(amounts), 2), sender, day.isoformat()))
    return {"days": len(breaches), "largest": heapq.nlargest(10, breaches)}
