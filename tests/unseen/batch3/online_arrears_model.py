"""Quick challenger: one pass of logistic regression by gradient descent."""
import math


def features(r):
    return [1.0, (r.score - 650) / 100, r.apr * 5, 1.0 if r.autopay else 0.0]


def job(records, learning_rate=0.01):
    weights = [0.0] * 4
    for r in records:
        if r.score is None:
            continue
        x = features(r)
        p = 1 / (1 + math.exp(-sum(w * v for w, v in zip(weights, x))))
        error = (r.days_late > 0) - p
        weights = [w + learning_rate * error * v for w, v in zip(weights, x)]
    return dict(zip(["intercept", "score", "apr", "autopay"], weights))
