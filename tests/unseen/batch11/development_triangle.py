from collections import defaultdict
from decimal import Decimal
from itertools import accumulate


def quarter(when):
    return when.year * 4 + (when.month - 1) // 3


def job(records):
    triangle = defaultdict(lambda: [Decimal(0)] * 4)
    for c in records:
        lag = min(3, quarter(c.reported_at) - quarter(c.loss_at))
        triangle[quarter(c.loss_at)][lag] += c.claimed if c.paid is None else c.paid
    return {f"{q // 4}Q{q % 4 + 1}": list(accumulate(row)) for q, row in sorted(triangle.items())}
