"""Rings of customers tied together by a shared device or delivery address."""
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
        if a != b:
            self.parent[max(a, b)] = min(a, b)


def address_key(text):
    return re.sub(r"\W+", "", text.lower().replace("street", "st"))


def job(records, min_size=3):
    sets = UnionFind()
    first_user = {}
    overdue = Counter()
    for o in records:
        for link in (("device", o.device_id), ("address", address_key(o.ship_to))):
            if link[1]:
                sets.union(o.customer_id, first_user.setdefault(link, o.customer_id))
        if (o.days_late or 0) > 30:
            overdue[o.customer_id] += round(o.amount)
    size, owed = Counter(), Counter()
    for customer in list(sets.parent):
        root = sets.find(customer)
        size[root] += 1
        owed[root] += overdue[customer]
    rings = [(root, n, owed[root]) for root, n in size.items() if n >= min_size]
    return {"rings": len(rings), "worst": sorted(rings, key=lambda r: (-r[2], r[0]))[:25]}
