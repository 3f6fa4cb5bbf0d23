"""Merchants whose late-paid baskets are much larger than their normal ones."""
import statistics
from collections import defaultdict


def job(records, min_orders=20):
    paid, late = defaultdict(list), defaultdict(list)
    for o in records:
        if o.approved:
            (late if o.days_late else paid)[o.merchant_id].append(o.amount)
    report = []
    for merchant, amounts in paid.items():
        if len(amounts) < min_orders or len(late[merchant]) < 3:
            continue
        q1, median, q3 = statistics.quantiles(amounts, n=4)
        late_median = statistics.median(late[merchant])
        fence = q3 + 1.5 * (q3 - q1)
        report.append(
            {
                "merchant": merchant,
                "median": round(median, 2),
                "ratio": round(late_median / median, 3),
                "late_above_fence": sum(a > fence for a in late[merchant]),
            }
        )
    report.sort(key=lambda m: (-m["ratio"], m["merchant"]))
    return report[:25]
