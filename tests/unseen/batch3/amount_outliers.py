import math
from collections import defaultdict


def job(records, sigmas=3.0):
    n = defaultdict(int)
    total = defaultdict(float)
    for w in records:
        n[w.segment] += 1
        total[w.segment] += math.log(w.amount)
    mean = {s: total[s] / n[s] for s in n}

    squares = defaultdict(float)
    for w in records:
        squares[w.segment] += (math.log(w.amount) - mean[w.segment]) ** 2
    limit = {s: math.exp(mean[s] + sigmas * math.sqrt(squares[s] / n[s])) for s in n}

    above = dict.fromkeys(n, 0)
    for w in records:
        if w.amount > limit[w.segment]:
            above[w.segment] += 1
    return {s: {"limit": round(limit[s], 2), "outliers": above[s]} for s in sorted(n)}
