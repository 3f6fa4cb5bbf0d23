from collections import defaultdict, deque


def job(records, hops, min_amount):
    pays = defaultdict(set)
    suspects = set()
    for t in records:
        if t.reported:
            suspects.add(t.recipient_id)
        if t.status == "completed" and t.amount >= min_amount:
            pays[t.sender_id].add(t.recipient_id)
    depth = {s: 0 for s in suspects}
    queue = deque(sorted(suspects))
    while queue:
        account = queue.popleft()
        if depth[account] == hops:
            continue
        for other in pays[account]:
            if other not in depth:
                depth[other] = depth[account] + 1
                queue.append(other)
    return {hop: sum(d == hop for d in depth.values()) for hop in range(hops + 1)}
