from collections import Counter


def job(records):
    score = {}
    for a in records:
        score[a.applicant_id] = a.score
    loans, bad = Counter(), Counter()
    for a in records:
        if not a.approved:
            continue
        if a.guarantor_id not in score:
            kind = "none"
        elif score[a.guarantor_id] < a.score:
            kind = "weaker"
        else:
            kind = "stronger"
        loans[kind] += 1
        bad[kind] += int(a.defaulted)
    return {kind: (n, round(bad[kind] / n, 4)) for kind, n in loans.items()}
