"""Random classes of an analyst's own, used as keys, accumulators, carried state and sort items.

random_classes.py FIRST_SEED COUNT [PROCESSES]    checks each against plain CPython
random_classes.py SEED                            prints and checks one
"""

import random
import re
import sys

import class_parts as parts
import harness
import soak
from random_collections import indent, table

PRELUDE = """\
import bisect, copy, heapq, math
from collections import Counter, OrderedDict, defaultdict, deque, namedtuple
from dataclasses import asdict, astuple, dataclass, field, replace
from enum import Enum, IntEnum
from functools import cached_property, reduce, total_ordering
from itertools import accumulate, groupby
from operator import attrgetter
from typing import ClassVar, NamedTuple
class Labelled:
    def label(self): return self.name
class Described(Enum):
    def label(self): return self.name
"""
MEMBERS_OF_ENUM = 4


def definition(header, members):
    return f"{header}:\n" + indent("\n".join(members) or "pass")


class Writer:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.kind = self.pick(
            ["plain"] * 4 + ["dataclass"] * 5 + ["named_tuple"] * 3 + ["enum"] * 3 + ["container"]
        )
        self.has_subclass = self.kind != "enum" and self.chance(0.3)

    def pick(self, options):
        return self.random.choice(options)

    def chance(self, probability):
        return self.random.random() < probability

    def some(self, options, probability):
        return [self.pick(options)] if self.chance(probability) else []

    # Each kind gives the header of C, and the members that make its instances.
    def plain(self):
        slots = self.some(["__slots__ = ('a', 'b')", "__slots__ = ('b', 'a', 'c')"], 0.3)
        return "class C", [*slots, self.pick(parts.INITS), parts.REPR]

    def decorator(self):
        options = set(self.random.sample(parts.DATACLASS_OPTIONS, self.pick([0, 1, 1, 2, 2])))
        if "eq=False" in options:
            options.discard("order=True")
        return f"@dataclass({', '.join(sorted(options))})\n"

    def dataclass(self):
        fields = [self.pick(parts.FIELDS_A), self.pick(parts.FIELDS_B)]
        return self.decorator() + "class C", fields + self.some(parts.MORE_FIELDS, 0.4)

    def named_tuple(self):
        if self.chance(0.5):
            return "class C(NamedTuple)", ["a: int", "b: int = 0"]
        return "class C(namedtuple('C', 'a b'))", self.some(["__slots__ = ()"], 0.5)

    def enum(self):
        members = [f"M{n} = {n * 3 % 5}" for n in range(MEMBERS_OF_ENUM)]
        attributes = [
            "def __init__(self, n):\n    self.a, self.b = n, n % 2",
            "a = property(lambda self: int(self.value))\nb = property(lambda self: len(self.name))",
        ]
        if self.chance(0.2):
            members[-1] = "@classmethod\ndef _missing_(cls, value):\n    return cls.M1"
        return f"class C({self.pick(parts.ENUM_BASES)})", [*members, self.pick(attributes)]

    def container(self):
        base, items = self.pick(parts.CONTAINERS)
        start = f"def __init__(self, a=0, b=0):\n    super().__init__({items})\n"
        return f"class C({base})", [start + "    self.a, self.b = a, b", self.pick(parts.OVERRIDES)]

    def comparison(self, name, how):
        return f"def __{name}__(self, o):\n    return " + how.replace("OP", parts.RELATIONS[name])

    def special_methods(self, uses, likelihood):
        how = self.pick(parts.COMPARED)
        names = self.pick(["lt", "lt", "eq", "lt eq", "gt", "ne", "lt gt le ge eq"]).split()
        methods = [self.comparison(name, how) for name in names] * self.chance(0.6 * likelihood)
        if methods and "eq" in names and self.chance(0.8):
            methods.append(f"def __hash__(self):\n    return {self.hash_that_suits(how)}")
        adds = re.search(r"\+=? [vw]\b|v \+|sum\(|x \+ y|accumulate", uses)
        for _ in range(2):
            methods += self.some(parts.ARITHMETIC, (0.8 if adds else 0.1) * likelihood)
            methods += self.some(parts.PROTOCOLS, 0.4 * likelihood)
        return methods

    def hash_that_suits(self, comparison):
        return "self.a % 3" if re.match(r"self.a (% 3 )?OP o.a|o.a", comparison) else "1"

    def classes(self, uses):
        header, members = getattr(self, self.kind)()
        members += self.special_methods(uses, 1)
        if "order=True" in header:
            members = [each for each in members if not re.match("def __[lg][te]__", each)]
        if "unsafe_hash" in header:
            members = [each for each in members if "__hash__" not in each]
        if any("__lt__" in each for each in members) and self.chance(0.15):
            header = "@total_ordering\n" + header
        for name in ("take", "score", "p"):
            if re.search(rf"[.']{name}\b", "\n".join([uses, *members])):
                members.append(self.pick(parts.MEMBERS[name]))
        state = parts.CLASS_STATE.splitlines()
        if self.kind == "enum":
            used = [each for each in state if "." + each.split()[0] in "".join([uses, *members])]
            return [definition(header, members), *(f"C.{each}" for each in used), "D = C"]
        base = definition(header, state + members)
        if not self.has_subclass:
            return [base, "D = C"]
        own = self.some(parts.OF_SUBCLASSES, 0.8) + self.special_methods(uses, 0.4)
        if self.kind == "dataclass" and self.chance(0.9):
            own = [each for each in own if not re.search(r"def (__([lg][te]|hash)__|[bc]\()", each)]
            decorator = header[header.index("@dataclass") :].splitlines()[0] + "\n"
            decorator = self.pick([decorator, decorator, self.decorator()])
            return [
                base,
                definition(decorator + "class D(C)", self.some(parts.MORE_FIELDS, 0.5) + own),
            ]
        return [base, definition("class D(C)", own)]

    def instance(self, a, b, subclass):
        if self.kind == "enum":
            return f"C({a} % {MEMBERS_OF_ENUM} * 3 % 5)"
        return (
            f"(D({a}, {b}) if {subclass} else C({a}, {b}))" if self.has_subclass else f"C({a}, {b})"
        )

    def spell(self, template):
        words = dict(
            ALL=lambda: "NEW for t in txns",
            READ=lambda: self.pick(parts.READS),
            NUMBER=lambda: self.pick(parts.NUMBERS),
            TEST=lambda: self.pick(parts.TESTS),
            NEW=lambda: self.instance(self.pick(parts.A), self.pick(parts.B), "t.flag"),
            FIRST=lambda: self.instance(self.pick([0, 1, 2]), self.pick([1, 3]), self.chance(0.3)),
        )
        for word, choose in words.items():
            template = re.sub(rf"\b{word}\b", lambda _: choose(), template)
        return template

    def guarded(self, code):
        if self.chance(0.75):
            return code
        return f"try:\n{indent(code)}\nexcept Exception as e:\n    out.append(type(e).__name__)"

    def loop(self):
        starts, steps, results = [], [], []
        for number in range(self.pick([1, 1, 1, 2, 3])):
            start, step, result = (re.sub(r"\bS\b", f"s{number}", x) for x in self.pick(parts.USES))
            starts.append(f"s{number} = {start}")
            steps.append(self.guarded(step))
            results.append(f"out.append(({result}))")
        for change in self.some(parts.CHANGES, 0.25):
            steps.insert(self.random.randint(0, len(steps)), self.guarded(change))
        # A container that came twice could be added to itself, and double at each record.
        source = self.pick(["NEW"] * 5 + ["known[t.k % 3]"] * (self.kind != "container"))
        if "known" in source:
            starts.append("known = [FIRST, FIRST, FIRST]")
        loop = ["for t in txns:", indent("\n".join([f"v = {source}", *steps]))]
        if self.chance(0.25):
            loop += [self.guarded(self.pick(parts.CHANGES)), *loop * self.chance(0.5)]
        return [*starts, *loop, *results, *self.some(["out.append(READ)"], 0.2)]

    def source(self):
        lines = self.loop() if self.chance(0.8) else [f"out.append({self.pick(parts.REDUCTIONS)})"]
        before = self.some(["w.rate = 5", "C.rate = 3", "w.c = 8", "w.take(4)", "w.p"], 0.1)
        # Pickle would rebuild these through their overrides.
        as_text = self.kind in ("named_tuple", "container") or self.has_subclass
        shown = "repr((out, w))" if as_text else "out, w"
        last = f"return {shown}" + ", C.made, C.log, C.rate" * (self.kind != "enum")
        body = self.spell("\n".join(["out, w = [], FIRST", *before, *lines, last]))
        return "\n".join([PRELUDE, *self.classes(body), f"def job(txns):\n{indent(body)}\n"])


def raises(source):
    with harness.job_module() as module:
        answer, _ = harness.reference(module, source, table(12, 0), "job", {})
    return answer[0] == "raised" or "Error" in str(answer)


def write(seed):
    """Parts drawn at random seldom fit together, so most seeds draw again until they do."""
    writer = Writer(seed)
    for _ in range(writer.pick([1, 30, 30, 30, 30, 30])):
        source = writer.source()
        if not raises(source):
            break
    return source


def check(source, seed):
    """Asserts CPython's answer, also with everything held, and says how the job ran."""
    r = random.Random(seed)
    rows = table(r.choice([12, 40, 40, 90]), seed // 500 % 50)
    run = harness.check(source, rows, seed=seed, cuts=[r.choice([1, 3, 20])], thresholds=[0])
    if run.exception:
        return "raised"
    return next((mode for mode in ("sequential", "partly") if mode in run.modes), "parallel")


if __name__ == "__main__":
    sys.exit(soak.main(write, check, *map(int, sys.argv[1:])))
