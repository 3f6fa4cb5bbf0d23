"""First-digit (Benford) test on settled transfer amounts."""

import math
from collections import Counter


def job(records):
    seen = Counter(
        (t.channel, int(str(t.amount_cents)[0])) for t in records if t.status == "settled"
    )
    result = {}
    for channel in sorted({channel for channel, _ in seen}):
        observed = [seen[channel, digit] for digit in range(1, 10)]
        n = sum(observed)
        expected = [n * math.log10(1 + 1 / digit) for digit in range(1, 10)]
        chi2 = sum((o - e) ** 2 / e for o, e in zip(observed, expected))
        result[channel] = {"digits": observed, "chi2": round(chi2, 2), "suspect": chi2 > 15.51}
    return result
