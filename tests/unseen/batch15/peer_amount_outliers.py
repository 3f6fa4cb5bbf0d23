"""Two passes: learn log-amount norms for each industry and payment kind, then count outliers."""
import math
from collections import Counter, defaultdict


class Moments:
    def __init__(self):
        self.n = 0
        self.total = 0.0
        self.squares = 0.0

    def add(self, x):
        self.n += 1
        self.total += x
        self.squares += x * x

    @property
    def mean(self):
        return self.total / self.n

    @property
    def sd(self):
        return math.sqrt(max(self.squares / self.n - self.mean**2, 1e-9))


def job(records, z_limit=2.5):
    peers = defaultdict(Moments)
    for r in records:
        peers[r.industry, r.kind].add(math.log1p(r.amount))
    cutoffs = {k: math.expm1(m.mean + z_limit * m.sd) for k, m in peers.items() if m.n >= 20}
    outliers = Counter(
        (r.industry, r.kind)
        for r in records
        if r.amount > cutoffs.get((r.industry, r.kind), math.inf)
    )
    return [
        (*group, round(cutoffs[group]), n, peers[group].n) for group, n in sorted(outliers.items())
    ]
