import heapq
from collections import Counter, defaultdict


def job(records):
    children, own = defaultdict(list), Counter()
    roots = []
    for r in records:
        if r.seq == 0:
            if r.sponsor_id is None:
                roots.append(r.member_id)
            else:
                children[r.sponsor_id].append(r.member_id)
        if r.kind == "earn":
            own[r.member_id] += r.points

    def total(member):
        return own[member] + sum(total(child) for child in children.get(member, []))

    return heapq.nlargest(12, ((total(root), root) for root in roots))
