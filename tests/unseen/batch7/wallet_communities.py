from collections import Counter, defaultdict


def vote(neighbours, labels):
    votes = Counter()
    for other, weight in neighbours.items():
        votes[labels[other]] += weight
    return min(votes, key=lambda label: (-votes[label], label))


def job(records, rounds=5):
    graph = defaultdict(Counter)
    for p in records:
        if p.peer_id is not None and p.approved:
            graph[p.wallet_id][p.peer_id] += 1
            graph[p.peer_id][p.wallet_id] += 1
    labels = {w: w for w in graph}
    for _ in range(rounds):
        labels = {w: vote(neighbours, labels) for w, neighbours in graph.items()}
    sizes = Counter(labels.values())
    return {
        "communities": len(sizes),
        "largest": sorted(sizes.items(), key=lambda kv: (-kv[1], kv[0]))[:12],
    }
