from collections import defaultdict


def job(records):
    cost = defaultdict(float)
    for o in records:
        try:
            percent = int(o.coupon[-2:])
        except (TypeError, ValueError):
            continue
        cost[o.coupon.upper()] += o.price * o.quantity * percent / 100
    return {code: round(value) for code, value in cost.items()}
