"""One pass of stochastic gradient descent for a missed-instalment logistic model."""

import math

NAMES = ["bias", "score", "apr", "age", "brokered"]


def features(r):
    score = 650 if r.bureau_score is None else r.bureau_score
    return [
        1.0,
        (score - 650) / 100,
        (r.apr - 12) / 10,
        r.instalment_no / 12,
        float(r.broker_id is not None),
    ]


def job(records, rate=0.01):
    weights = [0.0] * len(NAMES)
    loss, n = 0.0, 0
    for r in records:
        x = features(r)
        missed = r.paid_at is None
        p = 1 / (1 + math.exp(-sum(w * v for w, v in zip(weights, x))))
        loss -= math.log(max(p if missed else 1 - p, 1e-12))
        n += 1
        weights = [w + rate * (missed - p) * v for w, v in zip(weights, x)]
    return {
        "weights": {name: round(w, 5) for name, w in zip(NAMES, weights)},
        "log_loss": round(loss / max(n, 1), 5),
    }
