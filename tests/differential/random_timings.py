"""Random jobs that make a lazy iterator over a large collection, use a part of it, and change the
collection before, during and after that. Others take the top of a list whose items then change.

    random_timings.py FIRST_SEED COUNT [PROCESSES]    checks each against plain CPython
    random_timings.py SEED                            prints and checks one
"""

import random
import sys
import textwrap

import harness
import soak
import tables

PRELUDE = """\
import heapq
from collections import Counter, defaultdict
from itertools import accumulate, chain, dropwhile, groupby, islice, pairwise
class Holder(dict):
    def bump(self):
        self["weights"][0] += 1
def number(item):
    while isinstance(item, (tuple, list)):
        item = item[-1]
    return item
def update(items, place):
    items[place] = items[0]
def cells(txns):
    return {t.seq: [t.small] for t in txns}
def twice(txns):
    by = cells(txns)
    return [c for c in by.values() if c[0] > 0] + [c for c in by.values() if c[0] < 5]
def job(txns):
"""
TABLE = tables.awkward(60)

# Each makes `c`, whose keys or indexes include 0 to 49.
SOURCES = dict(
    dict=[
        "c = {t.seq: t.small for t in txns}",
        "c = Counter()\nfor t in txns:\n    c[t.seq] += t.k",
    ],
    dict_of_cells=["c = cells(txns)", "c = {}\nfor t in txns:\n    c[t.seq] = [t.k]"],
    list=[
        "c = [t.small * weights[0] for t in txns]",
        "c = sorted(t.small for t in txns)",
        "c = []\nfor t in txns:\n    c.append(t.k)",
    ],
    list_of_cells=[
        "c = twice(txns)",
        "c = list(cells(txns).values())",
        "c = [[t.k] for t in txns]",
    ],
)
VIEWS = dict(
    dict=["c", "c.items()", "c.values()"],
    list=[
        "c",
        "c",
        "c[1:]",
        "reversed(c)",
        "zip(c, c[1:])",
        "zip(c, islice(c, 1, None))",
        "zip(c, c)",
        "zip(range(50), c)",
    ],
)
STAGES = [
    "iter({})",
    "enumerate({})",
    "(x for x in {})",
    "(x for x in {} if number(x) % 3)",
    "((x, number(x) + weights[0]) for x in {})",
    "map(number, {})",
    "filter(number, {})",
    "islice({}, 7, None)",
    "islice({}, 40)",
    "islice({}, 0)",
    "pairwise({})",
    "chain({}, [1])",
    "dropwhile(lambda x: number(x) < 2, {})",
    "accumulate(map(number, {}))",
]
CHANGES = dict(
    any=["weights[0] += 1", "holder.bump()", "pass", "pass"],
    dict=["c[{i}] = {new}", "c[{i} + 100] = {new}", "c.pop({i}, 0)", "update(c, {i})"],
    list=["c[{i}] = {new}", "update(c, {i})", "len(c) < 200 and c.append({new})", "c.reverse()"],
    cells=["c[{i}][0] += 1", "c[{i}].append(3)"],
)
RANKINGS = [
    "out.append(sorted(rows, key=lambda r: {key})[:3])",
    "rows.sort(key=lambda r: {key}, reverse=True)\nout.append(rows[:2])",
    "out.append(heapq.nsmallest(3, rows, key=lambda r: {key}))",
    "for _ in 'ab':\n    for r in sorted(rows, key=lambda r: {key})[:2]:\n"
    "        out.append(r[0])\n        r[1][0] += 9",
]


def indent(text):
    return textwrap.indent(text, "    ")


