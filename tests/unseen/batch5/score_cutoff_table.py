def job(records):
    result = []
    for cutoff in [0.3, 0.5, 0.7, 0.9]:
        tp = fp = fn = 0
        for r in records:
            if r.fraud_score == None:
                continue
            is_fraud = r.reason_code == "10.4"
            if r.fraud_score >= cutoff and is_fraud:
                tp += 1
            elif r.fraud_score >= cutoff:
                fp += 1
            elif is_fraud:
                fn += 1
        result.append({"cutoff": cutoff, "precision": tp / (tp + fp), "recall": tp / (tp + fn)})
    return result
