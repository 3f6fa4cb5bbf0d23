from decimal import Decimal


def job(records, capacity=250000):
    pools, filled, slack, worst = 1, Decimal(0), Decimal(0), Decimal(0)
    for inv in records:
        if not inv.financed or inv.net > capacity or (inv.risk or 0) > 0.8:
            continue
        if filled + inv.net > capacity:
            slack += capacity - filled
            worst = max(worst, capacity - filled)
            pools += 1
            filled = Decimal(0)
        filled += inv.net
    return {"pools": pools, "unused": slack, "worst_gap": worst, "last_pool": filled}
