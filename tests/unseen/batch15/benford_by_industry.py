# First digit test, as asked for by internal audit
import math


def job(records, kinds):
    digits = {}
    for r in records:
        if r.kind in kinds and r.amount >= 1:
            if r.industry not in digits:
                digits[r.industry] = [0] * 10
            d = int(str(r.amount)[0])
            digits[r.industry][d] += 1

    out = []
    for industry in sorted(digits):
        n = sum(digits[industry])
        gaps = [digits[industry][d] / n - math.log10(1 + 1 / d) for d in range(1, 10)]
        mad = sum(abs(g) for g in gaps) / 9
        out.append(
            {
                "industry": industry,
                "n": n,
                "mad": round(mad, 4),
                "most_excess_digit": gaps.index(max(gaps)) + 1,
            }
        )
    return out
