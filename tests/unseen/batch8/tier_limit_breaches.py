from itertools import groupby


def job(records, limits):
    days, excess = [0, 0, 0], [0, 0, 0]
    for (_, tier, _), rows in groupby(records, lambda t: (t.sender, t.kyc_tier, t.sent_at.date())):
        total = sum(t.cents for t in rows if t.status == "ok")
        if total > limits[tier]:
            days[tier] += 1
            excess[tier] += total - limits[tier]
    return {"days": days, "excess": excess}
