import itertools


def rate_account(rows):
    points = 0
    if len({r.country for r in rows}) > 8:
        points += 1
    if sum(r.amount for r in rows if r.direction == "in") > 50000:
        points += 2
    if any(r.status == "held" and r.amount > 2000 for r in rows):
        points += 2
    if min(r.balance_after for r in rows) < 0:
        points += 1
    return "high" if points >= 5 else "medium" if points >= 3 else "low"


def job(records):
    bands = {"low": 0, "medium": 0, "high": 0}
    for _, rows in itertools.groupby(records, lambda r: r.account_id):
        bands[rate_account(list(rows))] += 1
    return bands
