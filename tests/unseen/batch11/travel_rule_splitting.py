from collections import Counter, defaultdict
from itertools import groupby


def job(records, threshold):
    cases = Counter()
    for wallet, txs in groupby(records, lambda tx: tx.wallet_id):
        small = defaultdict(list)
        for tx in txs:
            if tx.usd < threshold:
                small[tx.to_wallet, tx.mined_at.date()].append(tx.usd)
        for parts in small.values():
            if sum(parts) >= threshold:
                cases[wallet] += 1
    return sum(cases.values()), cases.most_common(10)
