"""Scorecard v3: the approved authorisations that most deserve a manual look."""

import heapq
import math

MCC_POINTS = {7995: 25, 6051: 30, 5732: 12, 4511: 8}
CORE_MARKETS = {"GB", "FR", "DE", "US"}


def score(auth):
    points = MCC_POINTS.get(auth.mcc, 0) + 6 * math.log1p(auth.amount)
    if auth.country is None:
        points += 10
    elif auth.country not in CORE_MARKETS:
        points += 18
    if auth.entry_mode == "magstripe":
        points += 20
    if auth.entry_mode == "ecom" and auth.device_id is None:
        points += 15
    if auth.authorised_at.hour < 5:
        points += 9
    return round(points, 1)


def job(records, top=20):
    return heapq.nlargest(top, ((score(a), a.card_id, a.auth_no) for a in records if a.approved))
