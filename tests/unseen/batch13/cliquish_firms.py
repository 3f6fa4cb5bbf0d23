from collections import defaultdict


def job(records, min_partners=4, min_coefficient=0.5):
    """Firms whose trading partners mostly trade with each other too (local clustering)."""
    partners = defaultdict(set)
    for inv in records:
        if inv.buyer_id not in (None, inv.supplier_id):
            partners[inv.supplier_id].add(inv.buyer_id)
            partners[inv.buyer_id].add(inv.supplier_id)

    result = []
    for firm, mine in partners.items():
        n = len(mine)
        if n < max(2, min_partners):
            continue
        links = sum(len(mine & partners[other]) for other in mine) // 2
        coefficient = links / (n * (n - 1) / 2)
        if coefficient >= min_coefficient:
            result.append((firm, n, links, round(coefficient, 3)))
    return sorted(result)
