from collections import Counter


def job(records, dust):
    pairs = {(tx.to_wallet, tx.wallet_id) for tx in records if tx.usd < dust}
    senders = Counter(target for target, _ in pairs)
    return {
        "targets": len(senders),
        "repeat": sum(n > 1 for n in senders.values()),
        "most": sorted(senders.items(), key=lambda s: (-s[1], s[0]))[:10],
    }
