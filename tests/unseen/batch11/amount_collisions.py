from collections import defaultdict
from operator import itemgetter


def job(records, floor):
    senders = defaultdict(set)
    for tx in records:
        if tx.usd > floor:
            senders[tx.asset, tx.mined_at.toordinal(), tx.usd].add(tx.wallet_id)
    twins = [key for key, who in senders.items() if len(who) > 1]
    return len(senders), len(twins), sorted(twins, key=itemgetter(2, 1, 0))[-10:]
