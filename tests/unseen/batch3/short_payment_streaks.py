def job(records):
    # how many instalments in a row do people underpay?
    lengths = {}
    streak = 0
    last_id = -1
    worst = 0
    worst_id = None
    for r in records:
        short = r.amount_paid < r.amount_due
        if r.borrower_id != last_id or not short:
            if streak > 0:
                lengths[streak] = lengths.get(streak, 0) + 1
            streak = 0
        if short:
            streak += 1
            if streak > worst:
                worst = streak
                worst_id = r.borrower_id
        last_id = r.borrower_id
    if streak > 0:
        lengths[streak] = lengths.get(streak, 0) + 1
    return {"lengths": sorted(lengths.items()), "worst": worst, "worst_borrower": worst_id}
