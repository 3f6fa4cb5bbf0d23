def job(records):
    pairs = []
    for r in records:
        if r.score is not None:
            pairs.append((r.pd, r.days_late > 30))
    pairs.sort()

    goods_seen = 0
    bads = 0
    concordant = 0
    for pd, is_bad in pairs:
        if is_bad:
            bads += 1
            concordant += goods_seen
        else:
            goods_seen += 1
    if not bads or not goods_seen:
        return None
    auc = concordant / (bads * goods_seen)
    return {"auc": round(auc, 4), "gini": round(2 * auc - 1, 4), "bads": bads}
