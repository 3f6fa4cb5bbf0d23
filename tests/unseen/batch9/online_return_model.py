import math


def job(records, step):
    weights = [0.0] * 4
    for o in records:
        x = [1.0, o.price / 200, o.quantity / 5, float(o.coupon is not None)]
        guess = 1 / (1 + math.exp(-sum(w * v for w, v in zip(weights, x))))
        error = (o.outcome == "returned") - guess
        weights = [w + step * error * v for w, v in zip(weights, x)]
    return [round(w, 5) for w in weights]
