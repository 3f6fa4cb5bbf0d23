from collections import Counter
from itertools import groupby


def job(records, min_invoices=10, min_hhi=0.5):
    """Suppliers that lean on very few buyers (Herfindahl index of their sales)."""
    dependent = []
    for supplier, group in groupby(records, key=lambda inv: inv.supplier_id):
        known = [inv for inv in group if inv.buyer_id is not None]
        if len(known) < min_invoices:
            continue
        sales = Counter()
        for inv in known:
            sales[inv.buyer_id] += inv.amount_cents
        hhi = sum(cents**2 for cents in sales.values()) / sales.total() ** 2
        if hhi >= min_hhi:
            ((main_buyer, _),) = sales.most_common(1)
            dependent.append((supplier, main_buyer, round(hhi, 3)))
    return sorted(dependent, key=lambda d: d[2], reverse=True)
