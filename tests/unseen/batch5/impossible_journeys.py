import heapq
from itertools import pairwise
from math import asin, cos, radians, sin, sqrt

EARTH_KM = 6371.0


def distance(a, b):
    dlat, dlon = radians(b.lat - a.lat), radians(b.lon - a.lon)
    h = sin(dlat / 2) ** 2 + cos(radians(a.lat)) * cos(radians(b.lat)) * sin(dlon / 2) ** 2
    return 2 * EARTH_KM * asin(sqrt(h))


def journeys(records):
    for a, b in pairwise(records):
        if a.card_id == b.card_id and a.city != b.city:
            hours = (b.withdrawn_at - a.withdrawn_at).total_seconds() / 3600
            yield round(distance(a, b) / hours), a.card_id, a.city, b.city


def job(records, max_kmh=900):
    return heapq.nlargest(25, (j for j in journeys(records) if j[0] > max_kmh))
