import random


def job(records, size=20, seed=11):
    rng = random.Random(seed)
    sample = []
    seen = 0
    for p in records:
        if p.model_score < 0.5:
            continue
        seen += 1
        if len(sample) < size:
            sample.append((p.wallet_id, p.amount_cents))
        elif (slot := rng.randrange(seen)) < size:
            sample[slot] = (p.wallet_id, p.amount_cents)
    return seen, sample
