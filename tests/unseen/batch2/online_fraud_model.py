import math


def features(a):
    return [1.0, a.fraud_score, math.log1p(a.amount_cents) / 10, float(a.entry_mode == "ecom")]


def job(records, step):
    # one pass of logistic regression as a challenger to the vendor score
    weights = [0.0] * 4
    loss = 0.0
    for a in records:
        x = features(a)
        p = 1 / (1 + math.exp(-sum(w * v for w, v in zip(weights, x))))
        loss -= math.log(p if a.is_fraud else 1 - p)
        weights = [w + step * (a.is_fraud - p) * v for w, v in zip(weights, x)]
    return {"weights": weights, "log_loss": loss / len(records)}
