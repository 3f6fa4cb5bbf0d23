"""Fraud rules, and the engine that replays them over history."""

from abc import ABC, abstractmethod
from datetime import timedelta

from wide.batch7 import predicates
from wide.batch7.constants import Severity
from wide.batch7.stats import Confusion
from wide.batch7.windows import SlidingWindow

RULES = {}


def register(cls):
    RULES[cls.name] = cls
    return cls


class Rule(ABC):
    name = ""
    severity = Severity.LOW

    def reset(self):
        """Called before the first payment of each account."""

    @abstractmethod
    def fires(self, p) -> bool:
        """Called once for each payment, in time order."""


class ThresholdRule(Rule):
    def __init__(self, threshold):
        self.threshold = threshold

    @abstractmethod
    def measure(self, p):
        """The number to hold against the threshold, or None if the rule does not apply."""

    def fires(self, p):
        value = self.measure(p)
        return value is not None and value >= self.threshold


@register
class HighScore(ThresholdRule):
    name = "high_score"
    severity = Severity.HIGH

    def measure(self, p):
        return p.risk_score


@register
class LargeAbroad(ThresholdRule):
    name = "large_abroad"
    severity = Severity.MEDIUM

    def measure(self, p):
        return p.amount_usd if predicates.is_abroad(p) else None


@register
class RestrictedOnline(ThresholdRule):
    name = "restricted_online"

    def measure(self, p):
        if predicates.is_remote(p) and predicates.is_high_risk_merchant(p):
            return p.amount_usd
        return None


@register
class Velocity(ThresholdRule):
    name = "velocity"
    severity = Severity.MEDIUM

    def __init__(self, threshold, span=timedelta(hours=1)):
        super().__init__(threshold)
        self.span = span
        self.reset()

    def reset(self):
        self.window = SlidingWindow(self.span)

    def measure(self, p):
        self.window.add(p.ts)
        return len(self.window)


@register
class AfterDeclines(ThresholdRule):
    """Measures the run of declines that came just before this payment."""

    name = "after_declines"
    severity = Severity.HIGH
    streak = 0

    def reset(self):
        self.streak = 0

    def measure(self, p):
        before = self.streak
        self.streak = before + 1 if predicates.is_declined(p) else 0
        return before


class Engine:
    def __init__(self, rules):
        self.rules = list(rules)

    @classmethod
    def from_config(cls, thresholds):
        return cls(RULES[name](threshold) for name, threshold in thresholds.items())

    def replay(self, payments):
        """Yields each payment with the rules that it set off."""
        account = None
        for p in payments:
            if p.account != account:
                account = p.account
                for rule in self.rules:
                    rule.reset()
            yield p, [rule for rule in self.rules if rule.fires(p)]

    def backtest(self, payments):
        results = {rule.name: Confusion() for rule in self.rules}
        for p, fired in self.replay(payments):
            for rule in self.rules:
                results[rule.name].record(rule in fired, p.is_fraud)
        return results
