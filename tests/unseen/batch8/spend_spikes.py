from collections import Counter, defaultdict


class Profile:
    def __init__(self):
        self.level = 0.0
        self.seen = 0

    def update(self, x, alpha):
        self.level = x if not self.seen else alpha * x + (1 - alpha) * self.level
        self.seen += 1


def job(records, alpha, factor):
    profiles = defaultdict(Profile)
    spikes = Counter()
    for a in records:
        p = profiles[a.card_id]
        if p.seen >= 5 and float(a.amount) > factor * p.level:
            spikes[a.mcc, a.fraud] += 1
        p.update(float(a.amount), alpha)
    return sorted(spikes.items())
