def job(records, hops):
    suspects = set(c.policy_id for c in records if c.proven_fraud)
    counts = [len(suspects)]
    for hop in range(hops):
        plates = set(c.plate for c in records if c.policy_id in suspects)
        more = set()
        for c in records:
            if c.plate in plates or c.other_policy in suspects:
                more.add(c.policy_id)
        suspects = suspects.union(more)
        counts.append(len(suspects))
    return counts
