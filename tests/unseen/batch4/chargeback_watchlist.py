from itertools import groupby


def job(records, limit_pct=1.0):
    listed = []
    for merchant, rows in groupby(records, key=lambda r: r.merchant_id):
        rows = list(rows)
        if len(rows) < 10:
            continue
        pct = float(100 * sum(r.chargebacks for r in rows) / sum(r.gross for r in rows))
        if pct > limit_pct:
            listed.append(
                {"merchant": merchant, "category": rows[0].category, "pct": round(pct, 3)}
            )
    listed.sort(key=lambda m: (-m["pct"], m["merchant"]))
    return len(listed), listed[:20]
