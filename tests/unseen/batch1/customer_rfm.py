from dataclasses import dataclass
from datetime import datetime


@dataclass
class Profile:
    last_seen: datetime
    frequency: int = 0
    monetary: float = 0.0


def job(records):
    profiles = {}
    for p in records:
        if not p.approved:
            continue
        profile = profiles.setdefault(p.customer_id, Profile(p.ts))
        profile.last_seen = max(profile.last_seen, p.ts)
        profile.frequency += 1
        profile.monetary += float(p.amount) * p.fx_rate
    as_of = max(v.last_seen for v in profiles.values())
    return {
        c: ((as_of - v.last_seen).days, v.frequency, round(v.monetary, 2))
        for c, v in profiles.items()
    }
