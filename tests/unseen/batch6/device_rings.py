from collections import defaultdict


class UnionFind:
    def __init__(self):
        self.parent = {}

    def find(self, x):
        self.parent.setdefault(x, x)
        while self.parent[x] != x:
            self.parent[x] = self.parent[self.parent[x]]
            x = self.parent[x]
        return x

    def union(self, a, b):
        a, b = self.find(a), self.find(b)
        self.parent[max(a, b)] = min(a, b)


def job(records, min_size):
    sets = UnionFind()
    first_user = {}
    for t in records:
        if t.device_id is not None:
            sets.union(t.sender_id, first_user.setdefault(t.device_id, t.sender_id))
    members = defaultdict(list)
    for account in list(sets.parent):
        members[sets.find(account)].append(account)
    rings = sorted(
        (sorted(m) for m in members.values() if len(m) >= min_size), key=lambda m: (-len(m), m[0])
    )
    return {"rings": len(rings), "largest": [(len(m), m[:5]) for m in rings[:10]]}
