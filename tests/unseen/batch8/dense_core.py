from collections import defaultdict


def job(records, k):
    near = defaultdict(set)
    for t in records:
        if t.sender != t.receiver:
            near[t.sender].add(t.receiver)
            near[t.receiver].add(t.sender)
    before = len(near)
    weak = [w for w in near if len(near[w]) < k]
    while weak:
        w = weak.pop()
        for other in near.pop(w):
            near[other].discard(w)
            if len(near[other]) == k - 1:
                weak.append(other)
    return {"wallets": before, "core": len(near), "links": sum(map(len, near.values())) // 2}
