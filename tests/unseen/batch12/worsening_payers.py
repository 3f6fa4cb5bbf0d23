"""Early warning: borrowers whose payments arrive later and later."""

import statistics
from itertools import groupby


def job(records, min_payments=6, min_slope=1.0):
    watchlist = {}
    for borrower, rows in groupby(records, lambda r: r.borrower_id):
        paid = sorted((r for r in rows if r.paid_at), key=lambda r: r.due_at)
        if len(paid) < min_payments:
            continue
        delays = [(r.paid_at - r.due_at).total_seconds() / 86400 for r in paid]
        slope, _ = statistics.linear_regression(list(range(len(delays))), delays)
        if slope >= min_slope:
            watchlist[borrower] = {
                "days_per_payment": round(slope, 2),
                "median_delay": round(statistics.median(delays), 1),
                "stdev": round(statistics.stdev(delays), 1),
            }
    return watchlist
