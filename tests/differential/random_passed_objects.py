"""Random loops that pass around objects and functions from before the loop: in lists, as keys, as
states and as callbacks. Some of their steps could tell such an object from its number.

PYTHONHASHSEED=0 python3 random_passed_objects.py FIRST_SEED COUNT
"""

import random
import sys

import harness
import soak
import tables

CLASSES = """
import copy, dataclasses, functools, itertools, operator
from collections import Counter, defaultdict, deque

class Rule:
    weight = 1
    hits = 0
    def __init__(self, name, limit): self.name, self.limit = name, limit
    def reset(self): pass
    def fires(self, t): return t.amount_usd > self.limit
    def note(self, t): self.hits += 1
    @property
    def label(self): return self.name.upper()

class Streak(Rule):
    weight = 3
    run = 0
    def reset(self): self.run = 0
    def fires(self, t):
        self.run = self.run + 1 if t.amount_usd > self.limit else 0
        return self.run > 1

class Fresh(Rule):
    weight = 2
    def __init__(self, name, limit):
        super().__init__(name, limit)
        self.seen = {}
    def fires(self, t):
        before = self.seen.get(t.account)
        self.seen[t.account] = t.country
        return before != t.country

class Sized(Rule):
    def __len__(self): return self.limit % 2

class Named(Rule):
    def __repr__(self): return self.name

class Alike(Rule):
    def __eq__(self, other): return isinstance(other, Rule) and self.limit == other.limit
    def __hash__(self): return self.limit

class Ranked(Rule):
    def __lt__(self, other): return self.limit < other.limit

class Called(Rule):
    def __call__(self, t): return self.fires(t)

class Slotted:
    __slots__ = "name", "limit", "hits", "weight", "label"
    def __init__(self, name, limit):
        self.name, self.limit, self.hits, self.weight, self.label = name, limit, 0, 2, name
    def reset(self): pass
    def fires(self, t): return t.txn_id % 5 == 0
    def note(self, t): self.hits += 2

@dataclasses.dataclass
class Data(Rule):
    name: str = dataclasses.field(compare=False)
    limit: int

@dataclasses.dataclass
class Alert:
    rule: Rule
    txn: int

def big(t): return t.amount_usd > 60
def odd(t): return t.txn_id % 2

def shown(value):
    if isinstance(value, (Rule, Slotted)):
        return value.name, value.hits, any(value is r for r in RULES)
    if isinstance(value, Alert): return shown(value.rule), value.txn
    if isinstance(value, dict): return [(shown(k), shown(v)) for k, v in value.items()]
    if isinstance(value, (list, tuple, deque)): return [shown(each) for each in value]
    return value.__name__ if callable(value) else value
"""
USUAL = ["Rule", "Rule", "Streak", "Streak", "Fresh", "Slotted"]
ODD = ["Sized", "Named", "Alike", "Ranked", "Called", "Data"]
PICKS = [
    "fired = [r for r in rules if r.fires(t)]",
    "fired = list(filter(lambda r: r.fires(t), rules))",
    "fired = tuple(r for r in rules[1:] if r.fires(t))",
    "fired = [r for r in routes.get(t.txn_id % 4, ()) if r.fires(t)]",
    "fired = [a if t.declined else b] + [r for r in rules if r.fires(t)]",
]
STEPS = [
    "for r in fired: counts[r.name] += r.weight",
    "for r in fired: counts[r] += 1",
    "for r in fired: r.note(t)",
    "for r in fired: r.hits += 1",
    "for r in fired: sums[t.account, r] += t.amount_usd",
    "for r in fired: sums[t.merchant, r.label] += t.amount_usd",
    "for r in rules: counts[r.name, r in fired] += 1",
    "for r in fired: out.append(Alert(r, t.txn_id))",
    "for r in fired: counts[type(r).__name__, isinstance(r, Streak)] += 1",
    "for r in fired: counts[rules.index(r)] += 1",
    "for r in fired: counts[r.__class__.__name__, bool(r), r is a, r == b] += 1",
    "for x, y in itertools.combinations(fired, 2): counts[x, y.name] += 1",
    "counts[tuple(fired)] += 1",
    "counts[len(set(fired))] += 1",
    "counts.update(fired)",
    "if fired: counts[max(fired, key=lambda r: r.weight)] += 1",
    "if fired: counts[sorted(fired, key=operator.attrgetter('limit'))[0].name] += 1",
    "if fired: last = fired[-1]",
    "if fired and fired[0] is not state.get(t.account, a): state[t.account] = fired[0]",
    "if fired and fired[0] != state.get(t.device): state[t.device] = fired[0]; counts[0] += 1",
    "if fired: recent.append(fired[0]); counts[recent[0]] += 1",
    "if len(fired) > 1 and t.txn_id % 211 == 0: break",
    "if fired and t.txn_id % 301 == 0: fired[0].limit += 1",
    "for hook in hooks.get(t.txn_id % 3, ()): hook(t)",
    "for f in [f for f in (big, odd) if f(t)]: counts[f.__name__, f] += 1",
]
TRAPS = [
    "for r in fired: counts[getattr(r, 'run', None), hasattr(r, 'seen')] += 1",
    "for r in fired: counts[copy.copy(r).name] += 1",
    "for r in fired: counts[str(r)[:9]] += 1",
    "for r in fired: counts[f'{[r]}'[:9]] += 1",
    "for r in fired: counts[callable(r) and r(t)] += 1",
    "for r in fired: counts[type(r) is Rule, isinstance(r, (Streak, Fresh))] += 1",
    "for r in fired: counts[r.value if t.txn_id % 499 == 0 else 0] += 1",
    "for r in fired: setattr(r, 'hits', t.txn_id)",
    "counts[any(fired), all(fired), fired.count(a)] += 1",
    "counts[tuple(map(operator.attrgetter('name'), fired))] += 1",
    "counts[tuple(r.name for r in sorted(fired))] += 1",
    "try: counts[fired[0].run] += 1\n        except (IndexError, AttributeError): counts[-1] += 1",
    "match fired:\n            case [Streak(name=name), *_]: counts[name] += 1",
]
LATER = [
    "None",
    "Counter(each.rule.name for each in out)",
    "sum(each.rule is a for each in out)",
    "[sum(state.get(t.account) is b for t in txns), sum(a.fires(t) for t in txns)]",
    "sum(total for (key, rule), total in sums.items() if rule is not a)",
]


