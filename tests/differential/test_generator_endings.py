"""What a generator does after its loop, or when it is closed, happens when CPython does it."""

import textwrap

import harness
import pytest
import tables

HEAD = """\
import collections, functools, heapq, math, statistics
from itertools import *
class Noting:
    def __init__(self, log): self.log = log
    def __enter__(self): pass
    def __exit__(self, kind, *_): self.log.append(str(kind))
def note(log):
    log.append("noted")
    yield 1000
"""
LOOP = "for t in txns:\n    n += 1\n    yield t.seq\n"
INSIDE = textwrap.indent(LOOP, "    ")
CLOSINGS = {
    "finally": f"try:\n{INSIDE}finally:\n    log.append(n)",
    "with": f"with Noting(log):\n{INSIDE}",
    "exit": f"try:\n{INSIDE}except GeneratorExit:\n    log.append(n)",
}
ENDINGS = {
    **CLOSINGS,
    "after": LOOP + "log.append(n)",
    "else": LOOP + "else:\n    log.append(n)",
    "print": LOOP + "print(n)",
    "reads": LOOP + "yield 1000 * len(log)",
    "delegates": LOOP + "yield from note(log)",
    "between": "yield 0\nlog.append(n)\n" + LOOP,
    "again": f"for _ in 1, 2:\n    log.append(n)\n{INSIDE}",
}
TABLE = tables.Table([("seq", "int")], ["seq"], [dict(seq=i) for i in range(120)])


def check(generator, body):
    source = HEAD + "def rows(txns, log):\n" + textwrap.indent("n = 0\n" + generator, "    ")
    body = "log = []\n" + body.replace("ROWS", "rows(txns, log)") + "\nreturn log + ['end']"
    source += "\ndef job(txns):\n" + textwrap.indent(body, "    ")
    return harness.check(source, TABLE, cuts=[7])


GROUPS = "for k, g in groupby(%s, lambda x: x // 50):\n    "


@pytest.mark.parametrize("ending", ENDINGS)
@pytest.mark.parametrize(
    "body",
    [
        GROUPS % "ROWS" + "log.append(k)",
        GROUPS % "ROWS" + "print(k)\n    print(sum(g))",
        GROUPS % "ROWS" + "if k == 1: break",
        GROUPS % "ROWS" + "if k == 2: break",
        GROUPS % "map(abs, (x for x in ROWS))" + "log.append(k)",
        "log.append(sorted(ROWS, key=lambda x: -x * len(log))[:2])",
        "xs = sorted(ROWS, key=lambda x: -x * len(log))\nlog.append(0)\nlog.append(xs[3])",
        "xs = list(ROWS)\nlog.append(0)\nlog.append(sum(xs))",
        "for t in txns:\n    if t.seq % 50 == 0:\n        "
        + GROUPS % "rows([t, t], log)"
        + "        log.append(k)",
        "for t in txns:\n    log.append(any(rows([t, t], log)))",
    ],
)
def test_an_ending_runs_in_its_turn(ending, body):
    check(ENDINGS[ending], body)


@pytest.mark.parametrize(
    "body",
    [
        GROUPS % "chain(ROWS, note(log))" + "log.append(k)",
        GROUPS % "chain.from_iterable([ROWS, note(log)])" + "log.append(k)",
        GROUPS % "chain(ROWS, log)" + "if k == 2: log.append(500)\n    print(k)",
        "r = islice(ROWS, 51)\n" + GROUPS % "r" + "break\nlog.append(sum(r))",
        "r = islice(ROWS, 80)\n" + GROUPS % "r" + "if k == 1: break\nlog.append(sum(r))",
        "r = chain(txns, ())\nfor k, g in groupby(r, lambda t: 0): break\nprint(len(list(r)))",
        "r = chain(txns, (1, 2, 2, 3))\n"
        "for k, g in groupby(r, lambda x: x if isinstance(x, int) else 0):\n"
        "    if k == 2: break\nprint(list(r))",
        "def more():\n    for t in txns: yield t.seq\n    yield from (500, 501, 600, 700)\n"
        + "r = more()\n"
        + GROUPS % "r"
        + "if k == 10: break\nlog.append(sum(r))",
        "r = (x for t in txns for x in (t.seq * 100, t.seq * 100, t.seq * 100 + 50, 7))\n"
        + GROUPS % "r"
        + "if k == 20: break\nlog.append(next(r))",
        "r = ROWS\n" + GROUPS % "r" + "if k == 2: break\nlog.append(sum(r))",
        "r = ROWS\n" + GROUPS % "map(abs, r)" + "if k == 2: break\nlog.append(next(r))",
    ],
)
def test_groupby_takes_nothing_early_from_what_follows(body):
    check(LOOP, body)


