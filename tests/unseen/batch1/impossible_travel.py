from collections import Counter
from math import asin, cos, radians, sin, sqrt

CENTRES = {
    "GB": (54.0, -2.0),
    "DE": (51.0, 10.0),
    "FR": (46.5, 2.5),
    "US": (39.0, -98.0),
    "ES": (40.0, -4.0),
    "NL": (52.2, 5.5),
    "BR": (-10.0, -52.0),
    "NG": (9.0, 8.0),
}


def distance_km(a, b):
    lat1, lon1, lat2, lon2 = map(radians, CENTRES[a] + CENTRES[b])
    h = sin((lat2 - lat1) / 2) ** 2 + cos(lat1) * cos(lat2) * sin((lon2 - lon1) / 2) ** 2
    return 12742 * asin(sqrt(h))


def job(records, max_kmh):
    routes = Counter()
    last = None
    for login in records:
        if not login.success:
            continue
        if last and last.account_id == login.account_id and last.country != login.country:
            hours = (login.ts - last.ts).total_seconds() / 3600
            if distance_km(last.country, login.country) / hours > max_kmh:
                routes[f"{last.country}>{login.country}"] += 1
        last = login
    return routes.most_common(15)
