from collections import Counter, defaultdict


def vote(neighbours, labels):
    tally = Counter(labels[n] for n in neighbours)
    return min(tally, key=lambda label: (-tally[label], label))


def job(records, rounds):
    times = Counter((t.sender_id, t.recipient_id) for t in records if t.status == "completed")
    near = defaultdict(set)
    for (a, b), n in times.items():
        if n >= 2:
            near[a].add(b)
            near[b].add(a)
    labels = {n: n for n in near}
    for _ in range(rounds):
        labels = {n: vote(near[n] | {n}, labels) for n in near}
    sizes = Counter(labels.values())
    return {
        "groups": len(sizes),
        "largest": sorted(sizes.items(), key=lambda g: (-g[1], g[0]))[:10],
    }
