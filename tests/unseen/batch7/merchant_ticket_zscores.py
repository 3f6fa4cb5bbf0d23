from collections import Counter
from math import sqrt


def job(records, z=4):
    sales = lambda: (p for p in records if p.kind == "merchant" and p.approved)
    moments = {}
    for p in sales():
        n, s, ss = moments.get(p.merchant_id, (0, 0, 0))
        moments[p.merchant_id] = (n + 1, s + p.amount_cents, ss + p.amount_cents**2)
    outliers = Counter()
    for p in sales():
        n, s, ss = moments[p.merchant_id]
        if n >= 20 and p.amount_cents > (s + z * sqrt(n * ss - s * s)) / n:
            outliers[p.merchant_id] += 1
    return outliers.total(), outliers.most_common(10)
