def job(records, deductible):
    used = {}
    saving = {}
    for c in records:
        if c.paid is not None:
            key = (c.policy_id, c.loss_at.year)
            borne = min(c.paid, deductible - used.get(key, 0))
            used[key] = used.get(key, 0) + borne
            saving[c.region] = saving.get(c.region, 0) + borne
    return saving
