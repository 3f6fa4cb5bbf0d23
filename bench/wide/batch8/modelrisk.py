# Score monitoring, mostly lifted from Wei's notebooks.

import itertools as it
import math
import statistics as st
from collections import defaultdict

from wide.batch8.common import in_month
from wide.batch8.stats import Histogram, percentile


def score_calibration(txns, since, bins=10):
    n, pred, bad = [0] * bins, [0.0] * bins, [0] * bins
    for t in txns:
        if t.risk_score is None or t.ts < since:
            continue
        b = min(int(t.risk_score * bins), bins - 1)
        n[b] += 1
        pred[b] += t.risk_score
        bad[b] += t.is_fraud
    return [(b, n[b], pred[b] / n[b], bad[b] / n[b]) for b in range(bins) if n[b]]


def score_drift(txns, since):
    # PSI of recent scores against everything before. > 0.1 look, > 0.25 escalate
    edges = [0.05, 0.1, 0.2, 0.4, 0.7]
    ref, cur = Histogram(edges), Histogram(edges)
    for t in txns:
        if t.risk_score is not None:
            (cur if t.ts >= since else ref).add(t.risk_score)
    return sum((c - r) * math.log(c / r) for r, c in zip(ref.shares(), cur.shares()))


def score_auc(txns, month):
    # Mann-Whitney, ties count half
    xs = sorted(
        (t.risk_score, t.is_fraud) for t in in_month(txns, month) if t.risk_score is not None
    )
    u = pos = neg = 0
    for _, grp in it.groupby(xs, key=lambda x: x[0]):
        ys = [y for _, y in grp]
        p, q = sum(ys), len(ys) - sum(ys)
        u += p * (neg + q / 2)
        pos, neg = pos + p, neg + q
    return {"auc": u / (pos * neg) if pos and neg else None, "frauds": pos}


def cutoff_tradeoff(txns, since, cutoffs):
    out = {c: {"blocked": 0, "fraud_usd": 0.0, "good_usd": 0.0} for c in cutoffs}
    for t in txns:
        if t.ts >= since and t.status == "approved" and t.risk_score is not None:
            for c in cutoffs:
                if t.risk_score >= c:
                    out[c]["blocked"] += 1
                    out[c]["fraud_usd" if t.is_fraud else "good_usd"] += t.amount_usd
    return out


def ticket_size_quantiles(txns, since):
    xs = defaultdict(list)
    for t in txns:
        if t.ts >= since and t.status == "approved":
            xs[t.kind].append(t.amount_usd)
    out = {}
    for kind, v in xs.items():
        v.sort()
        out[kind] = (st.median(v), percentile(v, 0.9), percentile(v, 0.99))
    return out


def fit_challenger(txns, since, lr):
    # one pass of SGD logistic regression, as a sanity baseline for the vendor's score
    w = [-5.0, 0.0, 0.0, 0.0, 0.0]
    for t in txns:
        if t.ts < since or t.risk_score is None:
            continue
        x = (
            1.0,
            t.risk_score,
            math.log1p(t.amount_usd) / 10,
            t.country != t.home_country,
            t.channel == "web",
        )
        err = t.is_fraud - 1 / (1 + math.exp(-sum(a * b for a, b in zip(w, x))))
        w = [a + lr * err * b for a, b in zip(w, x)]
    return dict(zip(["bias", "score", "log_amount", "abroad", "web"], w))
