"""Card-present use in two places that no flight could connect."""

from collections import Counter
from itertools import pairwise
from math import asin, cos, radians, sin, sqrt

EARTH_KM = 6371.0


def distance_km(a, b):
    lat1, lon1, lat2, lon2 = map(radians, (a.lat, a.lon, b.lat, b.lon))
    h = sin((lat2 - lat1) / 2) ** 2 + cos(lat1) * cos(lat2) * sin((lon2 - lon1) / 2) ** 2
    return 2 * EARTH_KM * asin(sqrt(h))


def job(records, max_kmh=900, min_km=250):
    located = (r for r in records if r.lat is not None and r.lon is not None)
    hops, exposure = Counter(), Counter()
    for a, b in pairwise(located):
        if a.card_id != b.card_id:
            continue
        km = distance_km(a, b)
        hours = (b.at - a.at).total_seconds() / 3600
        if km >= min_km and km > max_kmh * hours:
            route = f"{a.country}>{b.country}"
            hops[route] += 1
            exposure[route] += 0 if b.declined else b.amount_pence
    return [(route, n, exposure[route] / 100) for route, n in hops.most_common()]
