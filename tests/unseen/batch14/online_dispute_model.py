"""One-pass logistic regression for disputes, scored before each update."""

import math

FEATURES = ("bias", "log_amount", "remote", "three_ds", "foreign", "vendor_score")


def features(r):
    return (
        1.0,
        math.log1p(r.amount) / 5,
        float(r.entry_mode in ("ecom", "stored", "keyed")),
        float(r.three_ds),
        float(r.issuer_country != "GB"),
        0.2 if r.fraud_score is None else r.fraud_score,
    )


def job(records, learning_rate=0.03, l2=0.0001):
    weights = [0.0] * len(FEATURES)
    loss, n = 0.0, 0
    for r in records:
        if not (r.approved and r.kind == "sale"):
            continue
        x = features(r)
        y = r.chargeback_at is not None
        z = max(-30.0, min(30.0, sum(w * v for w, v in zip(weights, x))))
        p = 1 / (1 + math.exp(-z))
        loss -= math.log(p if y else 1 - p)
        n += 1
        weights = [w - learning_rate * ((p - y) * v + l2 * w) for w, v in zip(weights, x)]
    return {
        "weights": {name: round(w, 5) for name, w in zip(FEATURES, weights)},
        "log_loss": round(loss / n, 5),
        "examples": n,
    }
