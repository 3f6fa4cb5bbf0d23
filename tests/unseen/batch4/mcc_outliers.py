from math import sqrt


def job(records, sigmas=3):
    moments = {}
    for r in records:
        pence = round(r.amount * 100)
        n, s, ss = moments.get(r.mcc, (0, 0, 0))
        moments[r.mcc] = (n + 1, s + pence, ss + pence * pence)

    ceiling = {}
    for mcc, (n, s, ss) in moments.items():
        ceiling[mcc] = (s + sigmas * sqrt(n * ss - s * s)) / n / 100

    over = dict.fromkeys(sorted(ceiling), 0)
    for r in records:
        if r.amount > ceiling[r.mcc]:
            over[r.mcc] += 1
    return {mcc: (round(ceiling[mcc], 2), n) for mcc, n in over.items()}
