import calendar


def job(records):
    grid = [[0 for _ in range(6)] for _ in range(7)]
    for r in filter(lambda r: r.is_fraud, records):
        grid[r.auth_at.weekday()][r.auth_at.hour // 4] += 1
    lines = [calendar.day_abbr[d] + "".join("%7d" % n for n in row) for d, row in enumerate(grid)]
    lines.append("out of %d authorisations" % len(records))
    return "\n".join(lines)
