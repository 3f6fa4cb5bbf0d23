"""Value-weighted PageRank: where does the money end up pooling?"""

from collections import Counter, defaultdict


def job(records, rounds=20, damping=0.85, top=20):
    flow = defaultdict(Counter)
    wallets = set()
    for t in records:
        if t.to_wallet_id is None or t.status != "settled":
            continue
        flow[t.wallet_id][t.to_wallet_id] += t.amount_cents
        wallets.update((t.wallet_id, t.to_wallet_id))

    rank = dict.fromkeys(wallets, 1.0)
    for _ in range(rounds):
        fresh = dict.fromkeys(wallets, 1 - damping)
        for sender, targets in flow.items():
            sent = sum(targets.values())
            for receiver, cents in targets.items():
                fresh[receiver] += damping * rank[sender] * cents / sent
        rank = fresh
    scored = [(wallet, round(value, 5)) for wallet, value in rank.items()]
    return sorted(scored, key=lambda pair: (-pair[1], pair[0]))[:top]
