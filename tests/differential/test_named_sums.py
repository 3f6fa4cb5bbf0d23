"""Sums of several types in one container, under names that the code does not spell out."""

import random
import textwrap

import pytest
import tables
from harness import check, split

HEAD = """
from collections import Counter, defaultdict, namedtuple
Measure = namedtuple("Measure", "name column")
def job(txns, a, b, c):
    g = {start}
    for t in txns:
{body}
    return g
"""
NESTED = "defaultdict(Counter)"
SPELLINGS = {
    "functions": (
        NESTED + "; m = {'n': lambda t: 1, 'x': lambda t: t.x, 'p': lambda t: t.price or 0}",
        "for name, f in m.items(): g[t.tag][name] += f(t)",
    ),
    "columns": (NESTED + "; m = ['x', 'price']", "for n in m: g[t.tag][n] += getattr(t, n) or 0"),
    "objects": (
        "{}; ms = [Measure('x', 'x'), Measure('p', 'price')]",
        "row = g.setdefault(t.tag, {})\n"
        "for m in ms: row[m.name] = row.get(m.name, 0) + getattr(t, m.column)",
    ),
    "variables": (NESTED, "g[t.tag][a] += t.x\ng[t.tag][b] += t.price"),
    "places": (
        "defaultdict(lambda: [0, 0]); i, j = 0, 1",
        "g[t.tag][i] += t.x\ng[t.tag][j] += t.price",
    ),
    "tuples": ("Counter()", "g[t.tag, 'n'] += 1\ng[t.tag, 'x'] += t.x\ng[t.tag, 'p'] += t.price"),
    "tuples of variables": ("Counter()", "g[t.tag, a] += t.x\ng[t.tag, b] += t.price"),
}
NAMES = {"a": "a", "b": "b", "c": "c"}


def source_of(start: str, body: str) -> str:
    return HEAD.format(start=start, body=textwrap.indent(body, " " * 8))


@pytest.mark.parametrize("spelling", SPELLINGS)
def test_their_addends_do_not_come_to_the_driver(spelling: str) -> None:
    source, table = source_of(*SPELLINGS[spelling]), tables.awkward(40_000)
    check(source, tables.awkward(), **NAMES)
    run = split(source, table, parameters=NAMES, piece_records=10_000)
    assert run.modes == {"parallel"} and run.engines == {"native"} and run.scratch_rows == 0
    assert run.passes[0]["result_bytes"] < 4 * len(table.rows)


@pytest.mark.parametrize("spelling", ["variables", "tuples of variables"])
def test_a_plan_does_not_outlive_its_names(spelling: str) -> None:
    start, body = SPELLINGS[spelling]
    source = source_of(start, body.replace("t.price", "t.big"))
    for a, b in [(1, 2), (1, 3), (3, 3), (1, True), ("a", "b"), ("b", "a"), ("b", "b")]:
        check(source, tables.awkward(), cuts=[60], a=a, b=b, c=0)


def random_job(r: random.Random) -> tuple[str, dict[str, object]]:
    """Its names often meet, in one slot or as the two indexes of one item."""
    group = r.choice(["t.tag", "t.k", "t.seq // 3", "t.maybe"])
    start, slots = r.choice(
        [
            (NESTED, ["g[{g}][{n}]"]),
            ("defaultdict(lambda: [0, 0, 0])", ["g[{g}][{n}]"]),
            ("[0, 0, 0]", ["g[{n}]"]),
            ("Counter()", ["g[{n}]", "g[{n}]", "g[{g}]"]),
            ("Counter()", ["g[{g}, {n}]"]),
            ("defaultdict(int)", ["g[{g}, {n}]", "g[{n}, {g}]", "g[{g}, {n}, 0]", "g[{g}]"]),
        ]
    )
    values = [0, 1, 2, -1, True] + ([] if "[0" in start else ["a", "b", "c", "", 1.0])
    addends = ["1", "t.small", "t.x", "t.x", "t.wild", "t.price", "t.flag", "(t.maybe or 0)"]
    updates = ["{s} += {v}"] * 6 + ["{s} -= {v}", "{s} = {v}", "{s} = max({s}, {v})"]
    lines = []
    for _ in range(r.randint(2, 4)):
        name = r.choice(["a", "b", "c", repr(r.choice(values))])
        slot = r.choice(slots).format(g=group, n=name)
        guard = r.choice(["", "", "if t.flag: ", "if t.small > 2: "])
        lines.append(guard + r.choice(updates).format(s=slot, v=r.choice(addends)))
    if r.random() < 0.2:
        change = r.choice(["a = b", "a, b = b, a", "print(id(t) > 0); a = c", "break"])
        lines.insert(r.randrange(len(lines)), f"if t.seq == 150: {change}")
    return source_of(start, "\n".join(lines)), {name: r.choice(values) for name in NAMES}


@pytest.mark.parametrize("seed", range(60))
def test_random_names_get_the_answer_of_cpython(seed: int) -> None:
    source, names = random_job(random.Random(seed))
    check(source, tables.awkward(), parameters=names, seed=seed, cuts=(7, 60))
