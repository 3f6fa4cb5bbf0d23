def job(records, currency):
    totals = {}
    for r in records:
        if r.currency == currency and r.status == "paid":
            if r.merchant_id in totals.keys():
                totals[r.merchant_id] += float(r.gross)
            else:
                totals[r.merchant_id] = float(r.gross)
    values = sorted(totals.values())
    n = len(values)
    if n == 0:
        return None
    weighted = 0
    for i in range(n):
        weighted += (i + 1) * values[i]
    gini = 2 * weighted / (n * sum(values)) - (n + 1) / n
    return {
        "merchants": n,
        "gini": round(gini, 4),
        "top5": round(sum(values[-5:]) / sum(values), 4),
    }
