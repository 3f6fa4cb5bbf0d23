def job(records, minutes=30):
    wallet = None
    topup = None
    cases = [0, 0, 0]
    cents = [0, 0, 0]
    for r in records:
        if r.wallet_id != wallet:
            wallet, topup = r.wallet_id, None
        if not r.approved:
            continue
        if r.kind == "topup":
            topup = r
        elif r.kind == "cashout" and topup is not None:
            quick = (r.paid_at - topup.paid_at).total_seconds() <= minutes * 60
            if quick and r.amount_cents * 2 >= topup.amount_cents:
                cases[r.kyc_level] += 1
                cents[r.kyc_level] += r.amount_cents
            topup = None
    return {"cases_by_kyc": cases, "cents_by_kyc": cents}
