from collections import Counter


def job(records):
    backer, debt = {}, Counter()
    for a in records:
        if a.approved and a.guarantor_id not in (None, a.applicant_id):
            backer[a.applicant_id] = a.guarantor_id
            debt[a.applicant_id] += a.requested
    ultimate, longest = Counter(), 0
    for borrower, amount in debt.items():
        path = [borrower]
        while path[-1] in backer and backer[path[-1]] not in path:
            path.append(backer[path[-1]])
        ultimate[path[-1]] += amount
        longest = max(longest, len(path) - 1)
    return longest, sorted(ultimate.items(), key=lambda x: (-x[1], x[0]))[:10]
