import heapq
from collections import defaultdict, namedtuple
from itertools import pairwise


Loss = namedtuple("Loss", "at policy claimed")


def job(records, days):
    vehicles = defaultdict(list)
    for c in records:
        vehicles[c.plate].append(Loss(c.loss_at, c.policy_id, c.claimed))
    cases = []
    for plate, losses in vehicles.items():
        for a, b in pairwise(sorted(losses)):
            if a.policy != b.policy and (b.at - a.at).days <= days:
                cases.append((min(a.claimed, b.claimed), plate, a.policy, b.policy))
    return len(cases), heapq.nlargest(10, cases)
