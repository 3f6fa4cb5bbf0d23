"""Random jobs that keep a small object, dict or list for each key or group, with settings beside
its state. Some change a setting, keep an old object, or let one escape.

random_parts.py FIRST_SEED COUNT [PROCESSES]    checks each against plain CPython
random_parts.py SEED                            prints and checks one
"""

import random
import sys

import harness
import soak
import tables
from random_collections import indent

PRELUDE = """\
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict, deque
from dataclasses import dataclass, field
from decimal import Decimal
from enum import Enum, IntEnum
from itertools import groupby
class Tag(str, Enum):
    A, B, E = 'a', 'b', ''
class Small(IntEnum):
    ONE, TWO = 1, 2
TAGS, TAG_SET, SMALLS = (Tag.A, Tag.E), frozenset({Tag.B, 'c'}), {Small.ONE: 5, 3: 7}
class Inner:
    def __init__(self, step):
        self.step, self.sum = step, 0
class Plain:
    WARM = 2
    def __init__(self, limit, edges):
        self.limit = limit
        self.edges = list(edges)
        self.counts = [0] * (len(self.edges) + 1)
        self.n, self.last = 0, None
        self.inner = Inner(self.limit + 1)
        self.window = deque()
@dataclass
class Data:
    limit: int
    edges: list
    counts: list = field(default_factory=lambda: [0, 0, 0, 0])
    n: int = 0
    last: object = None
    inner: Inner = field(default_factory=lambda: Inner(3))
    window: deque = field(default_factory=deque)
    WARM = 3
class Lazy:
    WARM, n, last = 1, 0, None
    def __init__(self, limit, edges):
        self.limit, self.edges, self.counts = limit, edges, [0, 0, 0, 0]
        self.inner, self.window = Inner(2), deque()
def show(x):
    if isinstance(x, (Plain, Data, Lazy, Inner)):
        return type(x).__name__, show(vars(x))
    if type(x) is dict:
        return [(k, show(v)) for k, v in x.items()]
    return (type(x).__name__, [show(v) for v in x]) if type(x) in (list, tuple, deque) else x
def job(txns, limit=2, edges=(0, 3, 5), wanted=Tag.B):
    state, out, total, s, old, bounds = {}, [], 0, None, None, [-1, 2, 4]
"""
TABLE = tables.awkward(300)
NAMES = "limit edges counts n last inner window".split()
PARTS = ["{limit}", "{edges}", "[0, 0, 0, 0]", "0", "None", "Inner({limit})", "deque()"]
# How one is made, and how its parts are spelt.
HOLDERS = [
    ("Plain({limit}, {edges})", [f"s.{name}" for name in NAMES], "s.WARM"),
    ("Lazy({limit}, {edges})", [f"s.{name}" for name in NAMES], "s.WARM"),
    ("Data({limit}, {edges})", [f"s.{name}" for name in NAMES], "s.WARM"),
    (
        "{{" + ", ".join(f"{name!r}: {part}" for name, part in zip(NAMES, PARTS)) + "}}",
        [f"s[{name!r}]" for name in NAMES],
        "2",
    ),
    ("[" + ", ".join(PARTS) + "]", [f"s[{i if i < 5 else i - 7}]" for i in range(7)], "1"),
]
LIMITS = ["limit", "limit", "3", "limit * 2 - 1", "2.5"]
EDGES = ["edges", "bounds", "[0, 1, limit + 1]", "list(bounds)"]
TESTS = ["t.flag", "t.small > {limit}", "t.tag == Tag.A", "t.tag in TAGS", "t.tag in TAG_SET"]
TESTS += ["t.tag != wanted", "t.small in SMALLS", "t.maybe == Small.TWO", "t.note != Tag.E.value"]
RARE = ["t.seq == 277", "t.seq % 97 == 96", "t.seq == 3", "t.small == 7"]
FOLDS = [
    "{n} += 1",
    "{n} = max({n}, t.small - 6)",
    "{last} = {last} or t.small == 7",
    "if {test}:\n    {n} += {limit}",
    "{counts}[bisect_right({edges}, t.small)] += 1",
    "{counts}[bisect_left({edges}, t.x)] += t.small",
    "{inner}.sum += {inner}.step * t.small",
    "if t.small > {edges}[1]:\n    {last} = t.seq",
    "total += sum(edge < t.small for edge in {edges})",
    "total += SMALLS.get(t.small, {limit})",
]
READS = [
    "if {n} >= {warm}:\n    total += {n}",
    "{n} = {n} + 1 if {test} else 0",
    "before, {last} = {last}, t\nif before is not None and before.tag == t.tag:\n    total += 1",
    "{last} = t.x if {last} is None else {last} / 2 + t.x\nif {last} > 60:\n    out.append({last})",
    "{inner}.sum = {inner}.sum // 2 + t.small\ntotal += {inner}.sum",
    "{window}.append(t.seq)\nwhile t.seq - {window}[0] > 9 * {limit}:\n    {window}.popleft()\n"
    "if len({window}) > 2:\n    total += 1",
    "{last} = Decimal(str(t.x))\nout.append(str({last}))",
    "try:\n    total += 6 // {n}\nexcept ZeroDivisionError:\n    {n} = 2",
]
ODDITIES = [
    "{limit} = 4",
    "{inner}.step += 1",
    "{inner} = Inner(9)",
    "kept = {inner}\n{inner} = Inner(1)\nkept.sum += 5\ntotal += kept.sum + {inner}.sum",
    "{edges} = [1, 2, 3]",
    "bounds[0] = -2",
    "limit += 1",
    "out.append({edges})",
    "out.append(({n}, {inner}.sum))",
    "old = s",
    "state[t.maybe] = s",
    "s = state.get(1, s)",
    "old, s = s, {made}\n{n} += 1\ntotal += old is s",
    "s = None\n{n} += 1",
    "{n} = 2**70",
    "print({n})",
    "break",
]
LOOPS = [
    "state = defaultdict(lambda: {made})\nfor t in txns:\n    s = state[{key}]",
    "for t in txns:\n    if {key} not in state:\n        state[{key}] = {other}\n"
    "    s = state[{key}]",
    "for t in txns:\n    s = state.get({key})\n    if s is None:\n"
    "        s = state[{key}] = {other}",
    "for t in txns:\n    s = state.setdefault({key}, {made})",
    "for i, key in enumerate({{{key}: 0 for t in txns}}):\n    state[key] = {each}\n"
    "for t in txns:\n    s = state[{key}]",
    "for t in txns:\n    if s is None or t.k != old:\n        s, old = {made}, t.k",
    "for t in txns:\n    if s is not None and t.small == 0:\n        out.append(s)\n"
    "        s = None\n    if s is None:\n        s = {other}",
    "for key, rows in groupby(txns, key=lambda t: t.k):\n    s = {made}\n    for t in rows:",
]


