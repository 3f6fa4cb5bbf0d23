"""Monitoring of the risk model, and statistical baselines."""

import math
import statistics
from bisect import bisect_left, bisect_right
from collections import defaultdict
from datetime import datetime

from wide.batch7 import frames
from wide.batch7.models import Alert
from wide.batch7.predicates import is_sale
from wide.batch7.reports import ReviewQueue
from wide.batch7.stats import Confusion, Histogram, RunningStats, psi

SCORE_EDGES = [i / 10 for i in range(1, 10)]


def scored(payments, since=None):
    for p in payments:
        if p.risk_score is not None and (since is None or p.ts >= since):
            yield p


def threshold_sweep(payments, since: datetime, cutoffs: list[float]):
    matrices = {cutoff: Confusion() for cutoff in cutoffs}
    for p in scored(payments, since):
        for cutoff, matrix in matrices.items():
            matrix.record(p.risk_score >= cutoff, p.is_fraud)
    return [(cutoff, m.tp + m.fp, m.precision, m.recall) for cutoff, m in matrices.items()]


def calibration_table(payments, since: datetime):
    n, predicted, observed = [0] * 10, [0.0] * 10, [0] * 10
    for p in scored(payments, since):
        band = min(int(p.risk_score * 10), 9)
        n[band] += 1
        predicted[band] += p.risk_score
        observed[band] += int(p.is_fraud)
    return [(i, n[i], predicted[i] / n[i], observed[i] / n[i]) for i in range(10) if n[i]]


class DriftMonitor:
    def __init__(self, split: datetime):
        self.split = split
        self.baseline = Histogram(SCORE_EDGES)
        self.current = Histogram(SCORE_EDGES)

    def feed(self, p):
        (self.current if p.ts >= self.split else self.baseline).add(p.risk_score)


def score_drift(payments, since: datetime):
    monitors = {}
    for p in scored(payments):
        if p.channel not in monitors:
            monitors[p.channel] = DriftMonitor(since)
        monitors[p.channel].feed(p)
    return {channel: psi(m.baseline, m.current) for channel, m in monitors.items()}


def category_outliers(payments, since: datetime, sigmas: float):
    """Recent sales that are far above their category's norm, on a log scale."""
    norms = defaultdict(RunningStats)
    for p in filter(is_sale, payments):
        norms[p.mcc].push(math.log1p(p.amount_usd))

    queue = ReviewQueue()
    for p in filter(is_sale, payments):
        if p.ts >= since and (z := norms[p.mcc].zscore(math.log1p(p.amount_usd))) >= sigmas:
            queue.offer(Alert(p.account, p.txn_id, z))
    return queue.summary()


def model_auc(payments, since: datetime):
    """The chance that a fraud outscores a good payment. A tie counts as half."""
    scores = frames.collect(scored(payments, since), lambda p: p.is_fraud, lambda p: p.risk_score)
    frauds, good = scores.get(True, []), sorted(scores.get(False, []))
    if not frauds or not good:
        return None
    wins = sum(bisect_left(good, s) + bisect_right(good, s) for s in frauds) / 2
    return wins / (len(frauds) * len(good))


def typical_ticket(payments, since: datetime):
    """The median sale in each country, and the median absolute deviation from it."""
    tickets = defaultdict(list)
    for p in payments:
        if p.ts >= since and is_sale(p):
            tickets[p.country].append(p.amount_usd)
    result = {}
    for country, amounts in tickets.items():
        middle = statistics.median(amounts)
        result[country] = (middle, statistics.median(abs(x - middle) for x in amounts))
    return result
