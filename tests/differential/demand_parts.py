"""The pieces of source that random_demands.py puts together. Its `spell` fills in their blanks."""

import dataclasses

PRELUDE = """\
import bisect, dataclasses, heapq, itertools, math, operator, statistics
from collections import Counter, defaultdict, namedtuple
from decimal import Decimal
"""
HELPERS = {
    "Row(": "Row = namedtuple('Row', 'score label')",
    "Profile": """\
@dataclasses.dataclass
class Profile:
    total: object = 0
    label: object = 0
    def add(self, amount):
        self.total += amount
        self.label += 1
    @property
    def score(self):
        return self.total""",
    "first_few(": "def first_few(items, count):\n    return items[:count]",
    "percentile(": """\
def percentile(ordered, percent):
    return ordered[(len(ordered) - 1) * percent // 100] if ordered else None""",
    "noisy(": "def noisy(value):\n    print('key', value)\n    return value",
    "Board(": """\
class Board:
    def __init__(self, size):
        self.size = size
    def page(self, items, number):
        return items[number * self.size : (number + 1) * self.size]""",
}

NUMBERS = ["1", "t.small", "t.seq", "t.x", "t.price", "t.big", "t.flag"]
ODD_NUMBERS = ["t.wild", "t.maybe", "(t.small if t.flag else float(t.small))", "t.small * -0.0"]
ODD_NUMBERS += ["t.big * t.big", "(t.price if t.seq == 9 else t.x)", "(t.flag or t.small)"]
SCORES = [*NUMBERS[1:], "t.small", "t.x", "t.tag", "t.at"]
ODD_SCORES = [*ODD_NUMBERS, "t.note", "(t.tag if t.seq == 17 else t.small)", "t.tag * 700"]
LABELS = ["t.k", "t.k", "t.other", "t.seq", "t.seq % 23", "t.tag", "(t.k, t.tag)"]
GROUPS = ["t.flag", "t.tag", "t.seq % 3", "(t.flag, t.seq % 2)"]
CONDITIONS = ["t.small > 0", "t.x > floor", "t.tag != 'a'", "t.k != 2", "t.seq >= 0"]
LIMITS = ["1", "2", "5", "top", "top", "top + 1", "20"]
ODD_LIMITS = ["0", "-1", "-top", "1000", "True", "None", "2.0"]


@dataclasses.dataclass
class Element:
    """An item of a list, or a value in a dict. `@` stands for one."""

    score: str = "@"
    touch: str = "see(@)"
    is_ordered: bool = False
    make: str = ""  # An item, from the record `t`.
    ways: tuple = ()  # A dict's start, and its loop's step.


def paired(inner):
    """(label, inner)"""
    return Element(inner.score.replace("@", "@[1]"), inner.touch.replace("@", "@[1]"), True)


def same(element):
    return element


NUMBER = Element(is_ordered=True, make="{number}")
SCALAR = Element(is_ordered=True, make="{score}")
PAIR = Element("@[0]", is_ordered=True, make="({score}, {label})")
FORM = Element("@['score']", "@['score'] = 99", make="{{'score': {score}, 'label': {label}}}")
ITEMS = [
    NUMBER,
    SCALAR,
    PAIR,
    PAIR,
    FORM,
    Element("@[0]", is_ordered=True, make="({score}, t.seq, t.note)"),
    Element("@[0]", "@[2].append(9)", True, make="({score}, t.seq, [t.small])"),
    Element("@[0]", "@[0] = 99", True, make="[{score}, {label}]"),
    Element("@.score", is_ordered=True, make="Row({score}, {label})"),
    Element("@.score", "@.total = 99", make="Profile({score}, {label})"),
    Element("@.small", make="t"),
    Element("@.x", make="t"),
]
SUMS = (
    ("Counter()", "{c}[{key}] += 1"),
    ("Counter()", "{c}[{key}] += {number}"),
    ("defaultdict(int)", "{c}[{key}] += {number}"),
    ("{}", "{c}[{key}] = {c}.get({key}, 0) + {number}"),
    ("{}", "{c}[{key}] = {score}"),
    ("{}", "{c}.setdefault({key}, {score})"),
)
SETS = (
    ("defaultdict(set)", "{c}[{key}].add(t.small)"),
    ("{}", "{c}.setdefault({key}, set()).add(t.other)"),
)
LISTS = (("defaultdict(list)", "{c}[{key}].append({number})"),)
PROFILES = (
    ("defaultdict(Profile)", "{c}[{key}].add({number})"),
    ("{}", "p = {c}.get({key})\nif p is None:\n    p = {c}[{key}] = Profile()\np.add({number})"),
)
FORMS = (("{}", "p = {c}.setdefault({key}, {{'n': 0, 'at': t.at}})\np['n'] += {number}"),)
VALUES = [
    *[Element(is_ordered=True, ways=SUMS)] * 4,
    Element("len(@)", "@.add(99)", ways=SETS),
    Element("len(@)", "@.append(99)", ways=LISTS),
    Element("sum(@)", "@.append(99)", ways=LISTS),
    Element("@.score", "@.add(99)", ways=PROFILES),
    Element("@['n']", "@['n'] += 99", ways=FORMS),
]

