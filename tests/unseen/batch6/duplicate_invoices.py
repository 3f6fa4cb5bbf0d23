def job(records):
    first = {}
    duplicates = 0
    value = 0
    sample = []
    for c in records:
        if c.provider_id is None:
            continue
        key = (c.provider_id, c.claimed, c.incident_at.year, c.incident_at.month)
        if key not in first:
            first[key] = c.policy_id
        elif first[key] != c.policy_id:
            duplicates += 1
            value += c.claimed
            if len(sample) < 12:
                sample.append((first[key], c.policy_id, str(c.claimed)))
    return {"duplicates": duplicates, "value": value, "sample": sample}
