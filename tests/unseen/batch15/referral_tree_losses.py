"""Trace each customer to the top of their referral chain and rank the trees by bad debt."""
from collections import Counter, defaultdict


def job(records, min_members=3):
    parent = {}
    bad_debt = Counter()
    for o in records:
        parent[o.customer_id] = o.referred_by
        if o.approved and o.days_late >= 60:
            bad_debt[o.customer_id] += round(o.amount - (o.refund or 0))

    def climb(customer):
        path = {customer}
        while (up := parent.get(customer)) is not None and up not in path:
            path.add(up)
            customer = up
        return customer, len(path) - 1

    trees = defaultdict(lambda: [0, 0, 0])
    for customer in parent:
        root, depth = climb(customer)
        tree = trees[root]
        tree[0] += 1
        tree[1] = max(tree[1], depth)
        tree[2] += bad_debt[customer]
    rows = [
        dict(root=root, members=n, depth=depth, bad_debt=debt)
        for root, (n, depth, debt) in trees.items()
        if n >= min_members
    ]
    return sorted(rows, key=lambda t: (-t["bad_debt"], t["root"]))[:20]
