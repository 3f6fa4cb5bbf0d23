from collections import Counter


def job(records, rise):
    declined_with = {}
    outcome = Counter()
    for a in records:
        if a.income is None:
            continue
        before = declined_with.get(a.applicant_id)
        if before and a.income > before * rise:
            outcome["approved" if a.approved else "declined again"] += 1
        if not a.approved:
            declined_with[a.applicant_id] = a.income
    return dict(outcome)
