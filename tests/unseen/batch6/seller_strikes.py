def job(records, strikes):
    bad_run = {}
    suspended = {}
    blocked_orders = 0
    blocked_value = 0
    for o in records:
        s = o.seller_id
        if s in suspended:
            blocked_orders += 1
            blocked_value += o.price * o.quantity
            continue
        if o.status in ("refunded", "disputed"):
            bad_run[s] = bad_run.get(s, 0) + 1
            if bad_run[s] >= strikes:
                suspended[s] = o.order_id
        elif o.status == "delivered":
            bad_run[s] = 0
    return {
        "suspended": len(suspended),
        "first": list(suspended.items())[:10],
        "blocked_orders": blocked_orders,
        "blocked_value": blocked_value,
    }
