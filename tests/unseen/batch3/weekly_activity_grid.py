DAYS = ["Mon", "Tue", "Wed", "Thu", "Fri", "Sat", "Sun"]


def job(records):
    grid = []
    for i in range(7):
        grid.append([0] * 24)
    night_value = 0
    for r in records:
        if r.direction == "out" and r.channel != "api":
            grid[r.sent_at.weekday()][r.sent_at.hour] += 1
            if r.sent_at.hour < 5 or r.sent_at.hour >= 23:
                night_value += r.amount
    peak = (0, "")
    for d in range(7):
        for h in range(24):
            if grid[d][h] > peak[0]:
                peak = (grid[d][h], "{} {:02d}:00".format(DAYS[d], h))
    return {"grid": grid, "peak": peak, "night_value": round(night_value, 2)}
