from decimal import Decimal


def job(records, opening, top_up):
    """Replay the payout file against a prefunded pool that is topped up after each item."""
    pool = Decimal(opening)
    funded = deferred = 0
    deferred_value = Decimal(0)
    for p in records:
        if p.status == "failed":
            continue
        if p.net <= pool:
            pool -= p.net
            funded += 1
        else:
            deferred += 1
            deferred_value += p.net
        pool += top_up
    return {"funded": funded, "deferred": deferred, "deferred_value": deferred_value, "pool": pool}
