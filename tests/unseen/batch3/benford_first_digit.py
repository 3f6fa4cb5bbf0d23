from collections import Counter
from math import log10


def job(records):
    digits = Counter(int(str(w.amount)[0]) for w in records if w.amount >= 10)
    n = digits.total()
    expected = {d: n * log10(1 + 1 / d) for d in range(1, 10)}
    chi2 = sum((digits[d] - e) ** 2 / e for d, e in expected.items())
    excess = max(expected, key=lambda d: digits[d] / expected[d])
    return {"counts": sorted(digits.items()), "chi2": round(chi2, 2), "most_excess": excess}
