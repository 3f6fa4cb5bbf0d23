from collections import Counter, defaultdict


def job(records, rounds):
    ties = defaultdict(Counter)
    for p in records:
        if p.other_account is not None:
            ties[p.account_id][p.other_account] += 1
            ties[p.other_account][p.account_id] += 1
    label = {a: a for a in ties}

    def vote(account):
        votes = Counter({label[account]: 1})
        for other, weight in ties[account].items():
            votes[label[other]] += weight
        return min(votes, key=lambda c: (-votes[c], c))

    for _ in range(rounds):
        label = {a: vote(a) for a in ties}
    sizes = sorted(Counter(label.values()).values(), reverse=True)
    return len(sizes), sizes[:15]
