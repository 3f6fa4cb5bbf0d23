"""Data science: checks of the model and of the data."""

import random
import statistics as st
from collections import Counter
from itertools import pairwise
from math import exp, log, log1p, sqrt


def calibration_curve(data, bins, since):
    n, frauds, predicted = [0] * bins, [0] * bins, [0.0] * bins
    for x in data:
        if x.risk_score is None or x.ts < since:
            continue
        b = min(int(x.risk_score * bins), bins - 1)
        n[b] += 1
        frauds[b] += int(x.is_fraud)
        predicted[b] += x.risk_score
    return [(b, n[b], predicted[b] / n[b], frauds[b] / n[b]) for b in range(bins) if n[b]]


def features(x):
    return {
        "log_amount": log1p(x.amount_usd),
        "abroad": float(x.country != x.home_country),
        "online": float(x.channel in ("web", "app")),
        "score": 0.1 if x.risk_score is None else x.risk_score,
    }


def challenger_log_loss(data, weights, bias, since):
    loss, n = 0.0, 0
    for x in data:
        if x.ts >= since:
            z = bias + sum(weights[name] * value for name, value in features(x).items())
            p = 1 / (1 + exp(-z))
            loss -= log(p if x.is_fraud else 1 - p)
            n += 1
    return n, loss / n


class RunningStats:
    """Welford's method."""

    def __init__(self):
        self.n, self.mean, self.m2 = 0, 0.0, 0.0

    def push(self, value):
        self.n += 1
        delta = value - self.mean
        self.mean += delta / self.n
        self.m2 += delta * (value - self.mean)

    def std(self):
        return sqrt(self.m2 / (self.n - 1)) if self.n > 1 else None


def ticket_size_by_category(data, country):
    by_mcc = {}
    for x in data:
        if x.kind == "purchase" and x.country == country:
            if x.mcc not in by_mcc:
                by_mcc[x.mcc] = RunningStats()
            by_mcc[x.mcc].push(x.amount_usd)
    return {mcc: (s.n, s.mean, s.std()) for mcc, s in by_mcc.items()}


def null_rates(data, columns, since):
    missing = dict.fromkeys(columns, 0)
    rows = 0
    for x in data:
        if x.ts >= since:
            rows += 1
            for column in columns:
                if getattr(x, column) is None:
                    missing[column] += 1
    return {column: count / rows for column, count in missing.items()}


def before_and_after(data, account, moment):
    """Did the account's payments change in size when the trouble began?"""
    amounts = {"before": [], "after": []}
    for x in data:
        if x.account == account:
            amounts["after" if x.ts >= moment else "before"].append(x.amount_usd)
    return {
        period: (len(values), st.fmean(values), *st.quantiles(values, n=4, method="inclusive"))
        for period, values in amounts.items()
        if len(values) > 1
    }


def category_transitions(data, home_country, top):
    """Which kind of shop follows which, for the next-purchase model."""
    purchases = (x for x in data if x.kind == "purchase" and x.home_country == home_country)
    moves = Counter((a.mcc, b.mcc) for a, b in pairwise(purchases) if a.account == b.account)
    return sorted(((a, b, n) for (a, b), n in moves.items()), key=lambda m: (-m[2], m))[:top]


def sample_for_labelling(data, k, min_score, seed):
    """A reservoir sample of payments that scored high but are not marked as fraud."""
    rng = random.Random(seed)
    reservoir = []
    candidates = (x for x in data if not x.is_fraud and (x.risk_score or 0) >= min_score)
    for i, x in enumerate(candidates):
        if i < k:
            reservoir.append((x.txn_id, x.risk_score, x.descriptor))
        elif (j := rng.randint(0, i)) < k:
            reservoir[j] = (x.txn_id, x.risk_score, x.descriptor)
    return reservoir
