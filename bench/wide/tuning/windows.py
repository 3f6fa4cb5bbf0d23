"""Behaviour over time within each account."""

from collections import Counter, defaultdict, deque
from dataclasses import dataclass
from datetime import timedelta
from itertools import groupby, pairwise
from math import sqrt
from operator import attrgetter
from statistics import median


def by_account(table):
    for account, group in groupby(table, key=attrgetter("account")):
        yield account, list(group)


def rolling_limit_impact(table, hours, limit_usd):
    """How many payments, and customers, would a rolling spending limit have hit?"""
    span = timedelta(hours=hours)
    payments = customers = 0
    for _, history in by_account(table):
        window, spent, hit = deque(), 0.0, 0
        for e in history:
            if e.kind != "purchase" or e.status != "approved":
                continue
            window.append(e)
            spent += e.amount_usd
            while e.ts - window[0].ts > span:
                spent -= window.popleft().amount_usd
            hit += spent > limit_usd
        payments += hit
        customers += hit > 0
    return {"payments": payments, "customers": customers}


@dataclass
class Running:
    n: int = 0
    mean: float = 0.0
    m2: float = 0.0

    def push(self, value):
        self.n += 1
        delta = value - self.mean
        self.mean += delta / self.n
        self.m2 += delta * (value - self.mean)

    def stdev(self):
        return sqrt(self.m2 / (self.n - 1))


def amount_outliers(table, sigmas, min_history):
    stats = defaultdict(Running)
    flagged = Counter()
    for e in table:
        s = stats[e.account]
        if s.n >= min_history and e.amount_usd > s.mean + sigmas * s.stdev():
            flagged[e.kind] += 1
        s.push(e.amount_usd)
    return flagged


def ewma_spikes(table, alpha, factor):
    account = None
    spikes = frauds = 0
    for e in table:
        if e.account != account:
            account, level = e.account, e.amount_usd
            continue
        if e.amount_usd > factor * level:
            spikes += 1
            frauds += e.is_fraud
        level = alpha * e.amount_usd + (1 - alpha) * level
    return spikes, frauds


def session_lengths(table, idle_minutes):
    idle = timedelta(minutes=idle_minutes)
    lengths = Counter()
    size, last = 0, None
    for e in table:
        if last is not None and (e.account != last.account or e.ts - last.ts > idle):
            lengths[min(size, 20)] += 1
            size = 0
        size += 1
        last = e
    if size:
        lengths[min(size, 20)] += 1
    return sorted(lengths.items())


def longest_daily_streaks(table, kind, n):
    best = []
    for account, history in by_account(table):
        days = sorted({e.ts.toordinal() for e in history if e.kind == kind})
        if not days:
            continue
        longest = run = 1
        for a, b in pairwise(days):
            run = run + 1 if b == a + 1 else 1
            longest = max(longest, run)
        best.append((account, longest))
    return sorted(best, key=lambda x: (-x[1], x[0]))[:n]


def what_follows_what(table, within_hours):
    transitions = Counter(
        (a.kind, b.kind)
        for a, b in pairwise(table)
        if a.account == b.account and (b.ts - a.ts).total_seconds() <= within_hours * 3600
    )
    return sorted(transitions.items())


def spend_jump_against_own_median(table, since, factor):
    jumps = []
    for account, history in by_account(table):
        past = [e.amount_usd for e in history if e.ts < since]
        recent = [e.amount_usd for e in history if e.ts >= since]
        if len(past) >= 10 and len(recent) >= 3:
            usual, now = median(past), median(recent)
            if now > factor * usual:
                jumps.append((now / usual, account, usual, now))
    return sorted(jumps, reverse=True)[:100]


def overdraft_simulation(table, opening_usd, overdraft_usd):
    # Replay everyone from the same opening balance, refusing what the overdraft would not cover.
    refused = Counter()
    for _, history in by_account(table):
        balance = opening_usd
        for e in history:
            if e.status != "approved":
                continue
            if e.kind in ("deposit", "refund"):
                balance += e.amount_usd
            elif balance - e.amount_usd < -overdraft_usd:
                refused[e.kind] += 1
            else:
                balance -= e.amount_usd
    return dict(refused)


def retry_recovery(table, minutes):
    """After a decline, was the customer's next attempt soon, and did it go through?"""
    outcome = defaultdict(lambda: {"declines": 0, "retried": 0, "recovered": 0})
    pending = None
    for e in table:
        if (
            pending
            and pending.account == e.account
            and e.ts - pending.ts <= timedelta(minutes=minutes)
        ):
            outcome[pending.decline_reason]["retried"] += 1
            if e.status == "approved":
                outcome[pending.decline_reason]["recovered"] += 1
        pending = None
        if e.status == "declined":
            outcome[e.decline_reason]["declines"] += 1
            pending = e
    return dict(outcome)
