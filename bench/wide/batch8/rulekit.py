"""Offline copies of the authorisation rules, for backtests. Rules combine with &, | and ~."""

import operator

from wide.batch8.common import HIGH_RISK_MCC, REMOTE_CHANNELS, is_abroad

OPERATORS = {
    "==": operator.eq,
    "!=": operator.ne,
    ">=": operator.ge,
    "<": operator.lt,
    "in": lambda a, b: a in b,
}


class Rule:
    def __init__(self, test):
        self.test = test

    def __call__(self, p):
        return self.test(p)

    def __and__(self, other):
        return Rule(lambda p: self(p) and other(p))

    def __or__(self, other):
        return Rule(lambda p: self(p) or other(p))

    def __invert__(self):
        return Rule(lambda p: not self(p))


def field(name, op, value):
    """A comparison. A missing value never matches."""
    compare = OPERATORS[op]

    def test(p):
        found = getattr(p, name)
        return found is not None and compare(found, value)

    return Rule(test)


def from_config(conditions):
    tests = [field(*condition) for condition in conditions]
    return Rule(lambda p: all(test(p) for test in tests))


abroad = Rule(is_abroad)
remote = field("channel", "in", REMOTE_CHANNELS)
night = Rule(lambda p: p.ts.hour < 5)
scored = Rule(lambda p: p.risk_score is not None)

LIVE_RULES = {
    "R01 high score": field("risk_score", ">=", 0.8),
    "R04 remote abroad": remote & abroad & field("amount_usd", ">=", 150),
    "R07 risky category": field("mcc", "in", HIGH_RISK_MCC) & (night | abroad),
    "R09 night cash": field("kind", "==", "withdrawal") & night & field("amount_usd", ">=", 300),
    "R12 unscored": ~scored & field("amount_usd", ">=", 500),
}
