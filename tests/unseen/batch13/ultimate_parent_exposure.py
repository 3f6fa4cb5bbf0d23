"""Open financed exposure rolled up to the ultimate parent company."""

from collections import Counter


def job(records, top=20):
    parent = {}
    exposure = Counter()
    for inv in records:
        parent[inv.supplier_id] = inv.parent_id
        if inv.financed and inv.settled_at is None:
            exposure[inv.supplier_id] += inv.amount_cents

    groups = {}
    for company in parent:
        head, depth = company, 0
        while parent.get(head) is not None:
            head = parent[head]
            depth += 1
        group = groups.setdefault(head, {"head": head, "companies": 0, "layers": 0, "cents": 0})
        group["companies"] += 1
        group["layers"] = max(group["layers"], depth)
        group["cents"] += exposure[company]
    return sorted(groups.values(), key=lambda g: (-g["cents"], g["head"]))[:top]
