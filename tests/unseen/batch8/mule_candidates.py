from collections import defaultdict


class Wallet:
    def __init__(self):
        self.received = 0
        self.sent = 0
        self.sources = set()


def job(records, senders):
    wallets = defaultdict(Wallet)
    for t in records:
        if t.status != "ok":
            continue
        wallets[t.sender].sent += t.cents
        target = wallets[t.receiver]
        target.received += t.cents
        target.sources.add(t.sender)
    mules = [
        (w.received, key)
        for key, w in wallets.items()
        if len(w.sources) >= senders and 0.9 <= w.sent / w.received <= 1.1
    ]
    return len(mules), sorted(mules)[-15:]
