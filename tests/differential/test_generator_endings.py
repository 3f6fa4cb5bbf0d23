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


def check(generator, body, helpers=""):
    source = HEAD + helpers
    source += "def rows(txns, log):\n" + textwrap.indent("n = 0\n" + generator, "    ")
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


HELPERS = """\
import dataclasses
SEEN = []
def finish(log): log.append(-1)
def last(n, more=5000): return math.floor(n * 2.5) + more
def peek(final): return 1000 * len(SEEN) if final else 0
def outer(): return peek(True)
@dataclasses.dataclass
class Box:
    step: int
    log: list
    def size(self): return 1000 * len(SEEN)
"""


def loop_with(statement):
    return f"for t in txns:\n    {statement}\n    yield t.seq\n"


@pytest.mark.parametrize(
    "generator",
    [
        loop_with("if t.seq == 70: return finish(log)"),
        loop_with("if t.seq == 70: return print('stopped')"),
        loop_with("if t.seq == 70: return (yield 1000 * len(log))"),
        loop_with("for i in range(t.seq):\n        if i == 70: return log.append(-1)"),
        loop_with("try:\n        1 / (t.seq - 70)\n    except Exception: return finish(log)"),
        *(
            loop_with(statement) + "yield 1000 * len(log)"
            for statement in [
                "assert t.seq >= 0, log",
                "if t.seq < 0: raise ValueError(len(log))",
                "if t.seq < 0: return log",
                "if False: log = []",
                "n = 1 if True else log",
                "if t.seq < 0: continue; log",
            ]
        ),
        loop_with("peek(False)") + "yield peek(True)",
        LOOP + "yield outer()",
        "box = Box(1, log)\n" + loop_with("n += box.step") + "yield 1000 * len(repr(box))",
        loop_with("box = Box(1, None)") + "yield box.size()",
    ],
)
@pytest.mark.parametrize(
    "body",
    [
        GROUPS % "ROWS" + "log.append(k)\n    print(k)",
        "log.append(sorted(ROWS, key=lambda x: -x * len(log))[:2])",
    ],
)
def test_what_the_lowering_passes_over_runs_in_its_turn(generator, body):
    check(generator, "log = SEEN\n" + body, HELPERS)


@pytest.mark.parametrize(
    "helpers, start",
    [
        ("class Last(Noting):\n    def __del__(self): self.log.append(-1)\n", "it = Last(log)\n"),
        (
            "def held(log):\n    try: yield\n    finally: log.append(-1)\n",
            "it = held(log)\nnext(it)\n",
        ),
    ],
)
def test_a_generator_frees_its_variables_in_its_turn(helpers, start):
    check(start + LOOP, GROUPS % "ROWS" + "log.append(k)", helpers)


@pytest.mark.parametrize(
    "leave", ["break", "return len(log)", "1 / 0", "raise ValueError(len(log))"]
)
@pytest.mark.parametrize(
    "head",
    [
        GROUPS % "ROWS",
        GROUPS % "(t.seq + seen[t.seq] for t in txns)",
        GROUPS % "(seen.setdefault(t.seq, t.seq) for t in txns)",
        "for k, g in groupby(txns, lambda t: log.append(0) or t.seq // 50):\n    ",
    ],
)
def test_nothing_is_changed_for_the_rest_of_a_group_that_is_left(head, leave):
    loop = textwrap.indent(head + "if k == 1: " + leave, "    ")
    body = f"seen = collections.defaultdict(int)\ntry:\n{loop}\nexcept ZeroDivisionError: pass\n"
    check(loop_with("log.append(t.seq)"), body + "log.append(len(seen))")


@pytest.mark.parametrize(
    "generator, source",
    [
        (LOOP + "yield last(n)", "ROWS"),
        (loop_with("log.append(t.seq)"), "ROWS"),
        (LOOP + "yield math.floor(n * 2.5)", "ROWS"),
        (loop_with("if t.seq == 70: return n"), "ROWS"),
        ("xs = []\n" + loop_with("xs.append(t.seq)") + "yield sum(xs)", "ROWS"),
        ("box = Box(1, None)\n" + loop_with("n += box.step") + "yield box.step", "ROWS"),
        (LOOP, "chain((t.seq for t in txns), [-1])"),
        (LOOP, "chain([-1], ROWS, (500,))"),
    ],
)
def test_harmless_helpers_and_sentinels_leave_groupby_parallel(generator, source):
    body = "out = []\n" + GROUPS % source + "out.append(sum(g))\nlog += out"
    assert check(generator, body, HELPERS).modes <= {"parallel", "partly"}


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
