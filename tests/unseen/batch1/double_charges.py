from decimal import Decimal


def job(records, seconds):
    # same customer, same shop, same amount, both went through
    prev = None
    count = 0
    owed = {}
    for r in records:
        if prev is not None and prev.customer_id == r.customer_id:
            same = prev.merchant_id == r.merchant_id and prev.amount == r.amount
            if same and prev.approved and r.approved:
                if (r.ts - prev.ts).total_seconds() <= seconds:
                    count += 1
                    owed[r.currency] = owed.get(r.currency, Decimal(0)) + r.amount
        prev = r
    return count, owed
