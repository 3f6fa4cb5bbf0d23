def job(records, target, gain):
    cutoff, alerts, caught = 0.8, 0, 0
    for a in records:
        if a.score is None:
            continue
        alert = a.score > cutoff
        alerts += alert
        caught += alert and a.fraud
        cutoff += gain * (alert - target) * cutoff * (1.05 - cutoff)
    return round(cutoff, 6), alerts, caught
