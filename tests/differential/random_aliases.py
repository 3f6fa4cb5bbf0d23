"""Random loops that make, nest, copy, store and change objects, so that the answer shows aliasing.

    random_aliases.py FIRST_SEED COUNT [PROCESSES]    checks each against plain CPython
    random_aliases.py SEED                            prints and checks one
"""

import dataclasses
import random
import sys
import textwrap

import harness
import soak
import tables

PRELUDE = """\
import copy, dataclasses, heapq
from collections import defaultdict, deque
@dataclasses.dataclass
class Box:
    a: object
    n: int
@dataclasses.dataclass(frozen=True)
class Pair:
    a: object
    n: int
def same(value):
    return value
def either(test, a, b):
    if test:
        return a
    return b
def twice(value):
    yield value
    yield value
def job(txns, base, nest):
"""
TABLE = tables.awkward(60)

# A shape is a tuple of kinds, outermost first. Each kind but "flat" and "set" holds the next.
MAKE = dict(
    flat="[{n}]",
    set="{{{n}}}",
    list="[{a}, {n}]",
    dict="{{'a': {a}, 'n': {n}}}",
    tuple="({a}, {n})",
    box="Box({a}, {n})",
    pair="Pair({a}, {n})",
)
INNER = dict(list="{v}[0]", dict="{v}['a']", tuple="{v}[0]", box="{v}.a", pair="{v}.a")
SEQUENCE_COPIES = ["{v}[:]", "{v}[:2]", "{v} * 1", "copy.copy({v})"]
LIST_COPIES = ["{v}.copy()", "list({v})", "{v} + []", "[*{v}]", "[i for i in {v}]"]
COPIES = dict(
    flat=SEQUENCE_COPIES + LIST_COPIES + ["sorted({v})", "({v} or [0])"],
    set=["{v}.copy()", "set({v})", "({v} | {{1}})"],
    list=SEQUENCE_COPIES + LIST_COPIES + ["sorted({v}, key=bool, reverse=True)[:2]"],
    dict=["{v}.copy()", "dict({v})", "{{**{v}}}", "({v} | {{'n': 1}})", "dict({v}, n=2)"]
    + ["dict({v}.items())", "copy.copy({v})"],
    tuple=SEQUENCE_COPIES + ["tuple({v})", "({v} + ())", "tuple(list({v}))"],
    box=["copy.copy({v})", "dataclasses.replace({v}, n=1)", "Box({v}.a, 1)"],
    pair=["dataclasses.replace({v}, n=1)", "Pair({v}.a, 1)"],
)
# Each gives the very object, or another of its shape.
SAME = [
    "({v} if t.flag else {other})",
    "(0, {v})[-1]",
    "({v}, {other})[t.flag]",
    "nest.get(t.tag + '?', {v})",
    "max({v}, {other}, key=bool)",
    "[{v}].pop()",
    "next(iter([{v}]))",
    "same({v})",
    "either(t.flag, {v}, {other})",
    "(lambda: {v})()",
    "list(twice({v}))[1]",
]
CHANGES = dict(
    flat=["{v}.append({n})", "{v}[0] += 1", "{v}[0] = {n}", "{v}.extend([{n}])"],
    set=["{v}.add({n})"],
    list=["{v}[1] += 1", "{v}[1] = {n}", "{v}.append({n})"],
    dict=["{v}['n'] += 1", "{v}['n'] = {n}", "{v}.update(n={n})"],
    box=["{v}.n += 1", "{v}.n = {n}"],
)
# The state's start, how `v` is stored in it, and where it can be found afterwards.
STORES = [
    ("[]", "{s}.append({v})", "{s}[-1]"),
    ("[]", "{s}.append({v})", None),
    ("[]", "{s}.extend([{v}])", None),
    ("[]", "{s} += [{v}]", None),
    ("[]", "{s} = {s} + [{v}]", None),
    ("[]", "{s} = {s}[-1:] + [{v}]", "{s}[0]"),
    ("[]", "if len({s}) < 3:\n    {s}.append({v})", None),
    ("()", "{s} += ({v},)", None),
    ("{}", "{s}[{k}] = {v}", "{s}[{k}]"),
    ("{}", "{s}.setdefault({k}, {v})", "{s}[{k}]"),
    ("{}", "if {k} not in {s}:\n    {s}[{k}] = {v}", "{s}[{k}]"),
    ("{}", "{s}[{k}] = {s}.get({k}, {v})", "{s}[{k}]"),
    ("{}", "{s}.update({{{k}: {v}}})", None),
    ("{}", "{s}.setdefault({k}, []).append({v})", None),
    ("{}", "{s}[{k}] = {s}.get({k}, []) + [{v}]", None),
    ("{}", "if {k} not in {s} or t.x > {s}[{k}][0]:\n    {s}[{k}] = (t.x, {v})", "{s}[{k}][1]"),
    ("defaultdict(list)", "{s}[{k}].append({v})", None),
    ("None", "{s} = {v}", "{s}"),
    ("None", "if {s} is None:\n    {s} = {v}", "{s}"),
    ("None", "if {s} is None or t.flag:\n    {s} = {v}", "{s}"),
    ("(-999, None)", "if t.x > {s}[0]:\n    {s} = (t.x, {v})", "{s}[1]"),
    ("Box(None, -999)", "if t.x > {s}.n:\n    {s}.a, {s}.n = {v}, t.x", "{s}.a"),
    ("[None, None]", "{s}[0], {s}[1] = {v}, {s}[0]", "{s}[0]"),
    ("[]", "if not {s} or t.flag:\n    {s}.append({v})", "{s}[-1]"),
    ("[]", "{s}.insert(0, {v})", None),
    ("[]", "{s}.extend([{v}] * 2)", None),
    ("[]", "{s}.extend([{v} for _ in range(2)])", None),
    ("[]", "for _ in range(t.small % 3):\n    {s}.append({v})", None),
    (
        "[]",
        "heapq.heappush({s}, (t.x, t.seq, {v}))\nif len({s}) > 3:\n    heapq.heappop({s})",
        None,
    ),
    ("[]", "{s} = sorted({s} + [(t.x, t.seq, {v})])[:3]", None),
    ("[]", "{s}.append((t.x, t.seq, {v}))\n{s}.sort()\ndel {s}[3:]", None),
    ("deque(maxlen=2)", "{s}.append({v})", "{s}[0]"),
    ("(-999, 0, None)", "{s} = max({s}, (t.x, t.seq, {v}))", "{s}[2]"),
    ("None", "{s} = {s} or {v}", "{s}"),
    ("{}", "{s}.update([({k}, {v})])", None),
    ("{}", "{s}[{k}] = ({s}.get({k}, (0, 0))[0] + 1, {v})", "{s}[{k}][1]"),
    ("{}", "{s}[{k}] = [{s}.get({k}, [0, 0])[0] + 1, {v}]", "{s}[{k}][1]"),
    ("{}", "{s}[{k}] = {s}.get({k}, ()) + ({v},)", "{s}[{k}][0]"),
    ("defaultdict(dict)", "{s}[{k}][t.flag] = {v}", "{s}[{k}][t.flag]"),
]
# How something is taken out of a state with this start.
REMOVALS = {
    "[]": ["if {s}:\n    {s}.pop()", "del {s}[:1]", "{s}.clear()", "{s} = {s}[1:]", "{s}.pop(0)"],
    "{}": ["{s}.pop({k}, None)", "if {k} in {s}:\n    del {s}[{k}]", "del {s}[{k}]", "{s}.clear()"],
    "defaultdict(list)": ["{s}.pop({k}, None)", "{s}[{k}].clear()", "{s}[{k}] = []"],
    "None": ["{s} = None"],
}
MISHAPS = [
    "1 // (t.small - 2)",
    "t.maybe + 1",
    "nest[t.tag]",
    "if t.seq == 41:\n    raise KeyError",
]
EXITS = ["break", "continue", "continue", "return {results}", "raise KeyError"]
CONDITIONS = ["t.flag", "t.small > 1", "t.x > 0"]


