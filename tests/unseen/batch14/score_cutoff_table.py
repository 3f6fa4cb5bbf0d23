# Where should we put the decline threshold? Fraud reason codes only (10.x).


def job(records, bins, margin, dispute_fee):
    good = [0] * bins
    bad = [0] * bins
    good_value = [0.0] * bins
    bad_value = [0.0] * bins
    unscored = 0
    for r in records:
        if r.approved and r.kind == "sale":
            try:
                b = min(int(r.fraud_score * bins), bins - 1)
            except TypeError:
                unscored += 1
                continue
            if (r.chargeback_reason or "").startswith("10."):
                bad[b] += 1
                bad_value[b] += r.amount + dispute_fee
            else:
                good[b] += 1
                good_value[b] += r.amount

    table = []
    for b in range(bins):
        caught, insulted = sum(bad[b:]), sum(good[b:])
        if caught + insulted == 0:
            break
        table.append(
            {
                "cutoff": b / bins,
                "recall": round(caught / max(sum(bad), 1), 4),
                "precision": round(caught / (caught + insulted), 4),
                "benefit": round(sum(bad_value[b:]) - margin * sum(good_value[b:]), 2),
            }
        )
    best = max(table, key=lambda row: row["benefit"])
    return {"best_cutoff": best["cutoff"], "unscored": unscored, "table": table}
