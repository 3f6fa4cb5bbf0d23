from collections import Counter
from itertools import groupby


def job(records):
    bands = Counter()
    for _, book in groupby(records, lambda inv: inv.supplier_id):
        sales = Counter()
        for inv in book:
            sales[inv.customer_id] += float(inv.net)
        total = sum(sales.values())
        bands[round(sum((v / total) ** 2 for v in sales.values()), 1)] += 1
    return sorted(bands.items())
