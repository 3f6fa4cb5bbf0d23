"""Cards used at two places faster than anyone could travel between them."""
from collections import Counter, defaultdict
from math import asin, cos, radians, sin, sqrt


def km(lat1, lon1, lat2, lon2):
    a = sin(radians(lat2 - lat1) / 2) ** 2
    a += cos(radians(lat1)) * cos(radians(lat2)) * sin(radians(lon2 - lon1) / 2) ** 2
    return 12742 * asin(sqrt(a))


def job(records, max_kmh=250, min_km=50):
    trail = defaultdict(list)
    for t in records:
        if t.card_id is not None and t.entry != "phone":
            trail[t.card_id].append((t.at, t.lat, t.lon, t.region))
    cards, routes = Counter(), Counter()
    for card, stops in trail.items():
        stops.sort()
        for (t1, *p1, r1), (t2, *p2, r2) in zip(stops, stops[1:]):
            distance = km(*p1, *p2)
            if distance > min_km and distance > max_kmh * (t2 - t1).total_seconds() / 3600:
                cards[card] += 1
                routes[f"{r1} > {r2}"] += 1
    return {"cards": len(cards), "worst": cards.most_common(20), "routes": routes.most_common(10)}
