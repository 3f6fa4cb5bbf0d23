from itertools import groupby
from operator import attrgetter

GAMBLING = 7995


def band(share):
    for upper, name in ((0.02, "minimal"), (0.1, "low"), (0.25, "elevated")):
        if share < upper:
            return name
    return "high"


def job(records):
    bands = dict.fromkeys(["minimal", "low", "elevated", "high"], 0)
    for _, group in groupby(records, key=attrgetter("customer_id")):
        paid = [p for p in group if p.approved]
        if not paid:
            continue
        spend = sum(p.amount for p in paid)
        gambling = sum(p.amount for p in paid if p.mcc == GAMBLING)
        bands[band(float(gambling / spend))] += 1
    return bands
