from decimal import Decimal


def job(records, days):
    seen = {}
    count, value = 0, Decimal(0)
    for inv in records:
        key = (inv.supplier_id, inv.customer_id, inv.net)
        if key in seen and (inv.issued_at - seen[key]).days <= days:
            count += 1
            value += inv.net
        seen[key] = inv.issued_at
    return {"suspects": count, "value": value}