GATHERED = [
    "{c} = [@ for t in txns if {where}]",
    "{c} = [@ for t in txns]",
    "{c} = list(@ for t in txns if {where})",
]
EACH_GROUP = [
    "for group, {c} in groups.items():",
    "for group, {c} in sorted(groups.items()):",
    "for {c} in groups.values():",
    "for group in groups:\n    {c} = groups[group]",
]
IN_THE_LOOP = [
    "1 // (t.seq - 41)",
    "if t.seq == 41:\n    break",
    "if t.seq % 29 == 3:\n    print(t.seq)",
    "if t.seq % 29 == 3:\n    see(t.seq)",
    "weights[0] += t.flag",
]

# A reader that makes {d} of {c}; whether that is a dict; and its element, given that of {c}.
OF_DICTS = [
    ("{d} = [(score<v>, k) for k, v in {c}.items()]", False, lambda _: PAIR),
    ("{d} = [(k, v) for k, v in {c}.items() if score<v> != 1]", False, paired),
    ("{d} = list({c}.items())", False, paired),
    ("{d} = list({c}.values())", False, same),
    ("{d} = [{{'score': score<v>, 'label': k}} for k, v in {c}.items()]", False, lambda _: FORM),
    ("{d} = [(score<{c}[k]>, k) for k in {c}]", False, lambda _: PAIR),
    ("{d} = [(12 // (score<v> - 3), k) for k, v in {c}.items()]", False, lambda _: PAIR),
    (
        "{d} = []\nfor k, v in {c}.items():\n    if k != 3:\n        {d}.append((score<v>, k))",
        False,
        lambda _: PAIR,
    ),
    ("{d} = {{k: score<v> for k, v in {c}.items()}}", True, lambda _: SCALAR),
    ("{d} = {{k: v for k, v in {c}.items() if k != 3}}", True, same),
]
OF_LISTS = [
    ("{d} = [x for x in {c} if score<x> != 1]", False, same),
    ("{d} = [score<x> for x in {c}]", False, lambda _: SCALAR),
    ("{d} = [(score<x>, weights[0]) for x in {c}]", False, lambda _: PAIR),
    ("{d} = [(i, x) for i, x in enumerate({c})]", False, paired),
    ("{d} = []\nfor x in {c}:\n    {d}.append((top, x))", False, paired),
    ("{d} = list({c})", False, same),
    ("{d} = {c}[1:]", False, same),
    ("{d} = {c}", False, same),
    ("{d} = Counter(score<x> for x in {c})", True, lambda _: SCALAR),
]

# What is ranked; its element; and sort keys, of which the last suits any element.
KEYS = ["", "", "lambda x: (score<x>, 1)", "lambda x: score<x> * weights[0]"]
KEYS += ["lambda x: -score<x>", "lambda x: score<x>", "lambda x: score<x>"]
RANKINGS = [("{c}", same, KEYS)]
BY_VALUE = ["lambda kv: (-score<kv[1]>, kv[0])", "lambda kv: score<kv[1]>"]
BY_LOOKUP = ["lambda k: (-score<{c}[k]>, k)", "lambda k: score<{c}[k]>"]
DICT_RANKINGS = [
    ("{c}.items()", paired, ["", "operator.itemgetter(1)", *BY_VALUE * 3]),
    ("{c}.items()", paired, BY_VALUE),
    ("{c}", lambda _: SCALAR, ["", "{c}.get", *BY_LOOKUP * 2]),
    ("{c}.values()", same, KEYS),
]
ODD_KEYS = ["lambda x: 0", "lambda x: noisy(1)", "lambda x: out.append(1) or 1", "str", "len"]
ODD_KEYS += ["lambda x: weights.reverse() or weights[0]", "lambda x: len({c})", "None"]

