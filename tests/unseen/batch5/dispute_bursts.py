def job(records, cases=6, hours=48):
    recent = []
    current = -1
    by_sector = {}
    for r in records:
        if r.merchant_id != current:
            recent = []
            current = r.merchant_id
        recent.append(r.opened_at)
        if len(recent) > cases:
            recent.pop(0)
        if len(recent) == cases and (recent[-1] - recent[0]).total_seconds() <= hours * 3600:
            if r.sector not in by_sector:
                by_sector[r.sector] = 0
            by_sector[r.sector] += 1
            recent = []  # one alert per burst
    return by_sector
