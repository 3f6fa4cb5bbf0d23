"""Random jobs that build dicts, sets and lists, and then use them in every way. The runner holds
all that it can in the cluster, however small.

    random_collections.py FIRST_SEED COUNT [PROCESSES]    checks each against plain CPython
    random_collections.py SEED                            prints and checks one
"""

import dataclasses
import functools
import random
import re
import sys
import textwrap

import collection_algebra as algebra
import harness
import soak
import tables

PRELUDE = """\
import bisect, copy, dataclasses, heapq, itertools, math, statistics
from collections import Counter, defaultdict, deque, namedtuple
from decimal import Decimal
"""
HELPERS = {
    "Edge(": "Edge = namedtuple('Edge', 'to weight')",
    "size(": "def size(thing):\n    return len(thing)",
    "same(": "def same(thing):\n    return thing",
    "Box(": """\
@dataclasses.dataclass
class Box:
    inside: object
    def size(self):
        return len(self.inside)""",
    "walk(": """\
def walk(graph, start):
    order, queue = [start], deque([start])
    while queue and len(order) < 9:
        for step in graph.get(queue.popleft(), ()):
            if step not in order:
                order.append(step)
                queue.append(step)
    return order""",
    "dive(": """\
def dive(edges, node, order):
    order.append(node)
    for step in edges[node]:
        if step not in order:
            dive(edges, step, order)
    return order""",
}
CONDITIONS = ["t.flag", "t.small > 1", "t.x > floor", "t.tag != 'a'", "t.k != 2", "t.k in chosen"]
PROBES = {
    "driver.held": "held",
    "driver.recipe_sought": "view",
    "driver.recipe_given_up": "given up",
    "frontend.stand_in_filled": "filled",
}
MISHAPS = ["t.seq == 41 and 1 // 0", "t.maybe > 0", "1 / (t.k - 5)"]


@functools.cache
def table(size, seed):
    awkward = tables.awkward(size, seed)
    r = random.Random(seed)
    rows = [{**row, "other": r.randrange(14)} for row in awkward.rows]
    return tables.Table({**awkward.columns, "other": "int"}, awkward.key, rows)


def indent(text):
    return textwrap.indent(text, "    ")


@dataclasses.dataclass
class Collection:
    name: str
    kind: str
    key: str
    value: str


