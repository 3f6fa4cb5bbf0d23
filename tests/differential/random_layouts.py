"""Random jobs whose state changes its layout late in a piece: a value's kind, a key's kind, a
tuple's length, an object's attributes or a small dict's keys. Later loops read and change that
state, and the result shows every order.

random_layouts.py FIRST_SEED COUNT [PROCESSES]    checks each against plain CPython
random_layouts.py SEED                            prints and checks one
"""

import random
import sys

import harness
import soak
import tables
from random_collections import indent

PRELUDE = """\
from collections import Counter, defaultdict, deque, namedtuple
from dataclasses import dataclass, field
from decimal import Decimal
Pair = namedtuple('Pair', 'a b')
@dataclass
class Data:
    n: int = 0
    v: object = None
    bag: set = field(default_factory=set)
class Plain:
    def __init__(self, n=0, v=0):
        self.n, self.v = n, v
        self.bag = {}
class Slots:
    __slots__ = ('n', 'v', 'bag', 'more')
    def __init__(self, n=0, v=0.5):
        self.bag, self.v, self.n = [], v, n
def show(x):
    if isinstance(x, Slots):
        return [(name, show(getattr(x, name, 'unset'))) for name in x.__slots__]
    if isinstance(x, (Data, Plain)):
        return type(x).__name__, show(vars(x))
    if type(x) is dict:
        return type(x).__name__, [(k, show(v)) for k, v in x.items()]
    if isinstance(x, set):
        return sorted(map(repr, x))
    return (type(x).__name__, [show(v) for v in x]) if type(x) in (list, tuple, deque) else x
def job(txns):
    state, out, before, total = {}, [], None, 0
"""
TABLE = tables.awkward(300)
LATE = ["t.seq == 277", "t.seq > 250", "t.seq % 97 == 96", "t.k > 8", "t.seq == 3", "t.flag"]
SCALARS = ["t.small", "t.x", "t.maybe", "t.flag", "t.tag", "t.note", "t.price", "t.at", "None"]
SCALARS += ["t.small / 1", "t.big * 4", "t.blob", "f'{t.seq % 40}'", "Decimal(t.small)", "0"]
KEYS = ["t.seq % 70", "t.seq % 70 / 1", "t.flag", "t.tag", "t.note", "t.k", "f'{t.seq % 50}'"]
KEYS += ["Decimal(t.seq % 70)", "None", "t.small", "t.at.date()"]
KEY_SHAPES = ["{}", "{}", "{}", "({}, {})", "({}, {})", "Pair({}, {})", "({}, ({}, {}))"]
VALUE_SHAPES = [*KEY_SHAPES, "{}", "{}", "[{}, {}]", "{{'a': {}, 'b': {}}}", "Data({}, {})", "t"]
# How a value is made, its count, its other part and its bag, how to fill that, and odd changes.
HOLDERS = [
    (
        ["Data()", "Data(1, 2)", "Data(v=t.x)"],
        "s.n s.v s.bag",
        ["s.bag.add({key})"],
        ["s.more = {value}", "s.bag.discard({key})", "s.bag = set()"],
    ),
    (
        ["Plain()", "Plain(0.5)"],
        "s.n s.v s.bag",
        ["s.bag[{key}] = {value}", "s.bag[{key}] = s.bag.get({key}, 0) + 1"],
        ["s.more = {value}", "s.bag.pop({key}, None)", "s.v = s.bag"],
    ),
    (
        ["Slots()", "Slots(True)"],
        "s.n s.v s.bag",
        ["s.bag.append({value})"],
        ["s.more = {value}", "s.bag.clear()"],
    ),
    (
        ["{'n': 0, 'v': 0, 'bag': set()}", "{'v': 0, 'n': 0, 'bag': set()}"],
        "s['n'] s['v'] s['bag']",
        ["s['bag'].add({key})"],
        ["s['more'] = {value}", "s[1] = 2", "s['n'] = s.pop('n')"],
    ),
    (
        ["[0, 0, []]", "[0.0, None, deque(maxlen=2)]"],
        "s[0] s[1] s[2]",
        ["s[2].append({value})"],
        ["s.append({value})", "s[1] = s[2]"],
    ),
]
UPDATES = ["{n} += 1", "{n} += t.x", "{v} = {value}", "{n} = max({n}, t.small)"]
UPDATES += ["{n} = {n} / 2 + t.small", "if {n} < 2:\n    {v} = {value}", "total += len({bag})"]
LOGS = [
    "out.append({value})",
    "out.append({{'at': t.seq, 'value': {value}}})",
    "out.append(Plain(t.seq, {value}))",
    "if {late} and before is not None:\n    out.append((before.tag, before.note))\nbefore = t",
    "if before is not None and before.note == t.note:\n    total += 1\n"
    "if not ({late}):\n    before = t",
]
READERS = [
    "out = [(k, {n}) for k, s in state.items() if {n} > 1]",
    "out = [(k, s) for k, s in state.items() if {n} > 1]",
    "out = sorted(state.values(), key=lambda s: -{n})[:9]",
    "out = {{k: {{'n': {n}, 'v': {v}, 'size': len({bag})}} for k, s in state.items()}}",
    "total = sum({n} * len({bag}) for s in state.values())",
    "for s in state.values():\n    {n} += 1",
    "for t in txns:\n    s = state.get({key})\n    if s is not None:\n"
    "        out.append(({n}, {v}))",
    "for t in txns:\n    s = state.get({key})\n    if s is not None:\n        {n} += t.small",
    "pass",
]


def changing(r, draw):
    """An expression that now and then, and late, becomes another."""
    return f"({draw()} if {r.choice(LATE)} else {draw()})" if r.random() < 0.25 else draw()


def shaped(r, shapes, parts):
    def draw():
        return r.choice(shapes).format(*(changing(r, lambda: r.choice(parts)) for _ in range(3)))

    return changing(r, draw)


def write(seed):
    r = random.Random(seed)
    makers, names, fills, oddities = r.choice(HOLDERS)
    parts = dict(zip(("n", "v", "bag"), names.split()))

    def fill(text, key=None):
        key, value = key or shaped(r, KEY_SHAPES, KEYS), shaped(r, VALUE_SHAPES, SCALARS)
        return text.format(key=key, value=value, late=r.choice(LATE), **parts)

    key, made = shaped(r, KEY_SHAPES, KEYS), changing(r, lambda: r.choice(makers))
    openings = [
        f"s = state.setdefault({key}, {made})",
        f"key = {key}\nif key not in state:\n    state[key] = {made}\ns = state[key]",
    ]
    body = [r.choice(openings), *map(fill, r.sample(UPDATES + 2 * fills, r.randint(1, 3)))]
    if r.random() < 0.4:
        body.append(f"if {r.choice(LATE)}:\n    {fill(r.choice(oddities))}")
    if r.random() < 0.5:
        body.append(fill(r.choice(LOGS)))
    loop = "for t in txns:\n" + indent("\n".join(body))
    reader = fill(r.choice(READERS), key)
    result = r.choice(["show(out), total", "show(out), total, show(state)"])
    return PRELUDE + indent(f"{loop}\n{reader}\nreturn {result}") + "\n"


def check(source, seed):
    """Asserts CPython's answer, and says which engines ran."""
    run = harness.check(source, TABLE, seed=seed, cuts=[random.Random(seed).choice([20, 90, 900])])
    return " ".join(sorted(run.engines))


if __name__ == "__main__":
    sys.exit(soak.main(write, check, *map(int, sys.argv[1:])))
