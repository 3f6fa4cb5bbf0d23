def percentile(values, p):
    position = (len(values) - 1) * p / 100
    low = int(position)
    high = min(low + 1, len(values) - 1)
    return values[low] + (values[high] - values[low]) * (position - low)


def job(records, points):
    amounts = {}
    for r in records:
        if r.approved:
            amounts.setdefault(r.channel, []).append(float(r.amount) * r.fx_rate)
    out = {}
    for channel, values in amounts.items():
        values.sort()
        out[channel] = {f"p{p}": round(percentile(values, p), 2) for p in points}
    return out
