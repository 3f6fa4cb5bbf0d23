def job(records):
    current = 0
    d1_30 = 0
    d31_60 = 0
    d61_90 = 0
    over_90 = 0
    overdue_amt = 0
    for r in records:
        if r.days_late == 0:
            current = current + 1
        elif r.days_late <= 30:
            d1_30 = d1_30 + 1
        elif r.days_late <= 60:
            d31_60 = d31_60 + 1
        elif r.days_late <= 90:
            d61_90 = d61_90 + 1
        else:
            over_90 = over_90 + 1
        if r.days_late > 0:
            overdue_amt = overdue_amt + (r.amount_due - r.amount_paid)

    result = {}
    result["current"] = current
    result["1-30"] = d1_30
    result["31-60"] = d31_60
    result["61-90"] = d61_90
    result["90+"] = over_90
    result["overdue amount"] = overdue_amt
    result["pct late"] = round(100 * (len(records) - current) / len(records), 2)
    return result
