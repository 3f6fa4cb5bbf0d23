from collections import Counter, defaultdict, deque


def job(records, depth):
    pays = defaultdict(set)
    distance = {}
    for t in records:
        pays[t.sender].add(t.receiver)
        if t.reported:
            distance[t.receiver] = 0
    queue = deque(distance)
    while queue:
        node = queue.popleft()
        if distance[node] == depth:
            continue
        for other in pays[node]:
            if other not in distance:
                distance[other] = distance[node] + 1
                queue.append(other)
    return sorted(Counter(distance.values()).items())
