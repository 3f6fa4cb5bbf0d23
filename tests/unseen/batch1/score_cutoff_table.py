def confusion(records, cutoff):
    tp = fp = fn = tn = 0
    for r in records:
        if r.risk_score is None or not r.approved:
            continue
        if r.risk_score >= cutoff:
            if r.charged_back:
                tp += 1
            else:
                fp += 1
        elif r.charged_back:
            fn += 1
        else:
            tn += 1
    return tp, fp, fn, tn


def job(records, cutoffs):
    table = {}
    for c in cutoffs:
        tp, fp, fn, tn = confusion(records, c)
        table[c] = {
            "precision": tp / max(tp + fp, 1),
            "recall": tp / max(tp + fn, 1),
            "false_alarm_rate": fp / max(fp + tn, 1),
        }
    return table
