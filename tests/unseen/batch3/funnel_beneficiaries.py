from collections import defaultdict


def job(records, min_senders=3):
    senders = defaultdict(set)
    received = defaultdict(float)
    for w in records:
        if w.direction == "out":
            senders[w.counterparty_id].add(w.account_id)
            received[w.counterparty_id] += w.amount
    funnels = [
        (payee, len(accounts), round(received[payee], 2))
        for payee, accounts in senders.items()
        if len(accounts) >= min_senders
    ]
    funnels.sort(key=lambda f: (-f[1], -f[2]))
    return funnels[:50]
