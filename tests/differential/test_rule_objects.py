"""Callable objects that hold and call one another give CPython's answer."""

import random

import pytest
import random_passed_objects
from harness import check, split

CLASSES = """
import functools, operator
from collections import Counter, defaultdict, deque

class Rule:
    def __call__(self, t): return self.check(t)
    def __and__(self, other): return Both(self, other)
    def __invert__(self): return Not(self)

class Over(Rule):
    def __init__(self, limit): self.limit = limit
    def check(self, t): return t.amount_usd > self.limit

class Velocity(Rule):
    def __init__(self): self.recent = defaultdict(lambda: deque(maxlen=2))
    def check(self, t):
        self.recent[t.account].append(t.txn_id)
        return len(self.recent[t.account]) == 2

class Rising(Rule):
    def __init__(self): self.seen = defaultdict(list)
    def check(self, t):
        self.seen[t.account].append(t.amount_usd)
        return self.seen[t.account][-2:] == sorted(self.seen[t.account][-2:])

class Where(Rule):
    def __init__(self, test): self.test = test
    def check(self, t): return bool(self.test(t))

class Both(Rule):
    def __init__(self, a, b): self.a, self.b = a, b
    def check(self, t): return self.a(t) and self.b(t)

class Not(Rule):
    def __init__(self, inner): self.inner = inner
    def __call__(self, t): return not self.inner(t)

class AnyOf(Rule):
    def __init__(self, *rules): self.rules = rules
    def check(self, t): return any(rule(t) for rule in self.rules[:3])

class Counted(Rule):
    def __init__(self, inner): self.rules, self.hits = {"it": inner}, Counter()
    def __call__(self, t):
        self.hits[t.account % 3] += (hit := self.rules["it"](t))
        return hit

def above(limit, t): return t.txn_id % 7 > limit
"""
LEAVES = [
    *("Over(50)", "Velocity()", "Rising()", "Where(lambda t: t.txn_id % 3)"),
    *("Where(functools.partial(above, 2))", "Where(operator.attrgetter('account'))"),
    "Where(Velocity().check)",
]
FORKS = "Both({}, {})", "({} & {})", "(~{})", "AnyOf({}, {})", "Counted({})", "Where({})"
USES = [
    "sum(rule(t) for t in txns)",
    "[t.txn_id for t in txns if rule(t)]",
    "len(list(filter(rule, txns)))",
    "Counter(each(t) for t in txns for each in [rule, Over(9)])",
]


def job(rule, use=USES[0]):
    return f"{CLASSES}\ndef job(txns):\n    rule = {rule}\n    return {use}\n"


def draw_rule(r, depth):
    if depth == 0:
        return r.choice(LEAVES)
    return r.choice(FORKS).format(draw_rule(r, depth - 1), draw_rule(r, r.randrange(depth)))


def test_a_rule_that_calls_a_rule_with_a_factory():
    assert not check(job("Both(Over(5), Velocity())"), cuts=[40]).exception


def test_a_slice_of_what_may_be_a_function():
    source = """
        def job(txns):
            parts = [lambda t: t.txn_id, (1, 2, 3)]
            return {parts[1 - (t.txn_id < 0)][t.txn_id % 3 :] for t in txns}
    """
    assert not check(source, cuts=[40]).exception


@pytest.mark.parametrize("seed", range(20))
def test_rules_of_rules(seed):
    r = random.Random(seed)
    assert not check(job(draw_rule(r, r.randint(1, 3)), r.choice(USES)), cuts=[40]).exception


def test_a_loop_that_stops_often_finds_its_classes_once():
    def attempts(stops):
        before = split("def job(txns): pass").probes.get("frontend.another_attempt", 0)
        may_stop = f"(i % 300 or i >= {stops} or len(dir(1)) > 0)"
        use = f"sum(rule(t) and {may_stop} for i, t in enumerate(txns))"
        run = split(job("AnyOf(Both(~AnyOf(~Over(-1e9)), Over(-1e9)))", use))
        return run.probes["frontend.another_attempt"] - before

    assert attempts(1500) < 1.5 * attempts(1)


@pytest.mark.parametrize("seed", range(8))
def test_objects_that_are_passed_around(seed):
    random_passed_objects.check(random_passed_objects.write(seed), seed)
