def job(records, target):
    threshold = 0.8
    alerts = caught = 0
    for r in records:
        if r.risk_score is None:
            continue
        fired = r.risk_score > threshold
        alerts += fired
        caught += fired and r.is_fraud
        threshold += 0.01 * (fired - target) * threshold * (1.05 - threshold)
    return {"threshold": threshold, "alerts": alerts, "caught": caught}
