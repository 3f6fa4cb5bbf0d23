def trimmed_mean(values, trim):
    values = sorted(values)
    low = int(len(values) * trim)
    high = len(values) - low
    return round(sum(values[low:high]) / (high - low), 2)


def job(records, trim):
    cells = {}
    for c in records:
        if c.paid:
            cells.setdefault(c.peril, {}).setdefault(c.region, []).append(c.paid)
    return {
        peril: {region: trimmed_mean(v, trim) for region, v in regions.items()}
        for peril, regions in cells.items()
    }
