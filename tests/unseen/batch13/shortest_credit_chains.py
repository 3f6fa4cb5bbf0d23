"""Fewest days of trade credit between the watched suppliers and each firm downstream."""

from heapq import heappop, heappush


class CreditNetwork:
    def __init__(self):
        self.terms = {}

    def add(self, supplier, buyer, days):
        known = self.terms.setdefault(supplier, {})
        known[buyer] = min(days, known.get(buyer, days))

    def distances(self, origins, horizon):
        best = {firm: 0 for firm in origins}
        heap = [(0, firm) for firm in sorted(origins)]
        while heap:
            days, firm = heappop(heap)
            if days > best[firm]:
                continue
            for buyer, terms in self.terms.get(firm, {}).items():
                if days + terms < best.get(buyer, horizon + 1):
                    best[buyer] = days + terms
                    heappush(heap, (days + terms, buyer))
        return best


def job(records, origins, horizon_days=120):
    network = CreditNetwork()
    for inv in records:
        if inv.buyer_id is not None:
            network.add(inv.supplier_id, inv.buyer_id, inv.terms_days)
    return dict(sorted(network.distances(origins, horizon_days).items()))
