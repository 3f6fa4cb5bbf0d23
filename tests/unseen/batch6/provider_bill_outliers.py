import heapq
import statistics
from collections import defaultdict


def job(records, z):
    bills = defaultdict(list)
    for c in records:
        if c.provider_id is not None:
            bills[c.provider_id, c.line].append(float(c.claimed))
    norms = {
        k: (statistics.fmean(v), statistics.stdev(v)) for k, v in bills.items() if len(v) >= 10
    }
    odd = []
    for c in records:
        mean, sd = norms.get((c.provider_id, c.line), (0, 0))
        if sd and (float(c.claimed) - mean) / sd > z:
            odd.append((round((float(c.claimed) - mean) / sd, 3), c.policy_id, c.claim_no))
    return {"outliers": len(odd), "worst": heapq.nlargest(15, odd)}
