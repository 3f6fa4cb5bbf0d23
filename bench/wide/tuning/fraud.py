"""Fraud rules and their back-tests."""

import heapq
import math
import operator
from collections import Counter, defaultdict, deque
from datetime import timedelta
from itertools import groupby

OPS = {">": operator.gt, "<": operator.lt, "==": operator.eq, "!=": operator.ne}


def backtest_simple_rule(table, min_usd, min_score):
    hits = caught = 0
    saved = 0.0
    for t in table:
        if t.amount_usd > min_usd and t.risk_score is not None and t.risk_score > min_score:
            hits += 1
            if t.is_fraud:
                caught += 1
                saved += t.amount_usd
    return {"hits": hits, "caught": caught, "saved_usd": round(saved, 2)}


def matches(txn, conditions):
    for field, op, value in conditions:
        actual = getattr(txn, field)
        if actual is None or not OPS[op](actual, value):
            return False
    return True


def backtest_rulebook(table, rules):
    """rules: {name: [(field, op, value), ...]}; all conditions of a rule must hold."""
    report = {name: {"fired": 0, "fraud": 0} for name in rules}
    for txn in table:
        for name, conditions in rules.items():
            if matches(txn, conditions):
                report[name]["fired"] += 1
                report[name]["fraud"] += txn.is_fraud
    return report


def velocity_breaches(table, minutes, limit):
    window = timedelta(minutes=minutes)
    recent = deque()
    current = None
    breaches = Counter()
    for t in table:
        if t.account != current:
            current = t.account
            recent.clear()
        recent.append(t.ts)
        while t.ts - recent[0] > window:
            recent.popleft()
        if len(recent) > limit:
            breaches[t.channel] += 1
    return dict(breaches)


def haversine_km(lat1, lon1, lat2, lon2):
    p1, p2 = math.radians(lat1), math.radians(lat2)
    a = math.sin((p2 - p1) / 2) ** 2
    a += math.cos(p1) * math.cos(p2) * math.sin(math.radians(lon2 - lon1) / 2) ** 2
    return 2 * 6371.0 * math.asin(math.sqrt(a))


def impossible_travel(table, max_kmh, min_km):
    prev = None
    routes = Counter()
    for t in table:
        if t.lat is None:
            continue
        if prev is not None and prev.account == t.account:
            km = haversine_km(prev.lat, prev.lon, t.lat, t.lon)
            hours = (t.ts - prev.ts).total_seconds() / 3600
            if km > min_km and km > max_kmh * hours:
                routes[prev.country, t.country] += 1
        prev = t
    return routes


def card_testing(table, small_usd, big_usd, hours):
    # a small probe, then the real thing on the same card
    last_on_card = {}
    found = []
    for t in table:
        if t.kind != "purchase":
            continue
        before = last_on_card.get(t.card)
        if before and before[1] < small_usd and t.amount_usd > big_usd:
            if t.ts - before[0] <= timedelta(hours=hours):
                found.append((t.amount_usd, t.txn_id, t.card))
        last_on_card[t.card] = (t.ts, t.amount_usd)
    return sorted(found, reverse=True)[:200]


def approved_after_declines(table, streak):
    out = defaultdict(lambda: [0, 0])
    for _, txns in groupby(table, key=lambda t: t.account):
        run = 0
        for t in txns:
            if t.status == "declined":
                run += 1
                continue
            if run >= streak and t.status == "approved":
                out[t.kind][0] += 1
                out[t.kind][1] += int(t.is_fraud)
            run = 0
    return dict(out)


def fraud_bps_by_category(table, since, until):
    volume = defaultdict(float)
    lost = defaultdict(float)
    for t in table:
        if t.kind == "purchase" and t.status == "approved" and since <= t.ts < until:
            volume[t.mcc] += t.amount_usd
            if t.is_fraud:
                lost[t.mcc] += t.amount_usd
    return {mcc: 10_000 * lost[mcc] / usd for mcc, usd in sorted(volume.items())}


def common_point_of_purchase(table, since, until, min_cards):
    """Where did cards that were defrauded after the period shop during it?"""
    defrauded = {t.card for t in table if t.is_fraud and t.ts >= until}
    cards_at = defaultdict(set)
    for t in table:
        if t.merchant and since <= t.ts < until:
            cards_at[t.merchant].add(t.card)
    suspects = []
    for merchant, cards in cards_at.items():
        if len(cards) >= min_cards:
            suspects.append((len(cards & defrauded) / len(cards), merchant, len(cards)))
    return heapq.nlargest(25, suspects)


def first_time_abroad(table, min_usd):
    account, seen = None, set()
    alerts, frauds = Counter(), Counter()
    for row in table:
        if row.account != account:
            account, seen = row.account, {row.home_country}
        if row.country not in seen:
            seen.add(row.country)
            if row.amount_usd >= min_usd:
                alerts[row.country] += 1
                frauds[row.country] += row.is_fraud
    return [(c, alerts[c], frauds[c]) for c in sorted(alerts)]
