from collections import defaultdict


def job(records, k=4):
    """The k-core: wallets that each deal with at least k others who are also in it."""
    contacts = defaultdict(set)
    for t in records:
        if t.to_wallet_id is not None and t.status != "failed":
            contacts[t.wallet_id].add(t.to_wallet_id)
            contacts[t.to_wallet_id].add(t.wallet_id)

    degree = {wallet: len(others) for wallet, others in contacts.items()}
    stack = [wallet for wallet, d in degree.items() if d < k]
    dropped = set(stack)
    while stack:
        for other in contacts[stack.pop()]:
            degree[other] -= 1
            if degree[other] < k and other not in dropped:
                dropped.add(other)
                stack.append(other)
    return {"peeled": len(dropped), "core": sorted(contacts.keys() - dropped)}
