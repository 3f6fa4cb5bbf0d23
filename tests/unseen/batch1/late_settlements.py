from datetime import date, timedelta


def business_days(start, end, holidays):
    days = 0
    while start < end:
        start += timedelta(days=1)
        if start.weekday() < 5 and start not in holidays:
            days += 1
    return days


def job(records, allowed_days, holidays):
    closed = {date.fromisoformat(h) for h in holidays}
    settled = [e for e in records if e.settled_at is not None]
    stats = {}
    for e in settled:
        lag = business_days(e.posted_at.date(), e.settled_at.date(), closed)
        n, late, worst = stats.get(e.kind, (0, 0, 0))
        stats[e.kind] = (n + 1, late + (lag > allowed_days), max(worst, lag))
    return {k: {"late_share": late / n, "worst": worst} for k, (n, late, worst) in stats.items()}
