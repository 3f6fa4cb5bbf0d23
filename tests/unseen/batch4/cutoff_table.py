def job(records, cutoffs):
    table = []
    for cutoff in cutoffs:
        tp = fp = fn = 0
        for r in records:
            if r.risk_score is None:
                continue
            if r.risk_score >= cutoff:
                if r.is_fraud:
                    tp += 1
                else:
                    fp += 1
            elif r.is_fraud:
                fn += 1
        table.append(
            {"cutoff": cutoff, "precision": tp / max(tp + fp, 1), "recall": tp / max(tp + fn, 1)}
        )
    return table
