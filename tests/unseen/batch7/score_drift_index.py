import math
from datetime import datetime, timezone


def job(records, split_month=4):
    split = datetime(2024, split_month, 1, tzinfo=timezone.utc)
    before, after = [1] * 10, [1] * 10  # start at one so no bin is empty
    for p in records:
        bins = before if p.paid_at < split else after
        bins[min(9, int(p.model_score * 10))] += 1
    psi = 0.0
    for old, new in zip(before, after):
        old, new = old / sum(before), new / sum(after)
        psi += (new - old) * math.log(new / old)
    return {"psi": round(psi, 6), "before": before, "after": after}
