import heapq
import math

MCC_POINTS = {7995: 20, 6051: 25, 5732: 10}


def points(a):
    total = 50 * (a.risk_score if a.risk_score is not None else 0.3)
    total += MCC_POINTS.get(a.mcc, 0)
    if a.country != a.home_country:
        total += 15
    if a.auth_at.hour < 5:
        total += 5
    return total + 3 * math.log1p(a.amount)


def job(records, size=20):
    worst = heapq.nlargest(size, (a for a in records if a.approved), key=points)
    return [
        {"card": a.card_id, "when": a.auth_at.isoformat(), "points": round(points(a), 1)}
        for a in worst
    ]
