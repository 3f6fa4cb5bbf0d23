import calendar


def job(records):
    """Cash demand by weekday and hour, for the replenishment rota."""
    grid = [[0] * 24 for _ in range(7)]
    for w in records:
        if w.outcome == "ok":
            grid[w.withdrawn_at.weekday()][w.withdrawn_at.hour] += w.amount
    return {
        calendar.day_abbr[day]: {"peak_hour": row.index(max(row)), "hours": row}
        for day, row in enumerate(grid)
    }
