from collections import defaultdict


def job(records, min_size):
    parent = {}

    def find(a):
        while parent.setdefault(a, a) != a:
            parent[a] = parent[parent[a]]
            a = parent[a]
        return a

    owner = {}
    for r in records:
        if r.device_id is not None:
            a, b = find(r.account_id), find(owner.setdefault(r.device_id, r.account_id))
            parent[max(a, b)] = min(a, b)

    rings = defaultdict(list)
    for account in sorted(parent):
        rings[find(account)].append(account)
    return sorted((m for m in rings.values() if len(m) >= min_size), key=len, reverse=True)