def write(seed: int) -> str:
    r = random.Random(f"passed objects {seed}")
    kinds = [r.choice(ODD if r.random() < 0.12 else USUAL) for _ in range(r.randint(2, 5))]
    rules = ", ".join(f"{kind}('r{i}', {r.choice([5, 20, 61])})" for i, kind in enumerate(kinds))
    steps = [r.choice(TRAPS if r.random() < 0.12 else STEPS) for _ in range(r.randint(1, 3))]
    body = "\n        ".join([r.choice(PICKS), *steps])
    return f"""{CLASSES}
RULES = [{rules}]
def job(txns):
    rules = list(RULES)
    a, b = rules[0], rules[-1]
    routes = {{0: [a, b], 1: [b], 2: rules}}
    counts, sums, state, out, recent = Counter(), defaultdict(float), {{}}, [], deque(maxlen=2)
    hooks = {{0: [a.note, b.note], 1: [lambda t: out.append(Alert(b, 0))]}}
    account = last = None
    for t in txns:
        if t.account != account:
            account = t.account
            for rule in rules: rule.reset()
        {body}
    later = {r.choice(LATER)}
    return shown([later, counts, sums, state, out, recent, last, rules])
"""


def check(source: str, seed: int) -> str:
    run = harness.check(source, tables.transactions(600), seed=seed, cuts=(90,))
    return " ".join(sorted(run.modes | run.engines))


if __name__ == "__main__":
    sys.exit(soak.main(write, check, *map(int, sys.argv[1:])))
