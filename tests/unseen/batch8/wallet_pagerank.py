from collections import Counter, defaultdict


def job(records, rounds, damping):
    out = defaultdict(Counter)
    nodes = set()
    for t in records:
        out[t.sender][t.receiver] += t.cents
        nodes.update((t.sender, t.receiver))
    rank = dict.fromkeys(nodes, 1.0)
    for _ in range(rounds):
        new = dict.fromkeys(nodes, 1 - damping)
        for source, targets in out.items():
            share = damping * rank[source] / sum(targets.values())
            for target, cents in targets.items():
                new[target] += share * cents
        rank = new
    return sorted(((round(r, 5), w) for w, r in rank.items()), reverse=True)[:15]
