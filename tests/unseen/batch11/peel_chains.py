from collections import Counter
from itertools import groupby


def job(records, share):
    onward = {}
    for wallet, group in groupby(records, lambda tx: tx.wallet_id):
        txs = list(group)
        biggest = max(txs, key=lambda tx: tx.usd)
        if biggest.usd >= share * sum(tx.usd for tx in txs):
            onward[wallet] = biggest.to_wallet
    lengths = Counter()
    for head in onward.keys() - set(onward.values()):
        visited = set()
        while head in onward and head not in visited:
            visited.add(head)
            head = onward[head]
        lengths[len(visited)] += 1
    return sorted(lengths.items())
