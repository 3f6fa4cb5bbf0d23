"""Odds and ends that more than one job needed."""

import math
from datetime import datetime, timezone

from wide.batch7.constants import CREDIT_KINDS, EARTH_RADIUS_KM, SECTOR_OF_MCC


def ratio(part, whole, default=0.0):
    return part / whole if whole else default


def cents(usd):
    return round(usd * 100)


def signed_usd(p):
    """As the account holder sees it: money in is positive."""
    return p.amount_usd if p.kind in CREDIT_KINDS else -p.amount_usd


def sector(mcc):
    return SECTOR_OF_MCC.get(mcc, "other")


def month_label(ts):
    return f"{ts.year}-{ts.month:02d}"


def month_bounds(year, month):
    start = datetime(year, month, 1, tzinfo=timezone.utc)
    carry, index = divmod(month, 12)
    return start, start.replace(year=year + carry, month=index + 1)


def floor_time(ts, minutes):
    return ts.replace(minute=ts.minute - ts.minute % minutes, second=0, microsecond=0)


def haversine_km(lat1, lon1, lat2, lon2):
    phi1, phi2 = math.radians(lat1), math.radians(lat2)
    a = math.sin((phi2 - phi1) / 2) ** 2
    a += math.cos(phi1) * math.cos(phi2) * math.sin(math.radians(lon2 - lon1) / 2) ** 2
    return 2 * EARTH_RADIUS_KM * math.asin(math.sqrt(min(a, 1.0)))


def subnet(ip, octets=3):
    return ".".join(ip.split(".")[:octets])
