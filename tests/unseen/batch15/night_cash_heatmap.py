"""ATM withdrawals by local weekday and hour, and each region's share taken at night."""
from collections import Counter
from datetime import timedelta, timezone

DAYS = ["Mon", "Tue", "Wed", "Thu", "Fri", "Sat", "Sun"]


def job(records, utc_offset=3):
    zone = timezone(timedelta(hours=utc_offset))
    grid = [[0] * 24 for _ in DAYS]
    night, total = Counter(), Counter()
    for t in records:
        if t.is_atm and t.kind == "withdrawal" and t.result == "ok":
            local = t.at.astimezone(zone)
            grid[local.weekday()][local.hour] += t.amount
            total[t.region] += t.amount
            if local.hour < 5 or local.hour == 23:
                night[t.region] += t.amount
    return {
        "grid": dict(zip(DAYS, grid)),
        "night_share": {r: round(night[r] / total[r], 4) for r in sorted(total)},
    }
