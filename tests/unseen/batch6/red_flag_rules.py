from collections import Counter

RULES = [
    ("early", lambda c: (c.incident_at - c.policy_start).days < 30),
    ("late_report", lambda c: (c.reported_at - c.incident_at).days > 21),
    ("round_sum", lambda c: c.claimed % 500 == 0),
    (
        "wording",
        lambda c: any(w in c.description.lower() for w in ("whiplash", "no receipt", "no witness")),
    ),
    ("model", lambda c: c.fraud_score is not None and c.fraud_score > 0.7),
]


def job(records, refer_at):
    fired = Counter()
    referrals = []
    for c in records:
        flags = [name for name, test in RULES if test(c)]
        fired.update(flags)
        if len(flags) >= refer_at:
            referrals.append((c.claimed, c.policy_id, c.claim_no, "+".join(flags)))
    return {
        "fired": dict(fired),
        "referred": len(referrals),
        "largest": sorted(referrals, reverse=True)[:10],
    }
