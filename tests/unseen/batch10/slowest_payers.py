import statistics


def job(records, least):
    delays = {}
    for inv in records:
        if inv.paid_at:
            late = (inv.paid_at - inv.issued_at).days - inv.terms_days
            delays.setdefault(inv.customer_id, []).append(late)
    table = [(statistics.median(d), len(d), c) for c, d in delays.items() if len(d) >= least]
    return sorted(table, reverse=True)[:15]
