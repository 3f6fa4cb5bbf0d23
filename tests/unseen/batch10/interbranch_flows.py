from collections import Counter


def job(records):
    home = {p.account_id: p.branch for p in records}
    flows = Counter()
    for p in records:
        target = home.get(p.other_account)
        if target and target != p.branch:
            flows[p.branch, target] -= p.pence
    return flows.most_common(15)
