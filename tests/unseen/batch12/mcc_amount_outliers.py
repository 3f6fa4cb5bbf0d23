"""Tickets far above the norm for their merchant category."""

from collections import defaultdict
from math import sqrt


def job(records, sigmas=4.0):
    moments = defaultdict(lambda: [0, 0, 0])
    for r in records:
        pence = round(r.amount * 100)
        m = moments[r.mcc]
        m[0] += 1
        m[1] += pence
        m[2] += pence * pence

    ceiling = {}
    for mcc, (n, total, squares) in moments.items():
        sd = sqrt(n * squares - total * total) / n
        ceiling[mcc] = (total / n + sigmas * sd) / 100

    outliers = [
        (r.card_id, r.auth_no, r.mcc, r.amount) for r in records if r.amount > ceiling[r.mcc]
    ]
    return {"ceilings": {mcc: round(c, 2) for mcc, c in ceiling.items()}, "outliers": outliers}
