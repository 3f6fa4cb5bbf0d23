from collections import Counter
from math import asin, cos, radians, sin, sqrt


def km(a, b):
    dlat, dlon = radians(b.lat - a.lat), radians(b.lon - a.lon)
    h = sin(dlat / 2) ** 2 + cos(radians(a.lat)) * cos(radians(b.lat)) * sin(dlon / 2) ** 2
    return 12742 * asin(sqrt(h))


def job(records, kmh):
    routes = Counter()
    prev = None
    for e in records:
        if e.lat is None or not e.success:
            continue
        if prev is not None and prev.user_id == e.user_id:
            distance = km(prev, e)
            if distance > 200 and distance > kmh * (e.at - prev.at).total_seconds() / 3600:
                routes[f"{prev.country}->{e.country}"] += 1
        prev = e
    return routes.most_common(15)
