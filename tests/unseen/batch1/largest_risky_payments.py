import heapq
from collections import namedtuple

HIGH_RISK_MCC = {7995, 6051, 4829}
Case = namedtuple("Case", "customer_id seq mcc gbp")


def job(records, n=20):
    cases = (
        Case(p.customer_id, p.seq, p.mcc, round(float(p.amount) * p.fx_rate, 2))
        for p in records
        if p.approved and p.mcc in HIGH_RISK_MCC
    )
    return heapq.nlargest(n, cases, key=lambda c: c.gbp)
