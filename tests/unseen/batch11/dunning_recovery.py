from collections import Counter, defaultdict
from itertools import groupby
from operator import attrgetter


def job(records):
    result = defaultdict(Counter)
    for _, attempts in groupby(records, attrgetter("customer_id")):
        reason, tries = None, 0
        for ch in attempts:
            if ch.error:
                reason, tries = reason or ch.error, tries + 1
            elif reason:
                result[reason]["first retry" if tries == 1 else "later retry"] += 1
                reason, tries = None, 0
        if reason:
            result[reason]["lost"] += 1
    return {reason: dict(c) for reason, c in result.items()}
