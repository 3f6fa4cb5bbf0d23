# balance_after should move by exactly the amount of each booked transfer
def job(records):
    breaks = []
    last_account = None
    last_balance = None
    checked = 0
    for row in records:
        if row.account_id == last_account:
            expected = last_balance
            if row.status == "booked":
                if row.direction == "in":
                    expected = expected + row.amount
                else:
                    expected = expected - row.amount
            checked = checked + 1
            if expected != row.balance_after:
                breaks.append([row.account_id, row.transfer_id, row.balance_after - expected])
        last_account = row.account_id
        last_balance = row.balance_after
    return {"checked": checked, "breaks": breaks}
