from itertools import groupby


def longest_loss(cases):
    decided = (c.status for c in cases if c.status != "open")
    return max(
        (sum(1 for _ in run) for won, run in groupby(decided, lambda s: s == "won") if not won),
        default=0,
    )


def job(records):
    streaks = [(m, longest_loss(cases)) for m, cases in groupby(records, lambda c: c.merchant_id)]
    streaks.sort(key=lambda pair: (-pair[1], pair[0]))
    return streaks[:20]
