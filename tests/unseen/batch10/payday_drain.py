def job(records, days):
    paydays = drained = 0
    pay = None
    for p in records:
        if pay and (pay["account"] != p.account_id or (p.booked_at - pay["at"]).days >= days):
            pay = None
        if p.kind == "salary":
            paydays += 1
            pay = {"account": p.account_id, "at": p.booked_at, "left": p.pence}
        elif pay and p.pence < 0:
            pay["left"] += p.pence
            if pay["left"] <= 0:
                drained += 1
                pay = None
    return paydays, drained
