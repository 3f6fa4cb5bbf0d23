def job(records):
    grid = [[0] * 24 for _ in range(7)]
    for a in records:
        if a.response != "00":
            grid[a.at.weekday()][a.at.hour] += 1
    return dict(zip("Mon Tue Wed Thu Fri Sat Sun".split(), grid))
