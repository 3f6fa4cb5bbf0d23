from collections import Counter, defaultdict, deque


def job(records, hops=4):
    sends_to = defaultdict(set)
    suspects = set()
    for p in records:
        if p.kind == "p2p" and p.approved:
            sends_to[p.wallet_id].add(p.peer_id)
        if p.kind == "cashout" and p.model_score > 0.98:
            suspects.add(p.wallet_id)
    depth = {w: 0 for w in suspects}
    todo = deque(sorted(suspects))
    while todo:
        wallet = todo.popleft()
        if depth[wallet] == hops:
            continue
        for peer in sends_to[wallet]:
            if peer not in depth:
                depth[peer] = depth[wallet] + 1
                todo.append(peer)
    return sorted(Counter(depth.values()).items())