def write(seed):
    r = random.Random(seed)
    maker, parts, warm = r.choice(HOLDERS)

    def make(limits):
        return maker.format(limit=r.choice(limits), edges=r.choice(EDGES))

    made = make(LIMITS)
    words = dict(zip(NAMES, parts), warm=warm, made=made, each=make(["i", "limit"]))
    words.update(other=r.choice([made, make([*LIMITS, "t.small", "t.small", "len(t.tag)"])]))
    words.update(key=r.choice(["t.k", "t.k", "t.tag", "t.seq % 40", "t.small", "(t.tag, t.small)"]))
    steps = r.sample(r.choice([FOLDS, FOLDS + READS, READS]), r.randint(1, 3))
    if r.random() < 0.4:
        odd = f"if {r.choice(RARE)}:\n{indent(r.choice(ODDITIES))}"
        steps.insert(r.randint(0, len(steps)), odd)
    body = "\n".join(step.format(**words, test=r.choice(TESTS).format(**words)) for step in steps)
    loop = r.choice(LOOPS).format(**words)
    body = indent(indent(body)) if loop.endswith(":") else indent(body)
    seen = r.choice(["", ", show(dict(state))", ", show(dict(state))", ", show(s), show(old)"])
    return PRELUDE + indent(f"{loop}\n{body}\nreturn show(out), total{seen}") + "\n"


def check(source, seed):
    """Asserts CPython's answer, and says whether native code kept anything in parts."""
    before = harness.split("def job(txns): pass", TABLE).probes.get("codegen.carry_in_parts", 0)
    run = harness.check(source, TABLE, seed=seed, cuts=[random.Random(seed).choice([20, 90, 900])])
    return "in parts" if run.probes.get("codegen.carry_in_parts", 0) > before else "whole"


if __name__ == "__main__":
    sys.exit(soak.main(write, check, *map(int, sys.argv[1:])))
