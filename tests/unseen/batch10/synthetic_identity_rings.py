import re
from collections import Counter


def find(parent, x):
    while parent.get(x, x) != x:
        parent[x] = parent.get(parent[x], parent[x])
        x = parent[x]
    return x


def job(records):
    parent, holder, lost = {}, {}, Counter()
    for a in records:
        other = holder.setdefault(re.sub(r"\D", "", a.phone), a.applicant_id)
        low, high = sorted((find(parent, other), find(parent, a.applicant_id)))
        parent[high] = low
        lost[a.applicant_id] += a.requested if a.defaulted else 0
    size, ring_loss = Counter(), Counter()
    for person, amount in lost.items():
        root = find(parent, person)
        size[root] += 1
        ring_loss[root] += amount
    return sorted(((ring_loss[r], n, r) for r, n in size.items() if n >= 3), reverse=True)[:15]