class Writer:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.pick = self.random.choice
        self.kind = self.pick(list(SOURCES))
        self.container, self.has_cells = self.kind[:4], self.kind.endswith("cells")

    def change(self, place=None):
        kinds = ["any", self.container] + ["cells"] * self.has_cells
        place = place or self.random.randrange(50)
        new = "[9]" if self.has_cells else "9"
        return self.pick(CHANGES[self.pick(kinds)]).format(i=place, new=new)

    def body(self):
        steps = [
            "total = total * 3 % 1009 + number(x)",
            "total += number(x)",
            "out.append(number(x))",
        ]
        change = self.change(self.pick(["number(x) % 50", "(n + 1) % 50"]))
        own = "if isinstance(x, list):\n    x[0] += 1"
        return "\n".join(["n += 1", self.pick(steps), self.pick([change, own, "pass"])])

    def loop(self, last):
        leave = "" if last else f"\nif n >= {self.pick([1, 20, 55])}:\n    break"
        if self.random.random() < 0.75:
            return "for x in it:\n" + indent(self.body() + leave)
        key = self.pick(["number(x) > 1", "(number(x) + weights[0]) // 4", "0"])
        inner = "for x in group:\n" + indent(self.body())
        head = f"for label, group in groupby(it, key=lambda x: {key}):\n"
        return head + indent(f"out.append(label)\n{inner}{leave}")

    def own_entries(self):
        keys = self.pick(
            ["iter(c)", "(k for k in c)", "(k for k in c if k % 3)", "islice(c, 5, None)"]
        )
        first = self.pick(
            ["pass", "out.append(next(it))", "for k in it:\n    if k > 20:\n        break"]
        )
        change = "c[k].append(k)" if self.has_cells else "c[k] += 1"
        return [f"it = {keys}", first, f"for k in it:\n    {change}"]

    def lazy_use(self):
        items = self.pick(VIEWS[self.container])
        for _ in range(self.pick([0, 1, 1, 2])):
            items = self.pick(STAGES).format(items)
        start = ["pass", "out.append(next(iter(it), 0))", "out.append(list(islice(it, 9)))"]
        rest = ["out.append(sum(number(x) for x in it))", "out.append([x for x in it])"]
        return [
            f"it = {items}",
            self.pick([*start, self.loop(False)]),
            self.change(),
            self.pick([*rest, self.loop(True), self.loop(True)]),
        ]

    def top(self):
        part = self.pick(
            ["[t.small]", "[t.small]", "weights", "cell"] + ["c[t.k]"] * self.has_cells
        )
        add = f"rows.append((t.seq, {part}, t.maybe))"
        add = self.pick([add, add, f"try:\n    {add}\nexcept TypeError:\n    n += 1"])
        after = self.pick(["", "", "\ncell[0] = -t.k", "\nweights[0] = t.k"])
        key = self.pick(["r[1][0]", "r[1][0]", "(-r[1][0], -r[0])", "-r[2]"])
        loop = "rows = []\nfor t in txns:\n" + indent(f"cell = [t.k]\n{add}{after}")
        return [loop, self.change(), self.pick(RANKINGS).format(key=key)]

    def source(self):
        uses = [self.lazy_use] * 4 + [self.top] + [self.own_entries] * (self.container == "dict")
        lines = [
            "out, total, n, weights = [], 0, 0, [1]",
            self.pick(SOURCES[self.kind]),
            *self.pick(uses)(),
            "return out, total, n, " + self.pick(["c", "len(c)", "[x for x in c]"]),
        ]
        if "holder" in "".join(lines):
            lines.insert(1, "holder = Holder(weights=weights)")
        return PRELUDE + indent("\n".join(lines)) + "\n"


def write(seed):
    return Writer(seed).source()


def check(source, seed):
    """Asserts CPython's answer, and says whether a collection was held at the job's end."""
    cuts = [random.Random(seed).choice([2, 7, 25])]
    harness.check(source, TABLE, seed=seed, cuts=cuts, thresholds=(0, 0, 5))
    notes = " ".join(harness.split(source, TABLE, threshold=0).collections)
    return "held" if "stays in the cluster" in notes else "in the driver"


if __name__ == "__main__":
    sys.exit(soak.main(write, check, *map(int, sys.argv[1:])))
