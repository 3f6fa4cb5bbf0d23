"""Robust z-scores (median and MAD) of each payment against the customer's own history."""

import itertools
import statistics as st


def job(records, min_payments=5, cutoff=6.0):
    unusual = []
    for customer, events in itertools.groupby(records, lambda e: e.customer_id):
        payments = [e for e in events if e.amount is not None and e.success]
        if len(payments) < min_payments:
            continue
        centre = st.median(p.amount for p in payments)
        mad = st.median(abs(p.amount - centre) for p in payments)
        if mad == 0:
            continue
        usual_ip = st.mode(p.ip for p in payments)
        for p in payments:
            z = 0.6745 * (p.amount - centre) / mad
            if z > cutoff:
                unusual.append((customer, p.event_no, round(z, 1), p.ip != usual_ip))
    return unusual
