def job(records, limit):
    reports = {}
    cur = None
    day_total = 0
    pieces = 0

    def close_day():
        if day_total > limit:
            month = cur[1].isoformat()[:7]
            single, several = reports.get(month, (0, 0))
            reports[month] = (single + (pieces == 1), several + (pieces > 1))

    for r in records:
        if not r.cash_funded:
            continue
        key = (r.account_id, r.sent_at.date())
        if key != cur:
            close_day()
            cur = key
            day_total = 0
            pieces = 0
        day_total += r.amount
        pieces += 1
    close_day()
    return reports
