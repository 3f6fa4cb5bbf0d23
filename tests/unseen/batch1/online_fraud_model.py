import math


def features(p):
    return [1.0, math.log1p(float(p.amount)) / 5, p.risk_score or 0.0, float(p.channel == "ecom")]


def job(records, rate):
    weights = [0.0] * 4
    loss = 0.0
    for p in records:
        x = features(p)
        guess = 1 / (1 + math.exp(-sum(w * v for w, v in zip(weights, x))))
        loss -= math.log(guess if p.charged_back else 1 - guess)
        error = guess - p.charged_back
        weights = [w - rate * error * v for w, v in zip(weights, x)]
    return {"weights": weights, "log_loss": loss / len(records)}
