import math


def job(records, split_month):
    before = [0] * 10
    after = [0] * 10
    missing = 0
    for r in records:
        try:
            b = min(int(r.risk_score * 10), 9)
        except TypeError:
            missing += 1
            continue
        if (r.ts.year, r.ts.month) < (2024, split_month):
            before[b] += 1
        else:
            after[b] += 1
    psi = 0
    for i in range(10):
        e = (before[i] + 0.5) / (sum(before) + 5)
        a = (after[i] + 0.5) / (sum(after) + 5)
        psi += (a - e) * math.log(a / e)
    return {"psi": round(psi, 6), "before": before, "after": after, "missing": missing}
