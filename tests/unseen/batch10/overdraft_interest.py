from datetime import timedelta


def job(records, apr: float) -> dict[str, float]:
    income: dict[str, float] = {}
    account = since = None
    owed = 0
    for p in records:
        if p.account_id == account and owed > 0:
            years = (p.booked_at - since) / timedelta(days=365)
            income[p.branch] = income.get(p.branch, 0.0) + owed * apr * years / 100
        account, since, owed = p.account_id, p.booked_at, -p.balance
    return {branch: round(x, 2) for branch, x in sorted(income.items())}
