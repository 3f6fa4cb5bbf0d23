"""Rings of cards tied together by a phone or by a funding instrument."""

from collections import Counter, defaultdict


class DisjointSet:
    def __init__(self):
        self.parent = {}

    def find(self, x):
        parent = self.parent
        parent.setdefault(x, x)
        while parent[x] != x:
            parent[x] = parent[parent[x]]
            x = parent[x]
        return x

    def union(self, a, b):
        low, high = sorted((self.find(a), self.find(b)))
        self.parent[high] = low


def job(records, min_cards=3, top=20):
    sets = DisjointSet()
    first_user = {}
    cash_out = Counter()
    for r in records:
        if r.event == "atm" and not r.declined:
            cash_out[r.card_id] += r.amount_pence
        for link in (("device", r.device_id), ("source", r.funding_source)):
            if link[1] is not None:
                sets.union(r.card_id, first_user.setdefault(link, r.card_id))

    members = defaultdict(list)
    for card in list(sets.parent):
        members[sets.find(card)].append(card)
    rings = [
        {"ring": root, "cards": len(cards), "atm_pence": sum(cash_out[c] for c in cards)}
        for root, cards in members.items()
        if len(cards) >= min_cards
    ]
    rings.sort(key=lambda ring: (-ring["atm_pence"], ring["ring"]))
    return {"rings": len(rings), "largest": rings[:top]}
