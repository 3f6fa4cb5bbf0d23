import math
from collections import Counter


def job(records):
    digits = Counter(str(r.gross).lstrip("0.")[0] for r in records if r.gross > 0)
    n = sum(digits.values())
    expected = {str(d): n * math.log10(1 + 1 / d) for d in range(1, 10)}
    chi2 = sum((digits[d] - e) ** 2 / e for d, e in expected.items())
    return {"observed": sorted(digits.items()), "chi2": round(chi2, 3)}
