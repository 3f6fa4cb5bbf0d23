from collections import Counter


def job(records, horizon):
    paid = Counter()
    for ch in records:
        paid[ch.customer_id] += ch.error is None
    lifetimes = Counter(paid.values())
    alive, curve = len(paid), []
    for month in range(horizon):
        alive -= lifetimes[month]
        curve.append(round(alive / len(paid), 4))
    return curve
