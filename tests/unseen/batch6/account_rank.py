from collections import defaultdict


def job(records, rounds, damping):
    out = defaultdict(list)
    nodes = set()
    for t in records:
        if t.status == "completed":
            out[t.sender_id].append(t.recipient_id)
            nodes.update((t.sender_id, t.recipient_id))
    rank = dict.fromkeys(nodes, 1.0)
    for _ in range(rounds):
        fresh = dict.fromkeys(nodes, 1 - damping)
        for sender, recipients in out.items():
            share = damping * rank[sender] / len(recipients)
            for recipient in recipients:
                fresh[recipient] += share
        rank = fresh
    best = sorted(rank, key=lambda n: (-rank[n], n))[:15]
    return [(n, round(rank[n], 5)) for n in best]
