from itertools import groupby
from operator import itemgetter


def job(records):
    scored = sorted((a.score, a.fraud) for a in records if a.score is not None)
    good_below = bad_total = wins = 0
    for _, tied in groupby(scored, key=itemgetter(0)):
        flags = [fraud for _, fraud in tied]
        bad = sum(flags)
        good = len(flags) - bad
        wins += bad * (2 * good_below + good)
        good_below += good
        bad_total += bad
    return {"frauds": bad_total, "auc": wins / max(1, 2 * bad_total * good_below)}
