from collections import defaultdict


def job(records, min_orders):
    sellers = defaultdict(lambda: {"orders": 0, "bad": 0, "buyers": set()})
    for o in records:
        s = sellers[o.seller_id]
        s["orders"] += 1
        s["bad"] += o.outcome in ("lost", "disputed")
        s["buyers"].add(o.buyer_id)
    rows = [
        (s["bad"] / s["orders"], key, len(s["buyers"]))
        for key, s in sellers.items()
        if s["orders"] >= min_orders
    ]
    return sorted(rows, reverse=True)[:15]
