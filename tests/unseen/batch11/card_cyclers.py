from collections import defaultdict


def job(records, cards):
    used, disputed = defaultdict(set), set()
    for ch in records:
        used[ch.customer_id].add(ch.card)
        if ch.chargeback:
            disputed.add(ch.customer_id)
    cyclers = {c for c in used if len(used[c]) >= cards}
    return len(cyclers), len(disputed), sorted(cyclers & disputed)[:20]
