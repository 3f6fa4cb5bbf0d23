"""Who received money, directly or not, from the wallets named in the report?"""

from collections import defaultdict, deque


def job(records, reported, max_hops=3):
    payees = defaultdict(set)
    for t in records:
        if t.status == "settled" and t.to_wallet_id is not None:
            payees[t.wallet_id].add(t.to_wallet_id)

    hops = {wallet: 0 for wallet in reported}
    queue = deque(reported)
    while queue:
        wallet = queue.popleft()
        if hops[wallet] == max_hops:
            continue
        for payee in payees.get(wallet, ()):
            if payee not in hops:
                hops[payee] = hops[wallet] + 1
                queue.append(payee)
    return sorted(hops.items(), key=lambda item: (item[1], item[0]))
