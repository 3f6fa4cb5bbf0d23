from collections import Counter


def job(records, score):
    seeds = {c.policy_id for c in records if c.status == "denied" and (c.fraud_score or 0) >= score}
    phones = {c.phone for c in records if c.phone and c.policy_id in seeds}
    linked = {c.policy_id for c in records if c.phone in phones} - seeds
    exposure = Counter()
    for c in records:
        if c.policy_id in linked and c.provider_id is not None and c.status == "open":
            exposure[c.provider_id] += c.claimed
    return {"seeds": len(seeds), "linked": len(linked), "providers": exposure.most_common(10)}
