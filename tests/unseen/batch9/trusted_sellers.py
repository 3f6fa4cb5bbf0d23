from collections import defaultdict


def job(records, rounds):
    edges = [(o.buyer_id, o.seller_id) for o in records if o.stars and o.stars >= 4]
    hub = {buyer: 1.0 for buyer, _ in edges}
    for _ in range(rounds):
        authority = defaultdict(float)
        for buyer, seller in edges:
            authority[seller] += hub[buyer]
        top = max(authority.values())
        hub = defaultdict(float)
        for buyer, seller in edges:
            hub[buyer] += authority[seller] / top
    best = sorted(authority, key=lambda s: (-authority[s], s))[:10]
    return [(s, round(authority[s] / top, 5)) for s in best]
