def same_purchase(a, b):
    return (a.card_id, a.merchant_id, a.amount_cents) == (b.card_id, b.merchant_id, b.amount_cents)


def job(records, seconds):
    prev = None
    count = refund_due = 0
    merchants = set()
    for cur in records:
        if not cur.approved:
            continue
        if prev and same_purchase(prev, cur) and (cur.at - prev.at).total_seconds() <= seconds:
            count += 1
            refund_due += cur.amount_cents
            merchants.add(cur.merchant_id)
        prev = cur
    return {"duplicates": count, "refund_due": refund_due / 100, "merchants": len(merchants)}
