import re
from collections import Counter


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


def tidy(address):
    return " ".join(re.sub(r"\brd\b\.?", "road", address.lower()).split())


def job(records):
    groups = UnionFind()
    first_user = {}
    for inv in records:
        for detail in (tidy(inv.address), inv.bank_account):
            groups.union(inv.supplier_id, first_user.setdefault(detail, inv.supplier_id))
    sizes = Counter(groups.find(s) for s in list(groups.parent))
    return {"clusters": sum(n > 1 for n in sizes.values()), "largest": sizes.most_common(10)}