@pytest.mark.parametrize(
    "generator",
    [
        "print('start')\n" + LOOP,
        LOOP + "if n:\n    yield max(n, 500) + 1",
        LOOP + "if not n:\n    raise ValueError(log)",
        LOOP + "return n",
        "if not log:\n" + INSIDE,
    ],
)
def test_an_ending_that_nothing_sees_leaves_groupby_parallel(generator):
    run = check(generator, "out = []\n" + GROUPS % "ROWS" + "out.append(sum(g))\nlog += out")
    assert run.modes <= {"parallel", "partly"}


@pytest.mark.parametrize("closing", CLOSINGS)
@pytest.mark.parametrize(
    "call",
    [
        "max(ROWS, key=f)",
        "min(ROWS, key=f, default=0)",
        "sum(map(f, ROWS))",
        "sum(f(x) for x in ROWS)",
        "sum(ROWS, [])",
        "[f(x) for x in ROWS]",
        "{x: f(x) for x in ROWS}",
        "list(filter(f, ROWS))",
        "[x for x in takewhile(f, ROWS)]",
        "functools.reduce(lambda a, x: f(x), ROWS)",
        "all(accumulate(ROWS, lambda a, x: f(x), initial=1))",
        "heapq.nlargest(2, ROWS, key=f)",
        "collections.Counter(map(f, ROWS))",
        "sorted(map(f, ROWS))",
        "statistics.median(map(f, ROWS))",
        "dict(ROWS)",
        "for x in map(f, ROWS): pass",
        "for i, x in enumerate(ROWS): f(x)",
        "a, b = ROWS",
    ],
)
def test_an_error_closes_a_generator_before_the_handler(closing, call):
    body = f"f = lambda x: 1 / (x - 70)\ntry:\n    {call}\nexcept Exception:\n    log.append(-1)"
    check(CLOSINGS[closing], body)


@pytest.mark.parametrize("use", ["log.append(len(list(it)))", "for x in it: break"])
@pytest.mark.parametrize(
    "iterator",
    [
        "%s",
        "map(abs, %s)",
        "filter(None, %s)",
        "filterfalse(None, %s)",
        "enumerate(%s)",
        "zip(count(), %s)",
        "starmap(max, enumerate(%s))",
        "accumulate(%s)",
        "dropwhile(lambda x: x < 5, %s)",
        "chain(%s, [1])",
        "chain.from_iterable([x] for x in %s)",
        "pairwise(%s)",
        "islice(%s, 500)",
        "islice(ROWS, 30)",
        "islice(ROWS, 3, 30)",
        "islice(ROWS, 30, 3)",
    ],
)
def test_an_iterator_holds_its_source_as_long_as_cpythons(iterator, use):
    iterator = iterator.replace("%s", "takewhile(lambda x: x < 70, ROWS)")
    check(CLOSINGS["finally"], f"it = {iterator}\n{use}\nlog.append(-1)\nit = None")


def test_a_generator_with_a_finally_clause_is_still_split():
    assert check(CLOSINGS["finally"], "log.append(max(map(abs, ROWS)))").modes == {"parallel"}
