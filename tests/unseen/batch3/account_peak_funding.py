def job(records):
    # lowest point of cumulative net flow = what we had to front for the account
    accounts = {}
    for r in records:
        if r.account_id not in accounts:
            accounts[r.account_id] = {"net": 0, "low": 0, "low_at": None}
        a = accounts[r.account_id]
        pence = int(round(r.amount * 100))
        if r.direction == "in":
            a["net"] += pence
        else:
            a["net"] -= pence + int(r.fee * 100)
        if a["net"] < a["low"]:
            a["low"] = a["net"]
            a["low_at"] = r.sent_at
    return accounts
