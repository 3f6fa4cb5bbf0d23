from collections import defaultdict


class Stats:
    n = 0
    mean = 0.0
    m2 = 0.0
    high = 0.0

    def push(self, x):
        self.n += 1
        delta = x - self.mean
        self.mean += delta / self.n
        self.m2 += delta * (x - self.mean)
        if x > self.high:
            self.high = x


def job(records):
    assets = defaultdict(Stats)
    for tx in records:
        if not tx.failed:
            assets[tx.asset].push(tx.usd)
    return {
        k: (s.n, round(s.mean, 2), round((s.m2 / s.n) ** 0.5, 2), s.high) for k, s in assets.items()
    }
