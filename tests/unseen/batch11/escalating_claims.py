from collections import defaultdict


def job(records):
    history = defaultdict(list)
    for c in records:
        history[c.policy_id].append(c.claimed)
    rising = [
        (amounts[-1], policy)
        for policy, amounts in history.items()
        if len(amounts) >= 3 and all(a < b for a, b in zip(amounts, amounts[1:]))
    ]
    return len(rising), sorted(rising, reverse=True)[:10]
