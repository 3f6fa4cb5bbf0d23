from collections import Counter, defaultdict


def job(records, floor):
    pays, paid_by = defaultdict(set), defaultdict(set)
    for t in records:
        if t.cents >= floor and t.sender != t.receiver:
            pays[t.sender].add(t.receiver)
            paid_by[t.receiver].add(t.sender)
    loops = Counter()
    for a, targets in pays.items():
        for b in targets:
            if b in pays:
                loops[a] += len(pays[b] & paid_by[a])
    return sum(loops.values()) // 3, sorted(loops.items(), key=lambda x: (-x[1], x[0]))[:10]
