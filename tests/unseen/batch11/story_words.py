import re
from collections import Counter


def job(records):
    everywhere, in_fraud = Counter(), Counter()
    for c in records:
        words = set(re.findall(r"[a-z]{4,}", c.story.lower())) if c.story else set()
        everywhere.update(words)
        if c.proven_fraud:
            in_fraud.update(words)
    return sorted(((round(in_fraud[w] / n, 4), w) for w, n in everywhere.items()), reverse=True)[
        :10
    ]
