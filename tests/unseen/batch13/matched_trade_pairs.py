"""Possible pre-arranged trades: two traders take opposite sides of one size moments apart."""

from collections import Counter, defaultdict


def job(records, seconds=30, top=20):
    books = defaultdict(list)
    for f in records:
        books[f.symbol, f.quantity].append(f)

    pairs = Counter()
    for fills in books.values():
        fills.sort(key=lambda f: f.executed_at)
        for i, first in enumerate(fills):
            for j in range(i + 1, len(fills)):
                second = fills[j]
                if (second.executed_at - first.executed_at).total_seconds() > seconds:
                    break
                if first.side != second.side and first.trader_id != second.trader_id:
                    pairs[tuple(sorted((first.trader_id, second.trader_id)))] += 1
    return sorted(pairs.items(), key=lambda p: (-p[1], p[0]))[:top]
