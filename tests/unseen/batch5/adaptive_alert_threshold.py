def job(records):
    threshold = 200.0
    alerts = 0
    for r in records:
        if r.amount > threshold:
            alerts += 1
            threshold += 0.05 * (r.amount - threshold)
        else:
            threshold *= 0.9997
    return {"alerts": alerts, "final_threshold": threshold}