@dataclasses.dataclass
class Named:
    text: str
    shape: tuple


class Writer:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.names = []
        self.setup, self.body, self.results = [], [], []
        self.stores = []
        self.serial = 0

    def pick(self, options):
        return self.random.choice(options)

    def chance(self, probability):
        return self.random.random() < probability

    def number(self):
        return self.pick(["t.seq", "t.small", "t.k", "0"])

    def inside(self, value, probability):
        while value.shape[0] in INNER and self.chance(probability):
            value = Named(INNER[value.shape[0]].format(v=value.text), value.shape[1:])
        return value

    def value(self, depth=0):
        if self.chance(0.1):
            constants = [Named("base", ("flat",)), Named("nest", ("dict", "flat"))]
            value = self.inside(self.pick(constants), 0.3)
        elif self.names and self.chance(0.65):
            value = self.inside(self.pick(self.names), 0.3)
        elif depth > 1 or self.chance(0.3):
            kind = self.pick(["flat", "flat", "flat", "set"])
            return Named(MAKE[kind].format(n=self.number()), (kind,))
        else:
            kind, inner = self.pick(list(INNER)), self.value(depth + 1)
            return Named(MAKE[kind].format(a=inner.text, n=self.number()), (kind, *inner.shape))
        if self.chance(0.1):
            text = self.pick(SAME).format(v=value.text, other=self.like(value))
            return Named(text, value.shape)
        if self.chance(0.35):
            return Named(f"({self.pick(COPIES[value.shape[0]]).format(v=value.text)})", value.shape)
        return value

    def like(self, value):
        """Another value of the same shape."""
        text = ""
        for kind in reversed(value.shape):
            text = MAKE[kind].format(a=text, n=self.number())
        return self.pick([text, *(name.text for name in self.names if name.shape == value.shape)])

    def maybe(self, code):
        return f"if {self.pick(CONDITIONS)}:\n" + textwrap.indent(code, "    ")

    def bind(self):
        self.serial += 1
        value, name = self.value(), f"v{self.serial}"
        self.body.append(f"{name} = {value.text}")
        if self.chance(0.15):
            other = self.pick(COPIES[value.shape[0]]).format(v=name)
            self.body.append(self.maybe(f"{name} = {other}"))
        if self.chance(0.1):
            self.results.append(name)
        self.names.append(Named(name, value.shape))

    def change(self):
        value = self.inside(self.pick(self.names), 0.6)
        if value.shape[0] in CHANGES:
            code = self.pick(CHANGES[value.shape[0]]).format(v=value.text, n=self.number())
            self.body.append(self.maybe(code) if self.chance(0.3) else code)

    def store(self):
        if not self.stores or self.chance(0.8):
            name, key = f"s{len(self.setup)}", self.pick(["t.k", "t.k", "t.tag", "'c'"])
            self.stores.append((name, key, *self.pick(STORES)))
            self.setup.append(f"{name} = {self.stores[-1][2]}")
            self.results.append(name)
        name, key, _, code, place = self.stores[-1]
        value = self.value()
        stored = code.format(s=name, k=key, v=value.text)
        if place is None or self.chance(0.5):
            self.body.append(self.maybe(stored) if self.chance(0.3) else stored)
            if place is None and self.chance(0.2):
                self.body.append(code.format(s=name, k=key, v=self.value().text))
        else:
            self.body.append(stored)
            self.names.append(Named(place.format(s=name, k=key), value.shape))

    def carry(self):
        """Keeps an object, which the next record can change or store again."""
        value, name = self.value(), f"s{len(self.setup)}"
        start = ""
        for kind in reversed(value.shape):
            start = MAKE[kind].format(a=start, n=0)
        self.setup.append(f"{name} = {start}")
        self.results.append(name)
        self.names.append(Named(name, value.shape))
        self.pick([self.change, self.store])()
        code = f"{name} = {value.text}"
        self.body.append(self.maybe(code) if self.chance(0.5) else code)

    def spread(self):
        """Stores what is inside an object, without naming it."""
        value, name = self.value(), f"s{len(self.setup)}"
        forms = dict(
            list=[("[]", "{s}.extend({v})"), ("[]", "{s} += {v}"), ("[]", "{s} = {s} + {v}")],
            tuple=[("[]", "{s}.extend({v})"), ("()", "{s} += {v}"), ("[]", "{s} += {v} * 2")],
            dict=[("{}", "{s}.update({v})"), ("{}", "{s} |= {v}"), ("{}", "{s} = {{**{s}, **{v}}}")]
            + [("[]", "{s}.extend({v}.values())")],
        )
        if value.shape[0] in forms:
            start, code = self.pick(forms[value.shape[0]])
            self.setup.append(f"{name} = {start}")
            self.results.append(name)
            self.body.append(code.format(s=name, v=value.text))

    def remove(self):
        for name, key, start, _, _ in self.random.sample(self.stores, len(self.stores[:1])):
            if start in REMOVALS:
                self.body.append(self.maybe(self.pick(REMOVALS[start]).format(s=name, k=key)))

    def leave(self):
        action = self.pick(EXITS).format(results=self.result())
        test = self.pick(CONDITIONS) + ("" if action == "continue" else " and t.seq % 5 == 3")
        self.body.append(f"if {test}:\n    {action}")

    def attempt(self):
        """Changes and stores objects on both sides of something that may raise."""
        outer, self.body = self.body, []
        self.pick([self.change, self.store])()
        self.body.append(self.pick(MISHAPS))
        self.pick([self.change, self.store])()
        tried, self.body = self.body, ["pass"]
        self.pick([self.change, self.store, self.leave])()
        clause = self.pick(["except Exception:", "except Exception:\n    pass\nfinally:"])
        self.body = [*outer, f"try:\n{indent(tried)}\n{clause}\n{indent(self.body)}"]

    def delegate(self):
        """Leaves a change to a helper, which is given what it changes or closes over it."""
        value = self.inside(self.pick(self.names), 0.5)
        if value.shape[0] in CHANGES:
            code = self.pick(CHANGES[value.shape[0]]).format(v="item", n=self.number())
            name = f"helper{len(self.setup)}"
            self.setup.append(f"def {name}(item, t):\n    {code}\n    return item")
            self.names.append(Named(f"{name}({value.text}, t)", value.shape))
            self.body.append(self.names[-1].text)

    def result(self):
        return ", ".join([*self.results, "base, nest"])

    def loop(self):
        self.body = []
        self.names = [name for name in self.names if self.chance(0.5)]
        self.bind()
        steps = [self.bind, self.change, self.store, self.spread, self.carry] * 2
        steps += [self.change, self.store, self.remove, self.leave, self.attempt, self.delegate]
        for step in self.random.choices(steps, k=self.random.randint(0, 3)) + [self.store]:
            step()
        if self.chance(0.5):
            self.pick([self.change, self.change, self.remove, self.leave, self.delegate])()
        loop = "for t in txns:\n" + indent(self.body)
        return f"try:\n{indent([loop])}\nexcept KeyError:\n    pass" if self.chance(0.3) else loop

    def source(self):
        loops = [self.loop() for _ in range(self.pick([1, 1, 2]))]
        return PRELUDE + indent([*self.setup, *loops, f"return {self.result()}"]) + "\n"


def indent(lines):
    return textwrap.indent("\n".join(lines), "    ")


def write(seed):
    return Writer(seed).source()


def check(source, seed):
    """The modes that the job ran in. Raises if its answer is not CPython's."""
    run = harness.check(source, TABLE, seed=seed, cuts=(2, 20), base=[1], nest={"a": [2], "n": 0})
    return "raised" if run.exception else "+".join(sorted(run.modes))


if __name__ == "__main__":
    sys.exit(soak.main(write, check, *map(int, sys.argv[1:])))
