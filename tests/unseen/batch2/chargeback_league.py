from heapq import nlargest
from itertools import groupby


def merchant_ratios(records):
    for merchant_id, payouts in groupby(records, key=lambda p: p.merchant_id):
        gross = lost = sales = 0
        for p in payouts:
            gross += p.gross
            lost += p.chargebacks
            sales += p.sales_count
        if sales >= 200:
            yield round(100 * lost / gross, 3), merchant_id, lost


def job(records, top):
    return [
        {"rank": rank, "merchant": merchant, "percent": pct, "lost": lost}
        for rank, (pct, merchant, lost) in enumerate(nlargest(top, merchant_ratios(records)), 1)
    ]
