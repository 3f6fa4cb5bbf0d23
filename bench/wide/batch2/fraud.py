"""Jobs of the fraud and risk teams."""

import heapq
import math
import operator
from collections import Counter, defaultdict, deque
from datetime import timedelta
from itertools import groupby

OPS = {">": operator.gt, "<": operator.lt, "==": operator.eq, "!=": operator.ne}


def decline_runs_then_approval(txns, run):
    """Cards that got through after several declines in a row."""
    streak = defaultdict(int)
    hits = []
    for t in txns:
        if t.status == "declined":
            streak[t.card] += 1
            continue
        before = streak.pop(t.card, 0)
        if t.status == "approved" and before >= run:
            hits.append((t.amount_usd, t.txn_id, t.card, before))
    return sorted(hits, reverse=True)[:200]


def backtest_rulebook(txns, rules, since):
    results = {name: {"hits": 0, "fraud": 0} for name in rules}
    for t in txns:
        if t.ts < since:
            continue
        for name, conditions in rules.items():
            if all(OPS[op](getattr(t, field), value) for field, op, value in conditions):
                results[name]["hits"] += 1
                results[name]["fraud"] += t.is_fraud
    return results


def scorecard_bands(txns, intercept, w_amount, w_abroad):
    def probability(t):
        z = intercept + w_amount * math.log1p(t.amount_usd)
        z += 3.0 * (t.risk_score if t.risk_score is not None else 0.1)
        if t.country != t.home_country:
            z += w_abroad
        if t.ts.hour < 5:
            z += 0.4
        return 1 / (1 + math.exp(-z))

    seen, bad = Counter(), Counter()
    for t in txns:
        if t.kind == "purchase":
            band = int(probability(t) * 20)
            seen[band] += 1
            bad[band] += int(t.is_fraud)
    return [(band, seen[band], bad[band] / seen[band]) for band in sorted(seen)]


def devices_touching_fraud(txns, since, top):
    tainted = {t.device for t in txns if t.is_fraud and t.device and t.ts >= since}
    users = defaultdict(set)
    for t in txns:
        if t.device in tainted:
            users[t.device].add(t.account)
    ranked = sorted(users, key=lambda d: (-len(users[d]), d))
    return [(d, len(users[d])) for d in ranked[:top]]


def peak_spend_in_window(txns, hours):
    span = timedelta(hours=hours)
    peaks = []
    for account, history in groupby(txns, key=lambda t: t.account):
        window = deque()
        cents = peak = 0
        for t in history:
            if t.kind != "purchase" or t.status != "approved":
                continue
            value = round(t.amount_usd * 100)
            window.append((t.ts, value))
            cents += value
            while t.ts - window[0][0] > span:
                cents -= window.popleft()[1]
            peak = max(peak, cents)
        if peak:
            peaks.append((peak, account))
    return [(account, peak / 100) for peak, account in heapq.nlargest(100, peaks)]


def country_hops(txns, minutes):
    hops = Counter()
    last = None
    for t in txns:
        if t.channel not in ("pos", "atm"):
            continue
        if last is not None and last.account == t.account and last.country != t.country:
            if (t.ts - last.ts).total_seconds() <= minutes * 60:
                hops[last.country, t.country] += 1
        last = t
    return dict(hops)


def review_queue(txns, since, until, size):
    candidates = (
        (t.risk_score * t.amount_usd, t.txn_id, t.account, t.descriptor)
        for t in txns
        if since <= t.ts < until and t.status == "approved" and t.risk_score is not None
    )
    return heapq.nlargest(size, candidates)


def cards_exposed_at_merchant(txns, merchant, since, until):
    """After a breach: what fraud has there been since on the cards used there?"""
    exposed = set()
    for t in txns:
        if t.merchant == merchant and since <= t.ts < until:
            exposed.add(t.card)
    losses = {}
    for t in txns:
        if t.is_fraud and t.ts >= until and t.card in exposed:
            n, usd = losses.get(t.channel, (0, 0.0))
            losses[t.channel] = (n + 1, usd + t.amount_usd)
    return losses


def fraud_rate_on_first_device_use(txns, since):
    known = set()
    tally = {"new": [0, 0], "known": [0, 0]}
    for t in txns:
        if t.device is None:
            continue
        pair = (t.account, t.device)
        if t.ts >= since:
            cell = tally["known" if pair in known else "new"]
            cell[0] += 1
            cell[1] += t.is_fraud
        known.add(pair)
    return {label: (n, bad / n) for label, (n, bad) in tally.items() if n}


def account_ip_history(txns, account, since):
    ips = {}
    for t in txns:
        if t.account == account and t.ip and t.ts >= since:
            entry = ips.setdefault(t.ip, {"first": t.ts, "last": t.ts, "n": 0, "declined": 0})
            entry["last"] = t.ts
            entry["n"] += 1
            if t.status == "declined":
                entry["declined"] += 1
    return sorted(ips.items(), key=lambda kv: (-kv[1]["n"], kv[0]))[:100]
