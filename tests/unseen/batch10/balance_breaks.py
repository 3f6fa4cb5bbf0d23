"""Statement lines whose balance does not follow from the line above."""
from collections import Counter
from itertools import pairwise


def job(records):
    breaks, drift = Counter(), 0
    for above, line in pairwise(records):
        if above.account_id != line.account_id:
            continue
        if gap := line.balance - above.balance - line.pence:
            breaks[line.branch] += 1
            drift += abs(gap)
    return {"drift": drift, "by_branch": dict(sorted(breaks.items()))}
