"""Longest run of consecutive declines that each merchant saw, across all cards."""

from itertools import groupby


def job(records, min_run=4):
    timeline = sorted(records, key=lambda a: (a.merchant_id, a.authorised_at, a.card_id, a.auth_no))
    worst = {}
    for (merchant, approved), run in groupby(timeline, key=lambda a: (a.merchant_id, a.approved)):
        if approved:
            continue
        run = list(run)
        if len(run) >= min_run and len(run) > worst.get(merchant, {"declines": 0})["declines"]:
            worst[merchant] = {
                "declines": len(run),
                "cards": len({a.card_id for a in run}),
                "from": run[0].authorised_at,
                "to": run[-1].authorised_at,
            }
    return worst