# `@` is what is ranked, with its key.
SELECTIONS = [
    "see(sorted(@)[:{k}])",
    "see(sorted(@, reverse=True)[:{k}])",
    "see(sorted(@)[-3:])",
    "see(heapq.nlargest({k}, @))",
    "see(heapq.nsmallest({k}, @))",
    "see(max(@, default=None))",
    "see(min(@))",
    "see(first_few(sorted(@), {k}))",
    "see((len({c}), sorted(@, reverse=True)[:{k}]))",
    "for n, x in enumerate(sorted(@)):\n    if n == top:\n        break\n    see(x)",
]
READS = [
    *["see({c}[:{k}])"] * 5,
    "see([score<x> for x in {c}[:{k}]])",
    "see({c}[-3:])",
    "see({c}[2:{k}])",
    "see({c}[:9:2])",
    "see({c}[:-4:-1])",
    "see({c}[::-1][:{k}])",
    "see({c}[0] if {c} else None)",
    "see(({c}[-1], {c}[0], {c}[1]))",
    "see(first_few({c}, {k}))",
    "see(Board(top).page({c}, 1))",
    "see(list(itertools.islice({c}, {k})))",
    "see(next(iter({c}), None))",
    "see(list(zip(range(top), {c})))",
    "for x in {c}[:{k}]:\n    touch<x>",
    "for n, x in enumerate({c}, 1):\n    see((n, x))\n    if n >= top:\n        break",
    "left = 9\nfor x in {c}:\n    if left < 2:\n        break\n    left -= 2\n    see(x)",
    "for x in reversed({c}):\n    see(x)\n    if len(out) > 3:\n        break",
    "see(len({c}))",
    "see((len({c}), {c}[:{k}]))",
    "see(sum(score<x> for x in {c}))",
    "see(sum(score<x> for x in {c}[: len({c}) // 2]))",
    "see({c}[len({c}) // 2])",
    "see({c}[len({c}) // 2 - 1 : len({c}) // 2 + 2])",
    "see({c}[int(len({c}) * {percent} / 100)])",
    *["see([percentile({c}, p) for p in (50, {percent}, 99)])"] * 2,
    "see([{c}[i] for i in range(0, len({c}), 7)])",
    *["see(statistics.median({c}))"] * 2,
    "see(statistics.median_low(score<x> for x in {c}))",
    "see((statistics.median_high({c}), statistics.fmean({c})))",
    "see(statistics.quantiles({c}, n=4))",
    "see(statistics.quantiles({c}, n=20, method='inclusive'))",
    "see(bisect.bisect_left({c}, 3))",
    "see(bisect.bisect({c}, floor, key=lambda x: score<x>))",
    "see((min({c}), max({c})))",
]
DICT_READS = [
    *["see({c}.most_common({k}))"] * 2,
    "see({c}.most_common()[:{k}])",
    "see({c}.most_common()[:-3:-1])",
    "see(Counter({c}).most_common({k}))",
    "see(len({c}))",
    "see([{c}.get(k) for k in (1, 3, 'a', (1, 'b'))])",
    "see(3 in {c})",
    "see(sum(score<v> for v in {c}.values()))",
    "see(list({c})[:{k}])",
    "see([(k, {c}[k]) for k in sorted({c}, key=lambda k: score<{c}[k]>)[:{k}]])",
]

MEDDLING = [
    "floor = 0",
    "top += 1",
    "weights.reverse()",
    "weights = [-1]",
    "print('between', len(out))",
    "1 // 0",
    "alias = {c}",
    "see(alias)",
    "alias.clear()",
    "see(bool({c}))",
]
LIST_MEDDLING = [
    "touch<{c}[0]>",
    "touch<{c}[-1]>",
    "for x in {c}:\n    touch<x>",
    "{c}.append({c}[1])",
    "{c}[0] = {c}[-1]",
    "{c}.reverse()",
    "see({c}.pop())",
    "del {c}[top:]",
    "{c} += {c}[:2]",
]
DICT_MEDDLING = [
    "touch<{c}[1]>",
    "for v in {c}.values():\n    touch<v>",
    "{c}[77] = {c}[1]",
    "see({c}.pop(0, None))",
    "see({c}[78])",
]
