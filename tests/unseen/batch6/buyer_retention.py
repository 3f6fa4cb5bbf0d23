from collections import defaultdict


def month(o):
    return o.placed_at.year * 12 + o.placed_at.month - 1


def job(records):
    joined = {}
    for o in records:
        if o.buyer_id not in joined:
            joined[o.buyer_id] = month(o)
    active = defaultdict(set)
    for o in records:
        age = month(o) - joined[o.buyer_id]
        if 0 <= age <= 3:
            active[joined[o.buyer_id], age].add(o.buyer_id)
    return {
        "%d-%02d" % (m // 12, m % 12 + 1): [len(active[m, age]) for age in range(4)]
        for m in sorted(set(joined.values()))
    }
