"""Front-running screen: who keeps trading the same way just before someone else's block?"""

import bisect
from collections import Counter


def job(records, block_shares=1000, minutes=5, min_hits=3):
    blocks = {}
    for f in records:
        if f.quantity >= block_shares:
            blocks.setdefault((f.symbol, f.side), []).append((f.executed_at, f.trader_id))
    for prints in blocks.values():
        prints.sort()

    hits, fills = Counter(), Counter()
    for f in records:
        if f.quantity >= block_shares:
            continue
        fills[f.trader_id] += 1
        prints = blocks.get((f.symbol, f.side), [])
        i = bisect.bisect_right(prints, f.executed_at, key=lambda p: p[0])
        if i < len(prints):
            when, who = prints[i]
            if who != f.trader_id and (when - f.executed_at).total_seconds() <= minutes * 60:
                hits[f.trader_id] += 1
    return {trader: (n, round(n / fills[trader], 3)) for trader, n in hits.items() if n >= min_hits}
