import math


def job(records, rate=0.01):
    weights = [0.0, 0.0, 0.0, 0.0]
    for r in records:
        x = [1.0, float(r.attempt > 1), math.log1p(float(r.amount)) / 5, float(r.auto_renew)]
        p = 1 / (1 + math.exp(-sum(w * v for w, v in zip(weights, x))))
        error = (r.status == "failed") - p
        weights = [w + rate * error * v for w, v in zip(weights, x)]
    return dict(zip(["bias", "retry", "size", "auto_renew"], weights))