class Writer:
    def __init__(self, seed):
        self.random = random.Random(seed)
        # A third of the jobs are such that a view is likely.
        self.by_leading_key = self.chance(0.33)
        self.collections, self.lines, self.helpers = [], [], []

    def pick(self, options):
        return self.random.choice(options)

    def chance(self, probability):
        return self.random.random() < probability

    def spell(self, template, c):
        keys, key_literals = algebra.KEYS[c.key]
        values, value_literals = algebra.VALUES[c.value]
        alike = [d for d in self.collections if (d.kind, d.key) == (c.kind, c.key) and d is not c]
        # A NaN's place in a set depends on its address.
        odd_keys = [key for key in algebra.ODD_KEYS if c.kind != "set" or "nan" not in key]
        return template.format(
            c=c.name,
            d=self.pick(alike or [c]).name,
            k=self.pick(odd_keys if self.chance(0.04) else key_literals.split()),
            v=self.pick(value_literals.split()),
            n=self.random.randint(1, 5),
            key="t.k" if self.by_leading_key and self.chance(0.95) else self.pick(keys),
            value=self.pick(values),
            over="for t in txns" + (f" if {self.pick(CONDITIONS)}" if self.chance(0.5) else ""),
            all=f"{c.name}.values()" if c.kind == "dict" else c.name,
        )

    def new_collection(self):
        name = f"c{len(self.collections)}"
        if self.collections and self.chance(0.5):
            c = dataclasses.replace(self.pick(self.collections), name=name)
        else:
            kind = self.pick(["dict"] * 4 + ["set"] + ["list"] * (not self.by_leading_key))
            key = "int" if self.by_leading_key else self.pick(["int", "int", *algebra.KEYS])
            values = algebra.VALUES if kind == "dict" else (*algebra.FLAT, "record")
            c = Collection(name, kind, key, self.pick([*algebra.NUMBERS, *values]))
        self.collections.append(c)
        return c

    def step_of_loop(self, c):
        ways = dict(dict=algebra.DICTS[c.value], set=algebra.SETS, list=algebra.LISTS)[c.kind]
        start, step = self.pick(ways)
        step = self.spell(step, c)
        if self.chance(0.4):
            step = f"if {self.pick(CONDITIONS)}:\n{indent(step)}"
        return f"{c.name} = {start.format()}", step

    def build(self):
        built = [self.new_collection()]
        if (built[0].value in algebra.FLAT or built[0].kind == "set") and self.chance(0.25):
            gathered = self.pick(algebra.GATHERED[built[0].kind])
            return self.lines.append(self.spell("{c} = " + gathered, built[0]))
        while self.chance(0.3):
            built.append(self.new_collection())
        starts, steps = map(list, zip(*map(self.step_of_loop, built)))
        if self.chance(0.05):
            steps.insert(self.random.randrange(len(steps) + 1), self.pick(MISHAPS))
        if self.chance(0.05):
            steps.append("if t.seq == 41:\n    break")
        loop = "for t in txns:\n" + indent("\n".join(steps))
        if self.chance(0.15):
            loop = self.guarded(loop)
        code, names = "\n".join([*starts, loop]), ", ".join(c.name for c in built)
        if self.chance(0.2):
            header = f"build_{built[0].name}(txns, floor, chosen, out, shared)"
            self.helpers.append(f"def {header}:\n{indent(code)}\n    return {names}")
            code = f"{names} = {header}"
        self.lines.append(code)

    @staticmethod
    def guarded(code):
        told = "repr(error).replace('chunkwise.Record', 'Record')"
        return f"try:\n{indent(code)}\nexcept Exception as error:\n    see({told})"

    def use(self):
        c = self.pick(self.collections)
        of_dict = c.kind == "dict"
        templates = algebra.BY_KEY[c.kind] + algebra.BY_VALUE.get(c.value, []) * of_dict
        if self.chance(0.12 if self.by_leading_key else 0.7):
            own = algebra.WHOLE_BY_VALUE.get(c.value, []) * 2 * of_dict
            numbers = algebra.OF_NUMBERS * (c.value in algebra.NUMBERS and c.kind != "set")
            lists = algebra.OF_LISTS * 3 * (c.value in ("row", "list") and c.kind != "set")
            special = algebra.WHOLE[c.kind] + own + numbers + lists
            templates = self.pick([algebra.ANY_KIND, special, special])
        code = self.spell(self.pick(templates), c)
        if self.chance(0.05):
            code = f"for _ in range(2):\n{indent(code)}"
        self.lines.append(self.guarded(code) if self.chance(0.85) else code)

    def derive(self):
        c = self.pick(self.collections)
        template, kind, key, value = (*self.pick(algebra.DERIVED[c.kind]), None, None)[:4]
        value = value or (c.value if kind == "dict" or c.value in algebra.FLAT else "row")
        made = Collection(f"c{len(self.collections)}", kind, key or c.key, value)
        self.lines.append(f"{made.name} = {self.spell(template, c)}")
        self.collections.append(made)

    def change_inputs(self):
        self.lines.append(self.pick(["floor = 0", "chosen.add(5)", "chosen.clear()"]))

    def source(self):
        self.build()
        steps = [self.use] * 10 + [self.build, self.change_inputs]
        steps += [self.derive] * (1 if self.by_leading_key else 3)
        for step in self.random.choices(steps, k=self.random.randint(1, 6)) + [self.use]:
            step()
        shown = [
            c.name for c in self.collections if self.chance(0.1 if self.by_leading_key else 0.3)
        ]
        body = "\n".join(
            ["out, shared = [], [7]", *self.lines, f"return {', '.join(['out', *shown])}"]
        )
        job = "\n".join([*self.helpers, f"def job(txns, floor, chosen):\n{indent(body)}\n"])
        helpers = [text for name, text in HELPERS.items() if name in job]
        return "\n".join([PRELUDE, *helpers, re.sub(r"\bsee\(", "out.append(", job)])


def write(seed):
    return Writer(seed).source()


def check(source, seed):
    """Asserts CPython's answer, and says where the job's collections were kept."""
    r = random.Random(seed)
    rows = table(r.choice([1, 30, 60, 60, 60, 150]), seed // 500 % 50)
    cuts = [r.choice([1, 3, 20])]
    before = harness.split("def job(txns): pass", rows).probes
    run = harness.check(source, rows, seed=seed, cuts=cuts, floor=15.0, chosen={1, 3, 4, 8})
    seen = [word for probe, word in PROBES.items() if run.probes.get(probe) != before.get(probe)]
    return ", ".join(seen) or "in the driver"


if __name__ == "__main__":
    sys.exit(soak.main(write, check, *map(int, sys.argv[1:])))
