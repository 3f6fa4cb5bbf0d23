from collections import Counter
from itertools import groupby


def job(records):
    lengths = Counter()
    longest = (0, None)
    for (merchant, status), run in groupby(records, lambda r: (r.merchant_id, r.status)):
        if status == "held":
            n = sum(1 for _ in run)
            lengths[min(n, 10)] += 1
            if n > longest[0]:
                longest = (n, merchant)
    return {"lengths": dict(sorted(lengths.items())), "longest": longest}
