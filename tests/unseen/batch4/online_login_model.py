import math


def features(e):
    return [1.0, float(e.mfa is None), float("Mozilla" not in e.user_agent), e.latency_ms / 1000]


def job(records, rate):
    weights = [0.0] * 4
    for e in records:
        x = features(e)
        p = 1 / (1 + math.exp(-sum(w * v for w, v in zip(weights, x))))
        error = (not e.success) - p
        weights = [w + rate * error * v for w, v in zip(weights, x)]
    return dict(zip(("bias", "no_mfa", "not_browser", "latency"), weights))
