"""A seeded generator of jobs that mix every class of state, with exits and awkward values.

    random_programs.py FIRST_SEED COUNT [PROCESSES]    checks each against plain CPython
    random_programs.py SEED                            prints one
"""

import random
import sys
import textwrap
import warnings

import harness
import random_state
import soak
import tables
from random_expressions import Expressions

PRELUDE = """\
import functools, heapq, itertools, math, statistics
from collections import Counter, OrderedDict, defaultdict, deque
from dataclasses import dataclass
"""
HELPERS = {
    "add(": "def add(a, b):\n    return a + b",
    "bump(": "def bump(d, k, x=1):\n    d[k] = d.get(k, 0) + x",
    "scaled(": "FACTOR = 1.5\ndef scaled(x):\n    return x * FACTOR",
    "score(": "def score(r, w):\n    if r.flag:\n        return w\n    return r.x * w",
    "bucket(": "def bucket(x):\n    for edge in (0, 10, 50):\n        if x < edge:\n"
    "            return edge",
    "depth_of(": "def depth_of(i):\n    return 0 if i < 2 else 1 + depth_of(i // 2)",
    "find(": "def find(up, a):\n    while up.get(a, a) != a:\n        a = up[a]\n    return a",
    "Stats": """\
@dataclass
class Stats:
    n: int = 0
    total: float = 0.0
    low: float = math.inf
    def see(self, x):
        self.n += 1
        self.total += x
        if x < self.low:
            self.low = x
    @property
    def mean(self):
        return self.total / self.n""",
}


def indent(text):
    return textwrap.indent(text, "    ")


def statement(e, state):
    body = state.body
    if e.chance(0.4):
        body = f"if {e.condition()}:\n{indent(body)}"
    if e.chance(0.06):
        body = f"for _ in range(t.small):\n{indent(body)}"
    if e.chance(0.1):
        caught = e.pick("TypeError", "Exception", "(ZeroDivisionError, ValueError)")
        action = e.pick("pass", "continue", "errors += 1")
        body = f"try:\n{indent(body)}\nexcept {caught}:\n    {action}"
    return body


def way_out(e, results):
    action = e.pick("continue", "continue", "break", f"return {results}", "raise ValueError(t.seq)")
    rare = "" if action == "continue" else e.pick(" and t.seq % 7 == 3", " and t.k > 4")
    return f"if {e.condition()}{rare}:\n    {action}"


def loop(e):
    states = []
    for i in range(e.pick(1, 1, 2, 2, 3, 4)):
        states.append(e.random.choice(random_state.KINDS)(e, f"v{i}"))
        e.readable += states[-1].reads
    setup = [state.setup for state in states] + ["errors = 0"]
    results = ", ".join([state.result or f"v{i}" for i, state in enumerate(states)] + ["errors"])
    body = [statement(e, state) for state in states]
    if e.chance(0.1):
        setup.append("alias = v0")
        results += ", alias"
        if e.chance(0.5):
            body.append(
                states[0].body.replace("v0_", "v0#").replace("v0", "alias").replace("alias#", "v0_")
            )
    e.random.shuffle(body)
    while e.chance(0.3):
        body.insert(e.random.randrange(len(body) + 1), way_out(e, results))
    header = e.pick(
        *["for t in txns:"] * 12,
        "for i, t in enumerate(txns):",
        f"for t in (t for t in txns if {e.condition(0)}):",
        f"for t in filter(lambda t: {e.condition(0)}, txns):",
    )
    if "enumerate" in header:
        body.insert(0, "if i % 5 == 1:\n    continue")
    text = f"{header}\n{indent(chr(10).join(body))}"
    if e.chance(0.1):
        text += "\nelse:\n    errors -= 100"
    if e.chance(0.1):
        setup.append("t = None")
        results += ", t"
    if e.chance(0.08):
        text = f"for _ in range(2):\n{indent(text)}"
    if e.chance(0.5):
        text = f"try:\n{indent(text)}\nexcept Exception as error:\n    errors = repr(error)"
    return "\n".join([*setup, text, f"return {results}"])


def consumer(e):
    over = "for t in txns" + (f" if {e.condition()}" if e.chance(0.6) else "")
    x, k, r, item = e.number(), e.key(), e.rank(), e.item()
    return "return " + e.pick(
        f"sum({e.addend()} {over})",
        f"sum(({x} {over}), {random_state.start(e)})",
        f"math.fsum({x} {over})",
        f"statistics.{e.pick('mean', 'fmean', 'median', 'pvariance')}({x} {over})",
        f"{e.pick('min', 'max')}(({r} {over}), default=None)",
        f"{e.pick('min', 'max')}(txns, key=lambda t: {r})",
        f"{e.pick('any', 'all')}({e.condition()} {over})",
        f"next(({item} {over}), None)",
        f"[{item} {over}]",
        f"{{{k} {over}}}",
        f"{{{k}: {item} {over}}}",
        f"Counter({k} {over}).most_common(3)",
        f"sorted(({r} {over}), reverse={e.chance(0.5)})[:n]",
        f"heapq.{e.pick('nlargest', 'nsmallest')}(n, txns, key=lambda t: {r})",
        f"list(itertools.islice(({item} {over}), n))",
        f"list(itertools.accumulate({x} {over}))",
        f"[(k, sum({x} for t in g)) for k, g in itertools.groupby(txns, lambda t: {k})]",
        f"sum(b.x > a.x for a, b in itertools.pairwise(t {over}))",
        f"functools.reduce(lambda a, t: a + {x}, txns, 0)",
        f"len(txns), ''.join(t.tag {over})",
    )


def generate(seed):
    """A job's source, its parameters and a table."""
    r = random.Random(seed)
    e = Expressions(r, wildness=r.choice([0, 0, 0.03, 0.15]))
    e.entanglement = r.choice([0, 0, 0, 0.2])
    body = consumer(e) if e.chance(0.15) else loop(e)
    helpers = [text for name, text in HELPERS.items() if name in body]
    job = f"def job(txns, n, rate, chosen, weights):\n{indent(body)}\n"
    parameters = dict(
        n=r.randrange(1, 6),
        rate=r.uniform(0.5, 30),
        chosen=set(r.sample(range(12), r.randrange(5))),
        weights={"a": 2, "c": r.randrange(9)},
    )
    table = tables.awkward(r.choice([0, 1, 30, 30, 60, 60, 60, 150]), seed // 1000 % 50)
    return "\n".join([PRELUDE, *helpers, job]), parameters, table


def check_seed(seed):
    """Asserts CPython's answer in both engines, and says how far the job was really split."""
    source, parameters, table = generate(seed)
    size = random.Random(seed).choice([1, 2, 5, 20])
    with warnings.catch_warnings(action="ignore"):
        run = harness.check(source, table, parameters=parameters, seed=seed, cuts=[size])
    mode = next((m for m in ("sequential", "partly") if m in run.modes), "parallel")
    return mode if mode == "sequential" else f"{mode}, {max(run.engines, default='python')}"


def outcome(seed):
    try:
        return check_seed(seed)
    except AssertionError:
        print("wrong answer for seed", seed, flush=True)
        return "WRONG"


def main(first, count=None, processes=1):
    if count is None:
        print(generate(first)[0])
        check_seed(first)
        return 0
    return soak.tally_seeds(outcome, first, count, processes)


if __name__ == "__main__":
    sys.exit(main(*map(int, sys.argv[1:])))
