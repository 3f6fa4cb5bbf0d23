import math
from collections import Counter


def job(records):
    seen = Counter(int(str(r.amount).lstrip("0.")[0]) for r in records if r.amount >= 10)
    total = sum(seen.values())
    expected = {d: total * math.log10(1 + 1 / d) for d in range(1, 10)}
    chi2 = sum((seen[d] - e) ** 2 / e for d, e in expected.items())
    return {"digits": sorted(seen.items()), "chi2": round(chi2, 2), "conforms": chi2 < 15.51}
