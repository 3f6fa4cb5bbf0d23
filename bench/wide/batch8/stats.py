"""Small statistics, since the analytics hosts have no numpy."""

import math
from bisect import bisect_right
from dataclasses import dataclass


class RunningStats:
    """Welford's mean and variance."""

    def __init__(self):
        self.n = 0
        self.mean = 0.0
        self._m2 = 0.0

    def push(self, x):
        self.n += 1
        delta = x - self.mean
        self.mean += delta / self.n
        self._m2 += delta * (x - self.mean)

    @property
    def stdev(self):
        return math.sqrt(self._m2 / (self.n - 1)) if self.n > 1 else None


class Histogram:
    def __init__(self, edges):
        self.edges = list(edges)
        self.counts = [0] * (len(self.edges) + 1)

    def add(self, x):
        self.counts[bisect_right(self.edges, x)] += 1

    def shares(self, smoothing=0.5):
        total = sum(self.counts) + smoothing * len(self.counts)
        return [(count + smoothing) / total for count in self.counts]


@dataclass
class Rate:
    hits: int = 0
    total: int = 0

    def observe(self, hit):
        self.total += 1
        if hit:
            self.hits += 1

    @property
    def value(self):
        return self.hits / self.total if self.total else 0.0

    def wilson_lower(self, z=1.96):
        n, p = self.total, self.value
        spread = z * math.sqrt(p * (1 - p) / n + z * z / (4 * n * n))
        return (p + z * z / (2 * n) - spread) / (1 + z * z / n)


def percentile(ordered, q):
    """Linear interpolation on a sorted list."""
    position = (len(ordered) - 1) * q
    low, high = math.floor(position), math.ceil(position)
    return ordered[low] + (ordered[high] - ordered[low]) * (position - low)


def haversine_km(lat1, lon1, lat2, lon2):
    lat1, lon1, lat2, lon2 = map(math.radians, (lat1, lon1, lat2, lon2))
    h = (
        math.sin((lat2 - lat1) / 2) ** 2
        + math.cos(lat1) * math.cos(lat2) * math.sin((lon2 - lon1) / 2) ** 2
    )
    return 2 * 6371.0 * math.asin(math.sqrt(h))
