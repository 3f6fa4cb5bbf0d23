def job(records):
    first = {}
    last = {}
    for r in records:
        if r.subscriber_id not in first:
            first[r.subscriber_id] = r.billed_at
        last[r.subscriber_id] = r.billed_at

    cohorts = {}
    for sub, joined in first.items():
        row = cohorts.setdefault(joined.strftime("%Y-%m"), [0, 0, 0, 0])
        lifetime = (last[sub] - joined).days
        for i, days in enumerate((0, 90, 180, 365)):
            if lifetime >= days:
                row[i] += 1
    return {
        c: [row[0]] + [round(100 * x / row[0], 1) for x in row[1:]]
        for c, row in sorted(cohorts.items())
    }
