# Follow every wallet's biggest payee a few steps and see where the trails end up.
from collections import Counter


def job(records, steps, top):
    totals = {}
    for r in records:
        if r.to_wallet_id is None:
            continue
        pair = (r.wallet_id, r.to_wallet_id)
        totals[pair] = totals.get(pair, 0) + r.amount_cents

    main_payee = {}
    best = {}
    for (sender, receiver), cents in totals.items():
        if cents > best.get(sender, 0):
            best[sender] = cents
            main_payee[sender] = receiver

    ends = Counter()
    for start in main_payee:
        trail = [start]
        while len(trail) <= steps:
            following = main_payee.get(trail[-1])
            if following is None or following in trail:
                break
            trail.append(following)
        ends[trail[-1]] += 1
    return sorted(ends.items(), key=lambda x: (-x[1], x[0]))[:top]
