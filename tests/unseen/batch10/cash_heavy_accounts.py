def job(records, share, floor):
    cash = {}
    credits = {}
    for p in records:
        if p.pence > 0:
            credits[p.account_id] = credits.get(p.account_id, 0) + p.pence
            if p.kind == "cash_in":
                cash[p.account_id] = cash.get(p.account_id, 0) + p.pence
    names = []
    for account in cash.keys():
        if cash[account] > floor and cash[account] / credits[account] > share:
            names.append([account, cash[account]])
    names.sort(key=lambda x: x[1], reverse=True)
    return len(names), names[0:15]
