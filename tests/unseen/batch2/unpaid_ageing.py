def job(records):
    as_of = max(r.created_at for r in records)
    ageing = {}
    for r in records:
        if r.status == "pending" or r.status == "on_hold":
            age = (as_of - r.created_at).days
            if age <= 30:
                bucket = "0-30"
            elif age <= 90:
                bucket = "31-90"
            elif age <= 180:
                bucket = "91-180"
            else:
                bucket = "180+"
            if r.currency not in ageing:
                ageing[r.currency] = {}
            if bucket not in ageing[r.currency]:
                ageing[r.currency][bucket] = 0
            ageing[r.currency][bucket] = ageing[r.currency][bucket] + r.net
    return as_of.isoformat(), ageing
