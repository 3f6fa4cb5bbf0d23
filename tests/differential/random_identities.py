"""Random loops that compare, hash, find and keep objects which go by identity.

    random_identities.py FIRST_SEED COUNT [PROCESSES]    checks each against plain CPython
    random_identities.py SEED                            prints and checks one
"""

import decimal
import random
import sys
import textwrap

import harness
import soak
import tables

PRELUDE = """\
import collections, dataclasses, datetime, enum, fractions, functools, math, operator, re, zoneinfo
from collections import Counter, defaultdict
from decimal import Decimal
@dataclasses.dataclass(frozen=True)
class Frozen:
    a: object
@dataclasses.dataclass
class Box:
    a: object
Row = collections.namedtuple("Row", "a n")
class Colour(enum.Enum):
    RED = 1
    BLUE = 2
class Limit:
    def __init__(self, n):
        self.n = n
    def over(self, t):
        return t.small > self.n
    def __call__(self, t):
        return t.small < self.n
def large(t):
    return t.x > 30
def small(t):
    return t.x < 0
def above(n, t, scale=1):
    return t.small * scale > n
def flagged(t, wanted=True):
    return t.flag == wanted
def make(n):
    return lambda t: t.k > n
def same(value):
    return value
LIMIT, MISSING = Limit(2), object()
def job(txns):
"""

# Each family lists what may be made before the loop, and then what only a record can make.
RULES = dict(
    functions=(["large", "small", "flagged"], []),
    lambdas=(["lambda t: t.flag", "make(1)", "make(3)", "large"], ["(lambda t: t.flag)"]),
    getters=(
        ["operator.attrgetter('flag')", "operator.attrgetter('small')", "small"],
        ["operator.attrgetter('flag')"],
    ),
    partials=(["functools.partial(above, 2)", "functools.partial(above, 1, scale=2)"], []),
    methods=(["LIMIT.over", "Limit(1).over", "large"], ["LIMIT.over"]),
    instances=(["LIMIT", "Limit(2)", "large"], ["Limit(2)"]),
)
FAMILIES = dict(
    RULES,
    items=(["operator.itemgetter(0)", "operator.methodcaller('f')"], ["operator.itemgetter(0)"]),
    library=(["abs", "math.floor", "str.lower", "Decimal.from_float", "'a'.join"], ["abs"]),
    classes=(["Box", "Frozen", "int", "Colour"], ["type(t.maybe)", "type(Box(1))"]),
    sentinels=(["object()", "MISSING", "None", "...", "Colour.RED"], ["MISSING"]),
    patterns=(["re.compile('a')", "re.compile('b', re.I)"], ["re.compile('a')"]),
    nans=(
        ["math.nan", "float('nan')", "1.5"],
        [
            "math.nan",
            "float('nan')",
            "t.wild",
            "(t.wild if t.flag else t.wild * 2)",
            "(math.inf * 0)",
            "(t.wild + 1)",
        ],
    ),
    decimals=(["Decimal('NaN')", "Decimal(1)"], ["Decimal('NaN')", "t.price", "Decimal(t.wild)"]),
    numbers=(["complex('nan')", "fractions.Fraction(1, 3)", "range(3)"], ["complex(t.wild)"]),
    zones=(
        ["datetime.timezone(datetime.timedelta(hours=2))", "datetime.timezone.utc"]
        + ["zoneinfo.ZoneInfo('Asia/Tokyo')", "zoneinfo.ZoneInfo.no_cache('Asia/Tokyo')"],
        ["t.at.tzinfo", "t.at.astimezone(a).tzinfo"],
    ),
)
HASHABLE = ["{}"] * 5 + ["({},)", "(1, {})", "Frozen({})", "Row({}, 0)", "frozenset([{}])"]
COMPARABLE = HASHABLE + ["[{}]", "Box({})", "{{'a': {}}}"]
# `v` and `w` are new values, and `x` and `y` ones from before the loop, all wrapped alike.
QUESTIONS = [
    "{v} == {w}",
    "{v} != {x}",
    "{v} in [{w}, {x}]",
    "{v} in ({x}, {y})",
    "{v} not in listed",
    "listed.count({v})",
    "[{x}, {v}].count({w})",
    "({v}, 1) < ({v}, 2)",
    "[{same}] == [{same}]",
    "{same} in [{same}, {w}]",
    "min([({same}, 2), ({same}, 1)])[1]",
    "any(e == {v} for e in listed)",
    "sum(e in listed for e in ({v}, {w}))",
]
HASH_QUESTIONS = [
    "{v} in members",
    "weights.get({v}, 1)",
    "{v} in weights",
    "len({{{v}, {w}, {x}}})",
    "{{{w}: 5}}.get({v}, 0)",
    "len(members & {{{v}}})",
    "Counter([{v}, {w}, {same}])[{same}]",
    "len(dict.fromkeys([{v}, {same}, {same}]))",
    "members.isdisjoint([{v}])",
]
# A state's start, how the loop changes it, and what is asked of it afterwards.
KEPT = ["[e == {x} for e in {s}]", "{s}.count({x})", "[e is {x} for e in {s}]", "len({s})"]
ONE = ["{s} == {x}", "{s} is {x}", "{s} in listed"]
STATES = [
    ("[]", "{s}.append({v})", KEPT),
    ("[]", "if {v} not in {s}:\n    {s}.append({v})", KEPT),
    ("None", "{s} = {v}", ONE),
    ("{x}", "n += {s} == {v}\n{s} = {w}", ONE),
    ("{x}", "n += [{s}] == [{v}]\nif t.flag:\n    {s} = {w}", ["0"]),
    ("{{}}", "{s}[t.k] = {v}", ["[e == {x} for e in {s}.values()]", "{x} in {s}.values()"]),
    ("{{}}", "n += [{s}.get(t.k)] == [{v}]\n{s}[t.k] = {w}", ["len({s})"]),
    ("collections.deque(maxlen=2)", "n += {v} in {s}\n{s}.append({w})", KEPT),
    ("{{}}", "{s}.setdefault(t.k, {v})", ["[e is {x} for e in {s}.values()]"]),
    ("{{}}", "if t.k not in {s}:\n    {s}[t.k] = {v}\nn += {s}[t.k] in [{w}]", ["len({s})"]),
    ("Box(None)", "{s}.a = {v}", ["{s}.a is {x}", "{s} == Box({x})"]),
    ("(-999, 0)", "if t.x > {s}[0]:\n    {s} = (t.x, {v})", ["{s}[1] is {x}", "{x} in {s}"]),
]
COUNTS = ["list({s}.values())", "{s}.get({x})", "[e is {x} for e in {s}]"]
HASH_STATES = [
    ("Counter()", "{s}[{v}] += 1", COUNTS),
    ("{{{x}: 7}}", "{s}[{v}] = {s}.get({v}, 0) + t.small", COUNTS),
    ("defaultdict(list)", "{s}[{v}].append(t.seq)", COUNTS),
    ("Counter()", "{s}[t.k, {v}] += 1", ["list({s}.values())", "{s}[0, {x}]"]),
    ("set()", "{s}.add({v})", ["len({s})", "{x} in {s}"]),
    ("defaultdict(set)", "{s}[t.k].add({v})", ["[len(e) for e in {s}.values()]"]),
]


