def job(records, levels=3):
    known = set()
    for r in records:
        if r.kind == "cashout" and r.approved and r.kyc_level == 0 and r.amount_cents > 10000:
            known.add(r.wallet_id)
    result = [("cashed out", len(known), 0)]
    targets = set(known)
    for level in range(levels):
        funders = set()
        cents = 0
        for r in records:
            if r.approved and r.peer_id in targets and r.wallet_id not in known:
                funders.add(r.wallet_id)
                cents += r.amount_cents
        result.append(("level %d" % (level + 1), len(funders), cents))
        known.update(funders)
        targets = funders
    return result
