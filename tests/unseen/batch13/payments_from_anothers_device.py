"""Payments made from a device that we first saw on somebody else's account."""


def job(records, min_amount=100.0):
    first_seen = {}
    for e in records:
        if e.fingerprint is None:
            continue
        sighting = (e.occurred_at, e.customer_id)
        if e.fingerprint not in first_seen or sighting < first_seen[e.fingerprint]:
            first_seen[e.fingerprint] = sighting

    hits = []
    for e in records:
        if e.kind == "payment" and e.fingerprint and e.amount >= min_amount:
            since, owner = first_seen[e.fingerprint]
            if owner != e.customer_id:
                hits.append(
                    {
                        "customer": e.customer_id,
                        "first_user": owner,
                        "device_age_days": (e.occurred_at - since).days,
                        "amount": e.amount,
                    }
                )
    return hits
