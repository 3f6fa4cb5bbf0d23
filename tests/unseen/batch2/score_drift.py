"""Population stability index of the fraud score either side of a model release."""
from datetime import date
from math import log


def distribution(scores, bins=10):
    counts = [1] * bins  # smoothing, so the log is always defined
    for s in scores:
        counts[min(int(s * bins), bins - 1)] += 1
    total = sum(counts)
    return [c / total for c in counts]


def job(records, split):
    release = date.fromisoformat(split)
    before = distribution(r.fraud_score for r in records if r.at.date() < release)
    after = distribution(r.fraud_score for r in records if r.at.date() >= release)
    psi = sum((a - b) * log(a / b) for a, b in zip(after, before))
    return {"psi": psi, "verdict": "stable" if psi < 0.1 else "investigate"}
