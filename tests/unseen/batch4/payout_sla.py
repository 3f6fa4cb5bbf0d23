from datetime import date, timedelta

HOLIDAYS = {
    date(2024, 3, 29),
    date(2024, 4, 1),
    date(2024, 5, 6),
    date(2024, 5, 27),
    date(2024, 12, 25),
}


def deadline(day, n):
    while n:
        day += timedelta(days=1)
        if day.weekday() < 5 and day not in HOLIDAYS:
            n -= 1
    return day


def job(records, working_days):
    result = {}
    for r in records:
        if r.category not in result:
            result[r.category] = {"on_time": 0, "late": 0, "unpaid": 0}
        if r.paid_at is None:
            result[r.category]["unpaid"] += 1
        elif r.paid_at.date() > deadline(r.closed_at.date(), working_days):
            result[r.category]["late"] += 1
        else:
            result[r.category]["on_time"] += 1
    return result
