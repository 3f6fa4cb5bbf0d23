from collections import defaultdict


def job(records, rounds):
    inflows, dirty = defaultdict(list), {}
    for tx in records:
        if tx.tag == "sanctioned":
            dirty[tx.wallet_id] = 1.0
        if not tx.failed:
            inflows[tx.to_wallet].append((tx.wallet_id, tx.usd))
    share = dict(dirty)
    for _ in range(rounds):
        share = {
            w: sum(share.get(s, 0.0) * usd for s, usd in rows) / sum(usd for _, usd in rows)
            for w, rows in inflows.items()
        } | dirty
    return {level: sum(1 for x in share.values() if x >= level) for level in (0.01, 0.1, 0.5)}
