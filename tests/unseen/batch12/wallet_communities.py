"""Friend circles by label propagation, with the share of unverified wallets in each."""

from collections import Counter, defaultdict


def winning_label(wallet, contacts, label):
    votes = Counter({label[wallet]: 1})
    for other, weight in contacts.items():
        votes[label[other]] += weight
    return min(votes, key=lambda candidate: (-votes[candidate], candidate))


def job(records, rounds=5, top=10):
    graph = defaultdict(Counter)
    unverified = set()
    for t in records:
        if not t.sender_verified:
            unverified.add(t.wallet_id)
        if t.to_wallet_id is not None:
            graph[t.wallet_id][t.to_wallet_id] += 1
            graph[t.to_wallet_id][t.wallet_id] += 1

    label = {wallet: wallet for wallet in graph}
    for _ in range(rounds):
        label = {
            wallet: winning_label(wallet, contacts, label) for wallet, contacts in graph.items()
        }

    size = Counter(label.values())
    unknown = Counter(label[wallet] for wallet in unverified if wallet in label)
    biggest = sorted(size, key=lambda c: (-size[c], c))[:top]
    return len(size), [(c, size[c], round(unknown[c] / size[c], 3)) for c in biggest]
