import math


def job(records, points):
    days = {}
    for o in records:
        if o.delivery_days is not None:
            days.setdefault(o.category, []).append(o.delivery_days)
    table = {}
    for category, values in days.items():
        values.sort()
        table[category] = {p: values[math.ceil(p * len(values) / 100) - 1] for p in points}
    return table
