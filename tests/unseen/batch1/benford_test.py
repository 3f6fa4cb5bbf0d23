import math
from collections import Counter


def first_digit(amount):
    return int(str(abs(amount)).lstrip("0.")[0])


def job(records):
    observed = Counter(first_digit(e.amount) for e in records if e.amount and e.kind != "fee")
    n = sum(observed.values())
    expected = {d: n * math.log10(1 + 1 / d) for d in range(1, 10)}
    chi2 = sum((observed[d] - e) ** 2 / e for d, e in expected.items())
    return {"counts": [observed[d] for d in range(1, 10)], "chi2": chi2, "suspect": chi2 > 15.51}
