DAYS = ["Mon", "Tue", "Wed", "Thu", "Fri", "Sat", "Sun"]


def job(records):
    grid = [[0 for h in range(24)] for d in range(7)]
    for row in records:
        if not row.success:
            grid[row.ts.weekday()][row.ts.hour] += 1
    worst = (0, None, None)
    for d in range(7):
        for h in range(24):
            if grid[d][h] > worst[0]:
                worst = (grid[d][h], DAYS[d], h)
    return {"grid": grid, "worst": worst}
