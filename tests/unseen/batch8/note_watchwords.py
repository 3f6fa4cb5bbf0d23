import re
from collections import Counter, defaultdict


def job(records, pattern):
    watch = re.compile(pattern, re.IGNORECASE)
    found = defaultdict(Counter)
    for t in records:
        if t.note and (m := watch.search(t.note)):
            found[m.group().lower()][t.country] += 1
    return {word: dict(c) for word, c in found.items()}
