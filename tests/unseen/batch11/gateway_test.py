import math
from collections import Counter


def job(records):
    n = Counter(ch.gateway for ch in records)
    ok = Counter(ch.gateway for ch in records if not ch.error)
    pooled = ok.total() / n.total()
    error = math.sqrt(pooled * (1 - pooled) * (1 / n["primary"] + 1 / n["backup"]))
    gap = ok["primary"] / n["primary"] - ok["backup"] / n["backup"]
    return {"gap": round(gap, 5), "z": round(gap / error, 3), "attempts": dict(n)}
