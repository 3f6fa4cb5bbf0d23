from decimal import Decimal


def job(records, retention, annual_cap):
    used = {}
    recovered = {}
    capped = 0
    for c in records:
        if c.paid is None or c.paid <= retention:
            continue
        key = (c.policy_id, c.incident_at.year)
        room = annual_cap - used.get(key, Decimal(0))
        take = min(c.paid - retention, room)
        if take < c.paid - retention:
            capped += 1
        used[key] = used.get(key, Decimal(0)) + take
        recovered[c.line] = recovered.get(c.line, Decimal(0)) + take
    return {"recovered": recovered, "claims_capped": capped}
