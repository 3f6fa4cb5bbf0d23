"""Statistics without third-party packages."""

import math
from bisect import bisect_right
from dataclasses import dataclass
from typing import Iterable, Sequence

from wide.batch7.util import ratio


class RunningStats:
    """Mean and sample deviation in one pass (Welford)."""

    __slots__ = ("n", "mean", "_m2")

    def __init__(self) -> None:
        self.n = 0
        self.mean = 0.0
        self._m2 = 0.0

    def push(self, x: float) -> None:
        self.n += 1
        delta = x - self.mean
        self.mean += delta / self.n
        self._m2 += delta * (x - self.mean)

    @property
    def stdev(self) -> float:
        return math.sqrt(self._m2 / (self.n - 1)) if self.n > 1 else 0.0

    def zscore(self, x: float) -> float:
        return ratio(x - self.mean, self.stdev)


class Histogram:
    """Bin i holds the values from edges[i - 1] up to, but not including, edges[i]."""

    def __init__(self, edges: Sequence[float]) -> None:
        self.edges = list(edges)
        self.counts = [0] * (len(self.edges) + 1)

    def add(self, x: float) -> None:
        self.counts[bisect_right(self.edges, x)] += 1

    def shares(self, smoothing: float = 0.0) -> list[float]:
        total = sum(self.counts) + smoothing * len(self.counts)
        return [ratio(count + smoothing, total) for count in self.counts]


@dataclass
class Rate:
    hits: int = 0
    total: int = 0

    def observe(self, hit: bool) -> None:
        self.total += 1
        if hit:
            self.hits += 1

    @property
    def value(self) -> float:
        return ratio(self.hits, self.total)


@dataclass
class Confusion:
    tp: int = 0
    fp: int = 0
    fn: int = 0
    tn: int = 0

    def record(self, flagged: bool, actual: bool) -> None:
        if flagged and actual:
            self.tp += 1
        elif flagged:
            self.fp += 1
        elif actual:
            self.fn += 1
        else:
            self.tn += 1

    @property
    def precision(self) -> float:
        return ratio(self.tp, self.tp + self.fp)

    @property
    def recall(self) -> float:
        return ratio(self.tp, self.tp + self.fn)


def percentiles(values: Iterable[float], qs: Sequence[float]) -> list[float]:
    """With linear interpolation. Each q is from 0 to 1."""
    ordered = sorted(values)
    result = []
    for q in qs:
        position = q * (len(ordered) - 1)
        low, high = math.floor(position), math.ceil(position)
        result.append(ordered[low] + (ordered[high] - ordered[low]) * (position - low))
    return result


def gini(values: Iterable[float]) -> float:
    ordered = sorted(values)
    n = len(ordered)
    weighted = sum(rank * x for rank, x in enumerate(ordered, start=1))
    return 2 * weighted / (n * sum(ordered)) - (n + 1) / n


def psi(expected: Histogram, actual: Histogram) -> float:
    """The population stability index."""
    pairs = zip(expected.shares(smoothing=1), actual.shares(smoothing=1))
    return sum((a - e) * math.log(a / e) for e, a in pairs)
