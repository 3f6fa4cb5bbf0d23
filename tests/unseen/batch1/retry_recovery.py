from collections import Counter
from itertools import pairwise


def job(records, minutes):
    """Of the declines that were retried soon afterwards, how many then went through?"""
    retried, recovered = Counter(), Counter()
    for first, second in pairwise(records):
        if first.approved or first.customer_id != second.customer_id:
            continue
        if (second.ts - first.ts).total_seconds() > minutes * 60:
            continue
        retried[first.decline_code] += 1
        recovered[first.decline_code] += second.approved
    return {code: (n, recovered[code] / n) for code, n in sorted(retried.items())}
