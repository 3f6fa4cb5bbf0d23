"""Features, scoring and monitoring for the risk models."""

import math
import random
import statistics
from collections import Counter, defaultdict
from itertools import groupby


def sigmoid(z):
    return 1.0 / (1.0 + math.exp(-z))


def features(x):
    return {
        "log_amount": math.log1p(x.amount_usd),
        "abroad": x.country != x.home_country,
        "night": x.ts.hour < 6,
        "online": x.channel in ("web", "app"),
        "vendor_score": 0.1 if x.risk_score is None else x.risk_score,
    }


def challenger_confusion_matrix(table, coef, intercept, threshold):
    cells = Counter()
    for x in table:
        z = intercept + sum(coef[name] * value for name, value in features(x).items())
        cells[sigmoid(z) >= threshold, x.is_fraud] += 1
    return {
        "tp": cells[True, True],
        "fp": cells[True, False],
        "fn": cells[False, True],
        "tn": cells[False, False],
    }


def predict(node, x):
    while isinstance(node, dict):
        value = getattr(x, node["feature"])
        node = node["left"] if value is None or value < node["split"] else node["right"]
    return node


def boosted_trees_log_loss(table, trees, base, since):
    loss, n = 0.0, 0
    for x in table:
        if x.ts >= since:
            p = sigmoid(base + sum(predict(tree, x) for tree in trees))
            loss -= math.log(p if x.is_fraud else 1 - p)
            n += 1
    return loss / n


def score_calibration(table, bins, since):
    n = [0] * bins
    predicted = [0.0] * bins
    actual = [0] * bins
    for x in table:
        if x.risk_score is None or x.ts < since:
            continue
        b = min(int(x.risk_score * bins), bins - 1)
        n[b] += 1
        predicted[b] += x.risk_score
        actual[b] += x.is_fraud
    return [(b, n[b], predicted[b] / n[b], actual[b] / n[b]) for b in range(bins) if n[b]]


def score_auc(table, since, until):
    scored = sorted(
        (x.risk_score, x.is_fraud)
        for x in table
        if x.risk_score is not None and since <= x.ts < until
    )
    negatives = positives = 0
    area = 0.0
    for _, tied in groupby(scored, key=lambda pair: pair[0]):
        labels = [label for _, label in tied]
        pos = sum(labels)
        neg = len(labels) - pos
        area += pos * (negatives + neg / 2)
        negatives += neg
        positives += pos
    return area / (positives * negatives)


def population_stability(table, split):
    """PSI of the amount, in powers of two, before and after a date, by channel."""
    before, after = defaultdict(Counter), defaultdict(Counter)
    for x in table:
        bucket = min(int(math.log2(x.amount_usd + 1)), 12)
        (before if x.ts < split else after)[x.channel][bucket] += 1
    psi = {}
    for channel in sorted(before):
        old, new = before[channel], after[channel]
        psi[channel] = 0.0
        for bucket in sorted(old.keys() & new.keys()):
            e, a = old[bucket] / old.total(), new[bucket] / new.total()
            psi[channel] += (a - e) * math.log(a / e)
    return psi


def merchant_target_encoding(table, train_until, smoothing):
    n, bad = Counter(), Counter()
    for x in table:
        if x.merchant is not None and x.ts < train_until:
            n[x.merchant] += 1
            bad[x.merchant] += x.is_fraud
    prior = sum(bad.values()) / sum(n.values())
    encoding = {m: (bad[m] + smoothing * prior) / (n[m] + smoothing) for m in n}

    # does it separate the classes out of time?
    total, count = defaultdict(float), Counter()
    for x in table:
        if x.merchant is not None and x.ts >= train_until:
            total[x.is_fraud] += encoding.get(x.merchant, prior)
            count[x.is_fraud] += 1
    return {label: total[label] / count[label] for label in count}


def account_feature_rows(table, modulus, remainder, as_of):
    """Training rows for a slice of the accounts."""
    rows = []
    chosen = (x for x in table if x.account % modulus == remainder and x.ts < as_of)
    for account, group in groupby(chosen, key=lambda x: x.account):
        history = list(group)
        amounts = [x.amount_usd for x in history]
        rows.append(
            dict(
                account=account,
                n=len(history),
                mean=statistics.fmean(amounts),
                sd=statistics.pstdev(amounts),
                merchants=len({x.merchant for x in history if x.merchant}),
                decline_rate=sum(x.status == "declined" for x in history) / len(history),
                recency_days=(as_of - history[-1].ts).days,
                label=any(x.is_fraud for x in history),
            )
        )
    return rows


def fit_logistic_regression(table, since, until, learning_rate, steps):
    bias, w_score, w_amount = -5.0, 0.0, 0.0
    for _ in range(steps):
        g0 = g1 = g2 = 0.0
        n = 0
        for x in table:
            if x.risk_score is None or not since <= x.ts < until:
                continue
            size = math.log1p(x.amount_usd)
            error = sigmoid(bias + w_score * x.risk_score + w_amount * size) - x.is_fraud
            g0 += error
            g1 += error * x.risk_score
            g2 += error * size
            n += 1
        bias -= learning_rate * g0 / n
        w_score -= learning_rate * g1 / n
        w_amount -= learning_rate * g2 / n
    return bias, w_score, w_amount


def labelling_sample(table, k, min_score, seed):
    # reservoir sampling
    rng = random.Random(seed)
    sample = []
    risky = (x for x in table if x.risk_score is not None and x.risk_score >= min_score)
    for i, x in enumerate(risky):
        if i < k:
            sample.append((x.txn_id, x.risk_score))
        else:
            j = rng.randrange(i + 1)
            if j < k:
                sample[j] = (x.txn_id, x.risk_score)
    return sorted(sample)
