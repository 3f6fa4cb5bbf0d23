"""Groups of wallets tied together by large transfers."""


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
        if a != b:
            self.parent[max(a, b)] = min(a, b)


def job(records, min_cents, min_size=3):
    sets = UnionFind()
    for t in records:
        if t.to_wallet_id is not None and t.amount_cents >= min_cents:
            sets.union(t.wallet_id, t.to_wallet_id)
    members = {}
    for wallet in sorted(sets.parent):
        members.setdefault(sets.find(wallet), []).append(wallet)
    clusters = [
        {"id": root, "size": len(group), "sample": group[:5]}
        for root, group in members.items()
        if len(group) >= min_size
    ]
    return sorted(clusters, key=lambda c: (-c["size"], c["id"]))
