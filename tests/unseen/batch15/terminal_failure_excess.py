"""Terminals that fail more often than others of their type in the region (binomial z)."""
from collections import Counter
from itertools import groupby
from math import sqrt


def job(records, min_txns=25, top=20):
    seen = Counter((t.region, t.is_atm) for t in records)
    failed = Counter((t.region, t.is_atm) for t in records if t.result != "ok")

    worst = []
    for terminal, group in groupby(records, lambda t: t.terminal_id):
        txns = list(group)
        if len(txns) < min_txns:
            continue
        peer = txns[0].region, txns[0].is_atm
        p = failed[peer] / seen[peer]
        errors = Counter(t.result for t in txns if t.result != "ok")
        if not errors or p == 1:
            continue
        n = len(txns)
        z = (errors.total() - n * p) / sqrt(n * p * (1 - p))
        worst.append((round(z, 2), terminal, errors.most_common(1)[0][0]))
        worst = sorted(worst, reverse=True)[:top]
    return worst
