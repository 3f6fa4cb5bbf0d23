from collections import Counter


RULES = [
    (3, lambda c: (c.loss_at - c.policy_start).days < 30),
    (2, lambda c: (c.reported_at - c.loss_at).days > 14),
    (2, lambda c: "whiplash" in (c.story or "").lower()),
    (1, lambda c: c.loss_at.hour < 5),
    (1, lambda c: c.claimed > 10000),
]


def job(records):
    claims, frauds = Counter(), Counter()
    for c in records:
        points = sum(weight for weight, rule in RULES if rule(c))
        claims[points] += 1
        frauds[points] += c.proven_fraud
    return [(p, claims[p], frauds[p]) for p in sorted(claims)]
