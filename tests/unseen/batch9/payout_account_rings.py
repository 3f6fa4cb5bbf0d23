from collections import defaultdict
from decimal import Decimal


class DisjointSets:
    def __init__(self):
        self.up = {}

    def root(self, item):
        top = item
        while self.up.setdefault(top, top) != top:
            top = self.up[top]
        while item != top:
            self.up[item], item = top, self.up[item]
        return top

    def join(self, a, b):
        self.up[self.root(a)] = self.root(b)


def job(records):
    sets, gross = DisjointSets(), defaultdict(Decimal)
    for p in records:
        sets.join(p.seller_id, p.bank_account)
        gross[p.seller_id] += p.gross
    rings = defaultdict(list)
    for seller in gross:
        rings[sets.root(seller)].append(seller)
    summary = [(len(m), min(m), sum(gross[s] for s in m)) for m in rings.values() if len(m) > 1]
    return len(summary), sorted(summary, reverse=True)[:10]
