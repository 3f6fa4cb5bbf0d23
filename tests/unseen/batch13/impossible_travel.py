"""Successive logins too far apart for any aeroplane."""

from math import asin, cos, radians, sin, sqrt


def haversine_km(a, b):
    half_lat, half_lon = radians(b.lat - a.lat) / 2, radians(b.lon - a.lon) / 2
    h = sin(half_lat) ** 2 + cos(radians(a.lat)) * cos(radians(b.lat)) * sin(half_lon) ** 2
    return 2 * 6371 * asin(sqrt(h))


def job(records, max_kmh=900, min_km=300):
    last_login = {}
    trips = []
    for e in records:
        if e.kind != "login" or not e.success or e.lat is None:
            continue
        previous = last_login.get(e.customer_id)
        last_login[e.customer_id] = e
        if previous is None:
            continue
        km = haversine_km(previous, e)
        hours = (e.occurred_at - previous.occurred_at).total_seconds() / 3600
        if km >= min_km and km > max_kmh * hours:
            trips.append(
                (e.customer_id, e.occurred_at, f"{previous.country}>{e.country}", round(km))
            )
    return trips
