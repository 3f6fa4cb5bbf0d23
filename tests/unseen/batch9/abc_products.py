from collections import Counter
from itertools import accumulate


def job(records):
    revenue = Counter()
    for o in records:
        revenue[o.sku] += round(o.price * 100) * o.quantity
    total = sum(revenue.values())
    classes = {"A": 0, "B": 0, "C": 0}
    for running in accumulate(sorted(revenue.values(), reverse=True)):
        classes["A" if running <= 0.8 * total else "B" if running <= 0.95 * total else "C"] += 1
    return classes
