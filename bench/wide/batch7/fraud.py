"""Detectors, and backtests of the rule set."""

from collections import Counter, defaultdict
from datetime import timedelta
from itertools import pairwise

from wide.batch7.constants import MICRO_PAYMENT_USD, REVIEW_LIMIT
from wide.batch7.frames import by_account, histories, top_items, top_pairs
from wide.batch7.models import Alert
from wide.batch7.predicates import is_approved, is_declined, is_sale
from wide.batch7.reports import ReviewQueue
from wide.batch7.rulekit import AfterDeclines, Engine, HighScore, Velocity
from wide.batch7.util import haversine_km
from wide.batch7.windows import Ewma, SlidingWindow


class Detector:
    """One instance watches one account. `score` returns a number to raise an alert, or None."""

    def score(self, p):
        raise NotImplementedError

    @classmethod
    def scan(cls, payments, since, **settings):
        queue = ReviewQueue()
        for account, rows in by_account(payments):
            detector = cls(**settings)
            for p in rows:
                score = detector.score(p)
                if score is not None and p.ts >= since:
                    queue.offer(Alert(account, p.txn_id, score))
        return queue.summary()


class TravelDetector(Detector):
    MIN_KM = 500

    def __init__(self, max_kmh):
        self.max_kmh = max_kmh
        self.last = None

    def score(self, p):
        if p.lat is None:
            return None
        last, self.last = self.last, p
        if last is None:
            return None
        km = haversine_km(last.lat, last.lon, p.lat, p.lon)
        hours = (p.ts - last.ts).total_seconds() / 3600
        return km if km > self.MIN_KM and km > self.max_kmh * hours else None


class SpikeDetector(Detector):
    WARM_UP = 5

    def __init__(self, factor, alpha=0.2):
        self.factor = factor
        self.usual = Ewma(alpha)

    def score(self, p):
        if not is_sale(p):
            return None
        multiple = p.amount_usd / self.usual.value if self.usual.samples >= self.WARM_UP else 0
        self.usual.update(p.amount_usd)
        return multiple if multiple >= self.factor else None


def backtest_rules(payments, thresholds):
    results = Engine.from_config(thresholds).backtest(payments)
    return {name: (m.tp, m.fp, m.precision, m.recall) for name, m in results.items()}


def alert_load_by_day(payments, since, velocity, declines, score):
    """How many alerts of each severity this rule set would have sent to the reviewers."""
    engine = Engine([Velocity(velocity), AfterDeclines(declines), HighScore(score)])
    load = defaultdict(Counter)
    for p, fired in engine.replay(payments):
        if fired and p.ts >= since:
            worst = max(rule.severity for rule in fired)
            load[p.ts.date().isoformat()][worst.name] += 1
    return {day: dict(counts) for day, counts in sorted(load.items())}


def card_velocity_peaks(payments, since, minutes):
    windows = defaultdict(lambda: SlidingWindow(timedelta(minutes=minutes)))
    peak = Counter()
    for p in payments:
        if p.ts >= since:
            window = windows[p.card]
            window.add(p.ts)
            peak[p.card] = max(peak[p.card], len(window))
    return top_items(peak, REVIEW_LIMIT)


def impossible_travel(payments, since, max_kmh):
    return TravelDetector.scan(payments, since, max_kmh=max_kmh)


def spend_spikes(payments, since, factor):
    return SpikeDetector.scan(payments, since, factor=factor)


def card_testing(payments, since, minutes, min_usd):
    """A real purchase soon after small or declined attempts on the same account."""
    queue = ReviewQueue()
    for account, rows in by_account(payments):
        probes = SlidingWindow(timedelta(minutes=minutes))
        for p in rows:
            if p.kind != "purchase" or p.ts < since:
                continue
            if is_declined(p) or p.amount_usd < MICRO_PAYMENT_USD:
                probes.add(p.ts)
            elif is_approved(p) and p.amount_usd >= min_usd:
                probes.expire(p.ts)
                if len(probes) > 0:
                    queue.offer(Alert(account, p.txn_id, len(probes)))
    return queue.summary()


def new_device_cashouts(payments, since, min_usd):
    """An account that we know sends money from a device that it has never used."""
    queue = ReviewQueue()
    for account, history in histories(payments):
        known = set()
        for p in history:
            if p.device is None or p.device in known:
                continue
            if known and p.kind == "transfer" and p.amount_usd >= min_usd and p.ts >= since:
                queue.offer(Alert(account, p.txn_id, p.amount_usd))
            known.add(p.device)
    return queue.summary()


def repeat_charges(payments, since, seconds):
    """Back-to-back sales on one card at one merchant, which customers dispute as duplicates."""
    count, usd = 0, 0.0
    prev = None
    for p in payments:
        if not is_sale(p) or p.ts < since:
            continue
        if prev is not None and (prev.account, prev.card, prev.merchant) == (
            p.account,
            p.card,
            p.merchant,
        ):
            if (p.ts - prev.ts).total_seconds() <= seconds:
                count += 1
                usd += p.amount_usd
        prev = p
    return {"repeats": count, "usd": round(usd, 2)}


def woken_accounts(payments, since, quiet_days):
    def wakings():
        for a, b in pairwise(payments):
            if a.account == b.account and b.ts >= since and (b.ts - a.ts).days >= quiet_days:
                yield (b.account, b.txn_id), b.amount_usd

    return [(*key, usd) for key, usd in top_pairs(wakings(), REVIEW_LIMIT)]
