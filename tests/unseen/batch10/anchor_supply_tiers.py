from collections import defaultdict


def job(records, tiers):
    suppliers = defaultdict(set)
    for inv in records:
        suppliers[inv.customer_id].add(inv.supplier_id)
    anchor = max(suppliers, key=lambda c: (len(suppliers[c]), -c))
    reached = level = {anchor}
    widths = []
    for _ in range(tiers):
        level = {s for c in level for s in suppliers.get(c, ())} - reached
        reached = reached | level
        widths.append(len(level))
    return anchor, widths
