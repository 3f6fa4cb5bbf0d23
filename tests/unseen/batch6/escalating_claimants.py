from collections import Counter
from itertools import groupby
from operator import attrgetter


def longest_rise(amounts):
    best = run = 1
    for i in range(1, len(amounts)):
        run = run + 1 if amounts[i] > amounts[i - 1] else 1
        best = max(best, run)
    return best


def job(records):
    rises = {
        p: longest_rise([c.claimed for c in cs])
        for p, cs in groupby(records, attrgetter("policy_id"))
    }
    return {
        "histogram": sorted(Counter(rises.values()).items()),
        "worst": sorted(rises, key=rises.get, reverse=True)[:10],
    }
