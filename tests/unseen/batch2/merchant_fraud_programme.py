def job(records, bps, min_sales):
    stats = {}
    for r in records:
        if r.approved:
            s = stats.setdefault(r.merchant_id, {"n": 0, "sales": 0, "fraud": 0})
            s["n"] += 1
            s["sales"] += r.amount_cents
            if r.is_fraud:
                s["fraud"] += r.amount_cents
    breaches = []
    for merchant, s in stats.items():
        ratio = 10000 * s["fraud"] / s["sales"]
        if s["n"] >= min_sales and ratio > bps:
            breaches.append({"merchant": merchant, "bps": round(ratio), **s})
    breaches.sort(key=lambda b: b["bps"], reverse=True)
    return breaches[:30]
