"""Fraud strategy: detection queues and rule tuning. Owner: Ines."""

import heapq
from collections import Counter, defaultdict
from dataclasses import dataclass
from datetime import timedelta
from typing import NamedTuple

from wide.batch8 import rulekit
from wide.batch8.common import APPROVED, DECLINED, is_sale, ranked, ratio
from wide.batch8.stats import Rate, RunningStats, haversine_km
from wide.batch8.windows import SlidingWindow, by_account, with_previous

QUEUE_LENGTH = 50


class Jump(NamedTuple):
    account: int
    txn_id: int
    km: float
    minutes: float


@dataclass
class RuleResult:
    rule: str
    alerts: int = 0
    caught: int = 0
    caught_usd: float = 0.0

    def record(self, p) -> None:
        self.alerts += 1
        if p.is_fraud:
            self.caught += 1
            self.caught_usd += p.amount_usd


def live_rule_performance(payments, since) -> list[RuleResult]:
    results = {name: RuleResult(name) for name in rulekit.LIVE_RULES}
    for p in payments:
        if p.ts < since:
            continue
        for name, rule in rulekit.LIVE_RULES.items():
            if rule(p):
                results[name].record(p)
    return list(results.values())


def backtest_candidate_rule(payments, since, conditions) -> dict:
    """Precision and recall of a proposed rule, given as in the rule engine's config."""
    rule = rulekit.from_config(conditions)
    outcomes = Counter((rule(p), p.is_fraud) for p in payments if p.ts >= since)
    tp, fp, fn = outcomes[True, True], outcomes[True, False], outcomes[False, True]
    return {"alerts": tp + fp, "precision": ratio(tp, tp + fp), "recall": ratio(tp, tp + fn)}


def velocity_queue(payments, since, minutes: int, limit: int):
    """Accounts with the most attempts inside any one window."""

    def peaks():
        for account, history in by_account(p for p in payments if p.ts >= since):
            window = SlidingWindow(timedelta(minutes=minutes))
            peak = 0
            for p in history:
                window.add(p.ts)
                peak = max(peak, len(window))
            if peak >= limit:
                yield account, peak

    return heapq.nsmallest(QUEUE_LENGTH, peaks(), key=lambda row: (-row[1], row[0]))


def impossible_journeys(payments, since, max_kmh: int = 900) -> list[Jump]:
    jumps = []
    for before, after in with_previous(p for p in payments if p.lat is not None and p.ts >= since):
        hours = (after.ts - before.ts).total_seconds() / 3600
        km = haversine_km(before.lat, before.lon, after.lat, after.lon)
        if km > 500 and km > max_kmh * hours:
            jumps.append(Jump(after.account, after.txn_id, km, hours * 60))
    jumps.sort(key=lambda jump: (jump.minutes, jump.txn_id))
    return jumps[:QUEUE_LENGTH]


def approved_after_declines(payments, since, run: int):
    """How often is the approval that ends a run of declines fraudulent?"""
    by_channel = defaultdict(Rate)
    account, streak = None, 0
    for p in payments:
        if p.account != account:
            account, streak = p.account, 0
        if p.status == DECLINED:
            streak += 1
            continue
        if streak >= run and p.status == APPROVED and p.ts >= since:
            by_channel[p.channel].observe(p.is_fraud)
        streak = 0
    return {channel: (rate.total, rate.hits) for channel, rate in by_channel.items()}


def out_of_character_spend(payments, since, sigmas: float):
    """Recent purchases that are far above what the account spent before `since`."""
    worst = []
    for account, history in by_account(filter(is_sale, payments)):
        baseline = RunningStats()
        for p in history:
            if p.ts < since:
                baseline.push(p.amount_usd)
            elif baseline.n >= 8 and baseline.stdev > 1:
                z = (p.amount_usd - baseline.mean) / baseline.stdev
                if z >= sigmas:
                    heapq.heappush(worst, (z, p.txn_id, account))
                    if len(worst) > QUEUE_LENGTH:
                        heapq.heappop(worst)
    return sorted(worst, reverse=True)


def first_use_of_device(payments, since, min_usd: int):
    """Fraud rates of larger payments from devices new to the account, and from known ones."""
    rates = {"new": Rate(), "known": Rate()}
    for _, history in by_account(payments):
        seen = set()
        for p in history:
            if p.device is None:
                continue
            if p.ts >= since and p.amount_usd >= min_usd:
                rates["known" if p.device in seen else "new"].observe(p.is_fraud)
            seen.add(p.device)
    return {group: (rate.total, rate.value) for group, rate in rates.items() if rate.total}


def card_testing_targets(payments, since, max_usd: int):
    """Merchants where many different cards are declined for tiny amounts."""
    cards = defaultdict(set)
    for p in payments:
        if (
            p.channel == "web"
            and p.status == DECLINED
            and p.amount_usd <= max_usd
            and p.ts >= since
        ):
            cards[p.merchant].add(p.card)
    return ranked({merchant: len(tried) for merchant, tried in cards.items()}, 25)


def common_point_of_purchase(payments, since, lookback_days: int):
    """Where were the cards that have since seen fraud used in the weeks before?"""
    compromised = {p.card for p in payments if p.is_fraud and p.ts >= since}
    start = since - timedelta(days=lookback_days)
    visitors = defaultdict(set)
    for p in payments:
        if start <= p.ts < since and is_sale(p):
            visitors[p.merchant].add(p.card)
    suspects = []
    for merchant, cards in visitors.items():
        hit = len(cards & compromised)
        if hit >= 2 and len(cards) >= 10:
            suspects.append((merchant, hit, len(cards), hit / len(cards)))
    return sorted(suspects, key=lambda s: (-s[3], s[0]))[:20]


def riskiest_segments(payments, since, min_count: int):
    segments = defaultdict(Rate)
    for p in payments:
        if p.kind == "purchase" and p.ts >= since:
            segments[p.mcc, p.channel].observe(p.is_fraud)
    rows = [
        (mcc, channel, rate.total, rate.wilson_lower())
        for (mcc, channel), rate in segments.items()
        if rate.total >= min_count and rate.hits
    ]
    return sorted(rows, key=lambda row: (-row[3], row[0], row[1]))[:15]


def manual_review_queue(payments, since, threshold: float):
    """Approved but suspicious, by expected loss."""
    candidates = (
        {"txn_id": p.txn_id, "account": p.account, "expected_loss": p.risk_score * p.amount_usd}
        for p in payments
        if p.ts >= since and p.status == APPROVED and (p.risk_score or 0) >= threshold
    )
    return heapq.nlargest(QUEUE_LENGTH, candidates, key=lambda c: (c["expected_loss"], c["txn_id"]))


def simulate_daily_cap(payments, since, cap_usd: int):
    """What a daily cap would have stopped. A stopped purchase does not use up the allowance."""
    stopped = stopped_fraud = 0
    current, spent = None, 0
    for p in payments:
        if p.ts < since or not is_sale(p):
            continue
        key = (p.account, p.ts.date())
        if key != current:
            current, spent = key, 0
        amount = round(p.amount_usd * 100)
        if spent + amount > cap_usd * 100:
            stopped += 1
            stopped_fraud += p.is_fraud
        else:
            spent += amount
    return {"stopped": stopped, "of_which_fraud": stopped_fraud}
