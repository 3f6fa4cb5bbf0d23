from collections import defaultdict
from decimal import Decimal
from itertools import accumulate


def job(records):
    triangle = defaultdict(lambda: [Decimal("0.00")] * 7)
    for r in records:
        bought, opened = r.purchased_at, r.opened_at
        lag = (opened.year - bought.year) * 12 + opened.month - bought.month
        triangle[bought.strftime("%Y-%m")][min(lag, 6)] += r.amount
    return {month: list(accumulate(triangle[month])) for month in sorted(triangle)}
