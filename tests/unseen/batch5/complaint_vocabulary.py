import re
from collections import Counter

STOP = frozenset("i the and but for was not this did will my on in me as".split())


def words(text):
    return [w for w in re.findall(r"[a-z]+", (text or "").lower()) if w not in STOP]


def job(records, top=15):
    counts = Counter()
    for r in records:
        if r.status == "lost":
            counts.update(words(r.narrative))
    return counts.most_common(top)
