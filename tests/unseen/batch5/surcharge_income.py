from collections import defaultdict
from decimal import Decimal


def quarter(ts):
    return "%d-Q%d" % (ts.year, (ts.month - 1) // 3 + 1)


def job(records):
    income = defaultdict(lambda: defaultdict(Decimal))
    for r in filter(lambda r: r.fee > 0, records):
        zone = "domestic" if r.country == "GB" else "international"
        income[quarter(r.withdrawn_at)][zone] += r.fee
    return {q: dict(zones) for q, zones in sorted(income.items())}
