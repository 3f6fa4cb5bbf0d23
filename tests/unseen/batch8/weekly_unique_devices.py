def job(records):
    weeks = {}
    for e in records:
        if e.device:
            weeks.setdefault(e.at.isocalendar()[:2], set()).add(e.device)
    return [(year, week, len(weeks[year, week])) for year, week in sorted(weeks)]
