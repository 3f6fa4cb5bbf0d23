import bisect
from collections import Counter, defaultdict


def job(records, days):
    times = defaultdict(list)
    for tx in records:
        if not tx.failed and tx.wallet_id != tx.to_wallet:
            times[tx.wallet_id, tx.to_wallet, tx.asset].append(tx.mined_at)
    trips = Counter()
    for (a, b, asset), sent in times.items():
        back = times.get((b, a, asset))
        if not back:
            continue
        for at in sent:
            i = bisect.bisect_right(back, at)
            if i < len(back) and (back[i] - at).days < days:
                trips[asset] += 1
    return dict(trips)
