from collections import Counter, defaultdict
from itertools import combinations


def job(records):
    agents_of = defaultdict(set)
    for t in records:
        if t.payout == "cash":
            agents_of[t.sender_id].add(t.agent_id)
    customers = Counter(agent for agents in agents_of.values() for agent in agents)
    shared = Counter(
        pair for agents in agents_of.values() for pair in combinations(sorted(agents), 2)
    )
    jaccard = {
        (a, b): n / (customers[a] + customers[b] - n) for (a, b), n in shared.items() if n >= 3
    }
    best = sorted(jaccard, key=lambda pair: (-jaccard[pair], pair))[:15]
    return [(a, b, shared[a, b], round(jaccard[a, b], 4)) for a, b in best]
