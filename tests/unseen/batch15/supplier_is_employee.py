# supplier invoices paid into an account that also gets somebody's wages


def job(records):
    wages = {}
    for r in records:
        if r.kind == "payroll":
            if r.party_iban not in wages:
                wages[r.party_iban] = set()
            wages[r.party_iban].add(r.account_id)

    own_staff = 0
    other_staff = 0
    by_user = {}
    for r in records:
        if r.kind == "supplier" and r.party_iban in wages:
            if r.account_id in wages[r.party_iban]:
                own_staff = own_staff + 1
                by_user[r.initiator] = by_user.get(r.initiator, 0) + r.amount
            else:
                other_staff = other_staff + 1

    users = sorted(by_user, key=by_user.get, reverse=True)[:20]
    return own_staff, other_staff, [(u, round(by_user[u], 2)) for u in users]
