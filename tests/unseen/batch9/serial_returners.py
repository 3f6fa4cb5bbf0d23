from itertools import groupby


def job(records, min_orders, share):
    flagged = []
    for buyer, group in groupby(records, key=lambda o: o.buyer_id):
        orders = list(group)
        back = [o for o in orders if o.outcome == "returned"]
        if len(orders) >= min_orders and len(back) / len(orders) >= share:
            flagged.append((round(sum(o.price for o in back), 2), buyer))
    return len(flagged), sorted(flagged, reverse=True)[:15]
