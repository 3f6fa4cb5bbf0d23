def confusion(records, cutoff):
    tp = fp = fn = tn = 0
    for a in records:
        alert = (a.score or 0) >= cutoff
        if alert and a.fraud:
            tp += 1
        elif alert:
            fp += 1
        elif a.fraud:
            fn += 1
        else:
            tn += 1
    return {"precision": tp / max(1, tp + fp), "recall": tp / max(1, tp + fn), "passed": tn}


def job(records, cutoffs):
    return [(c, confusion(records, c)) for c in cutoffs]
