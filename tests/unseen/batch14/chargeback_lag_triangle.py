"""Development triangle for finance: how much of a month's volume comes back, and when."""

from collections import Counter, defaultdict


def months_between(a, b):
    return (b.year - a.year) * 12 + b.month - a.month


def job(records, max_months=4):
    sales = Counter()
    developed = defaultdict(lambda: [0] * (max_months + 1))
    for r in records:
        if r.kind != "sale" or not r.approved:
            continue
        cohort = r.ts.strftime("%Y-%m")
        pence = round(r.amount * 100)
        sales[cohort] += pence
        if r.chargeback_at is not None:
            lag = min(months_between(r.ts, r.chargeback_at), max_months)
            developed[cohort][lag] += pence

    triangle = {}
    for cohort in sorted(sales):
        running = 0
        line = []
        for pence in developed[cohort]:
            running += pence
            line.append(round(10000 * running / sales[cohort], 1))
        triangle[cohort] = {"sales": sales[cohort] / 100, "cumulative_bps": line}
    return triangle
