# What do customers do right after we hold or reject a payment?
import datetime as dt


def job(records, minutes=30):
    counts = {}
    blocked = None
    for p in records:
        if blocked is not None:
            if p.payer_id != blocked.payer_id:
                what = "never paid again"
            elif p.sent_at - blocked.sent_at > dt.timedelta(minutes=minutes):
                what = "waited"
            elif p.payee_id != blocked.payee_id:
                what = "paid someone else"
            elif p.amount < blocked.amount:
                what = "same payee, smaller amount"
            else:
                what = "same payee again"
            key = blocked.status + ": " + what
            counts[key] = counts.get(key, 0) + 1
        blocked = p if p.status in ["held", "rejected"] else None
    if blocked is not None:
        key = blocked.status + ": never paid again"
        counts[key] = counts.get(key, 0) + 1
    return sorted(counts.items())
