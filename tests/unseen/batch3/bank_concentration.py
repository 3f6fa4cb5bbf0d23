from collections import Counter
from decimal import Decimal


def add_on(days):
    if days <= 2:
        return Decimal("0.002")
    return Decimal("0.01") if days < 365 else Decimal("0.05")


def job(records, cap):
    live = [t for t in records if t.status in {"open", "failed"}]
    exposure = Counter()
    for t in live:
        exposure[t.bank] += t.notional * add_on(t.tenor_days)
    total = sum(exposure.values())
    shares = {bank: float(value / total) for bank, value in exposure.items()}
    return {
        "live_trades": len(live),
        "hhi": round(sum(s * s for s in shares.values()) * 10000),
        "over_cap": sorted(bank for bank, s in shares.items() if s > cap),
    }
