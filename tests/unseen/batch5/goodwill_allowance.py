from decimal import Decimal


def job(records, allowance=150):
    left = {}
    written_off = Decimal(0)
    granted = refused = 0
    for r in records:
        if r.amount > 60:
            continue
        remaining = left.get(r.card_id, Decimal(allowance))
        if r.amount <= remaining:
            left[r.card_id] = remaining - r.amount
            written_off += r.amount
            granted += 1
        else:
            refused += 1
    return {"granted": granted, "refused": refused, "written_off": written_off}