def awkward_with_many_nans():
    awkward = tables.awkward(60)
    rows = [dict(row) for row in awkward.rows]
    for row in rows:
        if row["seq"] % 5 < 2:
            row.update(wild=float("nan"), price=decimal.Decimal("NaN"))
    return tables.Table(awkward.columns, awkward.key, rows)


TABLE = awkward_with_many_nans()


class Writer:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.family = self.pick([*FAMILIES, "functions", "nans"])
        self.wrapper = self.pick(COMPARABLE)
        self.names = ["a", "b", "c"]
        self.freshness = self.pick([0, 0.3, 0.9])

    def pick(self, options):
        return self.random.choice(options)

    def value(self):
        fresh = FAMILIES[self.family][1]
        one, other = (
            self.pick(fresh if fresh and self.random.random() < self.freshness else self.names)
            for _ in "12"
        )
        forms = ["{0}"] * 3 + ["({0} if t.flag else {1})"] * 2
        forms += ["pool[t.k % 3]", "same({0})", "named[t.flag]", "({0}, {1})[t.seq % 2]"]
        return self.pick(forms).format(one, other)

    def fill(self, template, **more):
        old = {name: self.wrapper.format(self.pick("abc")) for name in "xy"}
        new = {name: self.wrapper.format(self.value()) for name in ("v", "w", "same")}
        return template.format(**old, **new, **more)

    def source(self):
        hashes = self.wrapper in HASHABLE
        setup = [f"{name} = {self.pick(FAMILIES[self.family][0])}" for name in "abc"]
        setup += ["pool, named, n = [a, b, c], {True: a, False: c}, 0"]
        setup += [self.fill("listed = [{x}, {y}]")]
        if hashes:
            setup += [self.fill("members, weights = {{{x}}}, {{{x}: 10, {y}: 100}}")]
        head, body, results = [], [], ["n"]
        if self.random.random() < 0.4:
            head = ["for rule in pool:"] + ["if rule(t):"] * (self.family in RULES)
            self.names += ["rule"] * 4
        elif self.random.random() < 0.4:
            body.append(f"chosen = {self.value()}")
            self.names += ["chosen"] * 4
        for number in range(self.pick([1, 1, 2])):
            if self.random.random() < 0.08:
                body.append(f"n += {self.value()} is {self.value()}")
            elif self.random.random() < 0.5:
                body.append(self.fill("n += " + self.pick(QUESTIONS + HASH_QUESTIONS * hashes)))
            else:
                start, change, questions = self.pick(STATES + HASH_STATES * hashes)
                setup.append(self.fill("{s} = " + start, s=f"s{number}"))
                body.append(self.fill(change, s=f"s{number}"))
                results.append(self.fill(self.pick(questions), s=f"s{number}"))
        loop = "\n".join(body)
        for line in reversed(["for t in txns:", *head]):
            loop = line + "\n" + textwrap.indent(loop, "    ")
        lines = [*setup, loop, "return " + ", ".join(results)]
        return PRELUDE + textwrap.indent("\n".join(lines), "    ") + "\n"


def write(seed):
    return Writer(seed).source()


def check(source, seed):
    """The modes that the job ran in. Raises if its answer is not CPython's."""
    run = harness.check(source, TABLE, seed=seed, cuts=(2, 20))
    return "raised" if run.exception else "+".join(sorted(run.modes))


if __name__ == "__main__":
    sys.exit(soak.main(write, check, *map(int, sys.argv[1:])))
