import statistics
from collections import Counter, defaultdict


def job(records, times):
    amounts = defaultdict(list)
    for a in records:
        amounts[a.merchant_id].append(float(a.amount))
    typical = {m: statistics.median(v) for m, v in amounts.items()}
    odd = Counter()
    for a in records:
        if float(a.amount) > times * typical[a.merchant_id]:
            odd[a.entry] += 1
    return dict(odd)
