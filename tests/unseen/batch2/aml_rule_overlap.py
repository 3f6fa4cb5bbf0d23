from collections import Counter
from itertools import combinations


def build_rules(score):
    return [
        ("high_score", lambda t: (t.risk_score or 0) >= score),
        ("round_amount", lambda t: t.amount % 500 == 0),
        ("offshore", lambda t: t.country in ("PA", "CY")),
        ("no_reference", lambda t: not t.reference and t.amount > 1000),
    ]


def job(records, score):
    rules = build_rules(score)
    fired, alone, together = Counter(), Counter(), Counter()
    for t in records:
        hits = [name for name, test in rules if test(t)]
        fired.update(hits)
        if len(hits) == 1:
            alone[hits[0]] += 1
        for pair in combinations(hits, 2):
            together[pair] += 1
    return {"fired": dict(fired), "alone": dict(alone), "together": together.most_common()}
