"""Jobs of the card controls team and its data scientists."""

import math
import statistics
from collections import Counter, defaultdict, deque
from dataclasses import dataclass
from datetime import datetime, timedelta
from itertools import groupby, pairwise
from operator import attrgetter


def category_block_preview(txns, since, blocked, allow_under):
    """What blocking some categories would have cost and saved."""
    out = {}
    for t in txns:
        if t.mcc not in blocked or t.ts < since:
            continue
        if t.kind != "purchase" or t.status != "approved" or t.amount_usd < allow_under:
            continue
        if t.mcc not in out:
            out[t.mcc] = {"blocked": 0, "good_usd": 0.0, "fraud_usd": 0.0}
        out[t.mcc]["blocked"] += 1
        out[t.mcc]["fraud_usd" if t.is_fraud else "good_usd"] += t.amount_usd
    return out


def pin_lockout_preview(txns, since, hours):
    """Good payments we would lose by freezing a card after a wrong PIN."""
    freeze = timedelta(hours=hours)
    last_wrong = {}
    lost = Counter()
    for t in txns:
        if t.ts < since:
            continue
        key = (t.account, t.card)
        if t.decline_reason == "wrong_pin":
            last_wrong[key] = t.ts
        elif t.status == "approved" and key in last_wrong and t.ts - last_wrong[key] <= freeze:
            lost[t.channel, t.is_fraud] += 1
    return dict(lost)


def tap_limit_prompts(txns, countries, tap_limit, taps_allowed):
    """How often the till would ask for a PIN: over the limit, or too many taps in a row."""
    taps = defaultdict(int)
    outcome = {"tap": 0, "over limit": 0, "too many taps": 0}
    for t in txns:
        if t.channel == "pos" and t.status == "approved" and t.home_country in countries:
            card = t.account, t.card
            if t.amount_usd > tap_limit:
                outcome["over limit"] += 1
                taps[card] = 0
            elif taps[card] >= taps_allowed:
                outcome["too many taps"] += 1
                taps[card] = 0
            else:
                outcome["tap"] += 1
                taps[card] += 1
    return outcome


def _tokens(t, big):
    yield f"channel={t.channel}"
    yield f"country={t.country}"
    if t.mcc is not None:
        yield f"mcc={t.mcc}"
    if t.amount_usd >= big:
        yield "big"


def naive_bayes_weights(txns, start, end, big, alpha):
    counts = {True: Counter(), False: Counter()}
    totals = Counter()
    for t in txns:
        if start <= t.ts < end:
            totals[t.is_fraud] += 1
            counts[t.is_fraud].update(_tokens(t, big))

    def log_p(token, label):
        return math.log((counts[label][token] + alpha) / (totals[label] + 2 * alpha))

    vocabulary = sorted(counts[True].keys() | counts[False].keys())
    return {token: log_p(token, True) - log_p(token, False) for token in vocabulary}


def best_amount_splits(txns, channel, step, buckets):
    """The three thresholds on amount that leave the least Gini impurity."""
    n = [0] * buckets
    bad = [0] * buckets
    for t in txns:
        if t.channel != channel:
            continue
        b = min(int(t.amount_usd // step), buckets - 1)
        n[b] += 1
        if t.is_fraud:
            bad[b] += 1

    def gini(frauds, size):
        return 2 * frauds * (size - frauds) / size

    splits = []
    for b in range(buckets - 1):
        left, right = sum(n[: b + 1]), sum(n[b + 1 :])
        if n[b] and right:
            impurity = gini(sum(bad[: b + 1]), left) + gini(sum(bad[b + 1 :]), right)
            splits.append((impurity, (b + 1) * step))
    return sorted(splits)[:3]


class Running:
    def __init__(self):
        self.n = 0
        self.mean = 0.0
        self.m2 = 0.0

    def push(self, x):
        self.n += 1
        delta = x - self.mean
        self.mean += delta / self.n
        self.m2 += delta * (x - self.mean)

    @property
    def std(self):
        return math.sqrt(self.m2 / self.n)


def fit_standard_scaler(txns, start, end):
    """Means and deviations of the model's inputs, for each channel."""
    stats = defaultdict(Running)
    for t in txns:
        if not start <= t.ts < end:
            continue
        stats[t.channel, "log_amount"].push(math.log1p(t.amount_usd))
        stats[t.channel, "latency"].push(t.latency_ms)
        if t.risk_score is not None:
            stats[t.channel, "score"].push(t.risk_score)
    return {key: (s.n, s.mean, s.std) for key, s in stats.items()}


def new_category_lift(txns, since):
    """Is an account's first purchase in a category likelier to be fraud?"""
    table = {"first": [0, 0], "familiar": [0, 0]}
    current, seen = None, set()
    for t in txns:
        if t.account != current:
            current, seen = t.account, set()
        if t.kind != "purchase":
            continue
        if t.ts >= since:
            cell = table["familiar" if t.mcc in seen else "first"]
            cell[0] += 1
            cell[1] += t.is_fraud
        seen.add(t.mcc)
    return {name: (n, bad / n) for name, (n, bad) in table.items() if n}


def escalating_purchases(txns, factor, minutes, top):
    """Accounts whose purchases jump in size in quick succession."""
    gap = timedelta(minutes=minutes)
    found = []
    for account, history in groupby(txns, key=attrgetter("account")):
        purchases = [t for t in history if t.kind == "purchase"]
        jumps = [
            b.amount_usd
            for a, b in pairwise(purchases)
            if b.ts - a.ts <= gap and b.amount_usd >= factor * a.amount_usd
        ]
        if jumps:
            found.append((account, len(jumps), max(jumps)))
    found.sort(key=lambda row: (-row[1], -row[2], row[0]))
    return found[:top]


@dataclass
class CardProfile:
    first_seen: datetime
    last_seen: datetime
    attempts: int = 0
    declined: int = 0
    abroad: int = 0
    usd: float = 0.0

    @property
    def trouble(self) -> float:
        return (2 * self.declined + self.abroad) / self.attempts


def reissue_candidates(txns, since: datetime, min_attempts: int, top: int):
    """Cards with the most declines and foreign use for their size."""
    profiles: dict[str, CardProfile] = {}
    for t in txns:
        if t.ts < since:
            continue
        p = profiles.get(t.card)
        if p is None:
            p = profiles[t.card] = CardProfile(t.ts, t.ts)
        p.first_seen = min(p.first_seen, t.ts)
        p.last_seen = max(p.last_seen, t.ts)
        p.attempts += 1
        p.usd += t.amount_usd
        if t.status == "declined":
            p.declined += 1
        if t.country != t.home_country:
            p.abroad += 1
    busy = [(card, p) for card, p in profiles.items() if p.attempts >= min_attempts]
    busy.sort(key=lambda item: (-item[1].trouble, item[0]))
    return [(card, p.trouble, p.usd, p.first_seen, p.last_seen) for card, p in busy[:top]]


def score_against_recent_scores(txns, lookback, jump):
    """Payments that score well above the account's last few."""
    hits = Counter()
    for _, history in groupby(txns, key=lambda t: t.account):
        recent = deque(maxlen=lookback)
        for t in history:
            if t.risk_score is None:
                continue
            if len(recent) == lookback and t.risk_score > statistics.fmean(recent) + jump:
                hits[t.kind, t.is_fraud] += 1
            recent.append(t.risk_score)
    return dict(hits)
