import math
from collections import Counter


def first_digit(amount):
    return int(str(amount).lstrip("0.")[0])


def job(records):
    observed = Counter(first_digit(r.amount) for r in records if r.amount >= 10)
    n = sum(observed.values())
    expected = {d: n * math.log10(1 + 1 / d) for d in range(1, 10)}
    chi2 = sum((observed[d] - e) ** 2 / e for d, e in expected.items())
    return {"n": n, "chi2": round(chi2, 2), "digits": sorted(observed.items())}
