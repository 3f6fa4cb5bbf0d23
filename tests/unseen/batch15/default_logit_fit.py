"""A quick logistic model of late payment, by a few steps of batch gradient descent."""
import math

NAMES = ("intercept", "score", "no_score", "basket_to_limit", "throwaway_email")


def features(o):
    return (
        1.0,
        (o.credit_score - 670) / 100 if o.credit_score else 0.0,
        float(o.credit_score is None),
        min(o.amount / o.credit_limit, 2.0),
        float(o.email.endswith("@tmpbox.io")),
    )


def job(records, epochs=4, rate=2.0):
    weights = [-2.0, 0.0, 0.0, 0.0, 0.0]
    losses = []
    for _ in range(epochs):
        gradient = [0.0] * len(weights)
        loss, n = 0.0, 0
        for o in records:
            if o.days_late is None:
                continue
            x, y = features(o), o.days_late > 0
            p = 1 / (1 + math.exp(-sum(w * v for w, v in zip(weights, x))))
            for i, v in enumerate(x):
                gradient[i] += (p - y) * v
            loss -= math.log(p if y else 1 - p)
            n += 1
        weights = [w - rate * g / n for w, g in zip(weights, gradient)]
        losses.append(round(loss / n, 5))
    return {"weights": {k: round(w, 4) for k, w in zip(NAMES, weights)}, "log_loss": losses}
