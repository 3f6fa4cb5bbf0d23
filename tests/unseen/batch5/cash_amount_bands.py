def job(records):
    small = 0
    medium = 0
    large = 0
    very_large = 0
    total = 0
    for r in records:
        if r.outcome != "ok":
            continue
        total = total + r.amount
        if r.amount <= 30:
            small += 1
        elif r.amount <= 100:
            medium += 1
        elif r.amount <= 300:
            large += 1
        else:
            very_large += 1
    return {"0-30": small, "31-100": medium, "101-300": large, "300+": very_large, "cash": total}
