import calendar


def job(records):
    attempts = [[0] * 24 for _ in range(7)]
    declines = [[0] * 24 for _ in range(7)]
    for r in records:
        d, h = r.at.weekday(), r.at.hour
        attempts[d][h] += 1
        declines[d][h] += not r.approved
    return {
        calendar.day_abbr[d]: [
            round(x / n, 3) if n else None for x, n in zip(declines[d], attempts[d])
        ]
        for d in range(7)
    }
