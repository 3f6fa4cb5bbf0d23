"""Random chains of ways to hand a large collection on, and a look that would see a stand-in.

    random_handovers.py FIRST_SEED COUNT [PROCESSES]    checks each against plain CPython
    random_handovers.py SEED                            prints and checks one
"""

import random
import re
import sys
import textwrap

import harness
import soak
import tables

TABLE = tables.awkward(80)

PRELUDE = """\
import copy, dataclasses, functools, json, operator, pprint, types
from collections import Counter, OrderedDict, defaultdict, deque
from typing import NamedTuple
kept = None
def same(value): return value
def middle(first, value=None, *rest): return value
def final(*values): return values[-1]
def relay(function, *values, **named): return function(*values, **named)
def packed(*values, **named): return values or named
def keep(value):
    global kept
    kept = value
def once(value): yield value
def deeper(value, depth): return deeper(value, depth - 1) if depth else value
def closed(value): return lambda: value
def logged(function):
    def wrapper(*values, **named):
        return function(*values, **named)
    return wrapper
@logged
def wrapped(value): return value
def typed(cls):
    made = cls.__init__
    def check(self, *values):
        self.types = [type(value).__name__ for value in values]
        made(self, *values)
    cls.__init__ = check
    return cls
class Shelf:
    def __init__(self, item=None):
        self.item, self.named, self.listed = item, {}, []
    def take(self): return self.item
    def name(self, key, value):
        self.named[key] = value
        return self
    def add(self, value):
        self.listed.append(value)
        return self
    @classmethod
    def of(cls, item): return cls(item)
    @property
    def shown(self): return self.item
    @functools.cached_property
    def cached(self): return self.item
    def __call__(self): return self.item
    def __getitem__(self, key): return self.item
    def __iter__(self): return iter(self.item)
    def __enter__(self): return self.item
    def __exit__(self, *error): pass
class Lower(Shelf):
    def take(self): return super().take()
class Slotted:
    __slots__ = "item", "__own"
    def __init__(self, item): self.item = self.__own = item
class Restored:
    def __init__(self, item): self.item = item
    def __setstate__(self, state): self.types = type(state["item"]).__name__
@dataclasses.dataclass
class Box:
    item: object
    other: object = None
@dataclasses.dataclass(frozen=True, slots=True, kw_only=True)
class Sealed:
    item: object
class Pair(NamedTuple):
    left: object
    right: object
def library(module, name):
    return __import__(module).__dict__[name[::-1]]
def opened(owner): return library('builtins', 'srav')(owner)
def job(txns):
"""

MAKERS = [
    "v = [t.seq for t in txns]",
    "v = tuple(t.x for t in txns)",
    "v = {t.seq: t.x for t in txns}",
    "v = {t.seq * 3 for t in txns}",
    "v = sorted(t.x for t in txns)",
    "v = Counter(t.seq % 50 for t in txns)",
    "v = {t.seq: t.tag for t in txns}.items()",
    "v, _ = zip(*[(t.x, t.seq) for t in txns])",
    "v = []\nfor t in txns:\n    v.append(t.small)",
    "v = defaultdict(list)\nfor t in txns:\n    v[t.flag].append(t.seq)",
    "g = defaultdict(list)\nfor t in txns:\n    g[t.flag].append(t.seq)\nv = g[False]",
    "g = defaultdict(list)\nfor t in txns:\n    g[t.flag].append(t.seq)\nv = dict(g)",
    "s = Shelf([])\nfor t in txns:\n    s.item.append(t.x)\nv = s.item",
]

# Each gives what is at the `$`. `library` keeps the name of a function out of the source.
EXPRESSIONS = """
same($); middle(0, $); middle(0, value=$); middle(*[0], $); middle(*(0, $)); final(1, $)
final(*[1], $); final(*(), *(), $); middle(0, **{'value': $}); middle(*[0], value=$)
relay(same, $); relay(same, value=$); relay(middle, *[0], $); relay(Box, $).item
relay(Shelf, $).item; relay(Pair, $, 0).left; packed(0, $)[1]; packed($, 0)[-2]; packed(a=$)['a']
next(once($)); deeper($, 2); closed($)(); wrapped($); [same, wrapped][1]($); {1: Box}[1]($).item
Shelf($).item; Shelf($).take(); Shelf.take(Shelf($)); Lower($).take(); Shelf.of($).shown
Shelf($).cached; Shelf($)(); Shelf($)[0]; Shelf().name('a', $).named['a']; Shelf().add($).listed[0]
Shelf(*[], $).item; Slotted($).item; Slotted($)._Slotted__own; Box($).item; Box(0, $).other
Box(*[0], $).other; Box(**{'item': $}).item; Sealed(item=$).item; Box(Box($)).item.item
Box(($, 0)).item[0]; Box({'a': [$]}).item['a'][0]; [Box($)][0].item
Pair($, 0).left; Pair(0, right=$)[1]; Pair(*[0], $).right; Pair(Pair($, 0), 0)[0].left
Pair._make([$, 0]).left; Pair($, 0)._asdict()['left']; Pair(0, 0)._replace(left=$).left
($,)[0]; [0, $][True]; [$, 0][::-1][1]; [[[[$]]]][0][0][0][0]; {1: $}[1.0]; {'a': 0}.get('b', $)
{'a': $}.pop('a'); {**{'a': $}}['a']; dict(a=$)['a']; [x for x in ($,)][0]
[$ for _ in range(70)][69]; {k: x for k, x in {'a': $}.items()}['a']; next(x for x in [$])
(None or $); ($ if txns is not None else 0); (named := $); (lambda x=$: x)(); (lambda *a: a[0])($)
max([$], key=len); min([], default=$); functools.reduce(middle, [0, $]); list(map(same, [$]))[0]
types.SimpleNamespace(a=$).a; copy.copy(Box($)).item; copy.copy(Slotted($)).item
dataclasses.replace(Box($), other=1).item; getattr(Shelf($), 'item'); vars(Shelf($))['item']
getattr(Shelf($), 'shown'); Shelf($).__dict__['item']; operator.attrgetter('item')(Box($))
opened(Box($))['item']; library('builtins', 'rttateg')(Slotted($), 'item')
library('operator', 'rettegrtta')('item')(Sealed(item=$))
library('operator', 'rettegrtta')('cached')(Shelf($))
library('operator', 'rettegrtta')('listed')(Shelf().add($))[0]
library('operator', 'rellacdohtem')('take')(Shelf($))
dict(library('inspect', 'srebmemteg')(Box($)))['item']
"""
EXPRESSIONS = [each.strip() for each in EXPRESSIONS.replace("\n", ";").split(";") if each]

# Each leaves it in `v`, and may use `h`.
STATEMENTS = [
    "keep($)\nv = kept",
    "keep(($, 0))\nv = kept[0]",
    "h = Shelf()\nh.item = $\nv = h.take()",
    "h = Box(0)\nh.extra = $, 0\nv = h.extra[0]",
    "h = Shelf()\nseen = vars(h)\nh.item = $\nv = seen['item']",
    "h = Shelf()\nseen = h.listed\nh.add($)\nv = seen[0]",
    "h = Shelf()\nseen = copy.copy(h)\nh.add($)\nv = seen.listed[0]",
    "h = Shelf($)\n[len(h.item) for _ in range(80)]\nv = opened(h)['item']",
    "h = Shelf($)\nh.__class__ = Lower\nv = opened(h)['item']",
    "with Shelf($) as v:\n    pass",
    "v, *_ = $, 0, 0",
    "_, [v] = 0, [$]",
    "h = [0, 0]\nh[1] = $\nv = h[1]",
    "h = [$]\nh.insert(0, 0)\nv = h[1]",
    "h = [0, $]\ndel h[0]\nv = h[0]",
    "h = [$]\nfor i in range(70):\n    h.append(i)\nv = h[0]",
    "h = {}\nfor i in range(70):\n    h[i] = $\nv = h[3]",
    "h = []\nseen = h\nh.append($)\nv = seen[0]",
    "h = {}\nseen = h.values()\nh['a'] = $\nv = next(iter(seen))",
    "h = deque()\nh.append($)\nv = h.pop()",
    "h = OrderedDict()\nh['a'] = $\nv = h['a']",
    "match $, 0:\n    case v, _:\n        pass",
    "match Box($):\n    case Box(v):\n        pass",
    "try:\n    raise KeyError($)\nexcept KeyError as error:\n    v = error.args[0]",
    "same.kept = $\nv = same.kept",
    "Shelf.shared = $\nv = Shelf().shared",
    "h = tuple if isinstance($, tuple) else same\nv = h($)",
    *(f"h = [{name}][0]\nv = h($)" for name in ["list", "tuple", "set", "sorted", "Counter"]),
]

LOOKS = [
    "type(v).__name__, len(v)",
    "json.dumps([v], default=lambda other: type(other).__name__)",
    "[type(x).__name__ for x in (v.values() if isinstance(v, dict) else [v])]",
    "library('dataclasses', 'tcidsa')(Box([Box(v)]))",
    "pprint.pformat(Box(v), width=30)",
    "copy.copy(Restored(v)).types",
    "operator.length_hint(iter(Shelf(v))), type(iter(Shelf(v))).__name__",
    "sum(1 for _ in Shelf(v))",
    "Checked(v).types",
]

CHECKED = "@typed\n@dataclasses.dataclass\nclass Checked:\n    item: object"


def job_of(maker, steps, look):
    """Each step has variables of its own, so that one which fills does not decide for the rest."""
    lines = [CHECKED] * ("Checked" in look) + [re.sub(r"\bv\b", "v0", maker)]
    for number, step in enumerate(steps):
        step = step.replace("$", f"v{number}")
        lines.append(re.sub(r"\b(v|h|seen)\b", rf"\g<1>{number + 1}", step))
    lines.append("return " + re.sub(r"\bv\b", f"v{len(steps)}", look))
    return PRELUDE + textwrap.indent("\n".join(lines), "    ") + "\n"


def write(seed):
    r = random.Random(seed)
    steps = [
        r.choice(STATEMENTS) if r.random() < 0.3 else f"v = {r.choice(EXPRESSIONS)}"
        for _ in range(r.choice([0, 1, 1, 2, 3]))
    ]
    return job_of(r.choice(MAKERS), steps, r.choice(LOOKS))


def check(source, seed):
    """Whether the collection was left in the cluster. Raises if the answer is not CPython's."""
    with harness.job_module() as module:
        expected = harness.reference(module, source, TABLE, "job", {})
        run = harness.split(source, TABLE, threshold=0, piece_records=30, seed=seed)
        answer = harness.answer_of(run)
    assert answer == expected, f"{source}\n{harness.first_difference(answer, expected)}"
    return "raised" if run.exception else "held" if run.collections else "in the driver"


if __name__ == "__main__":
    sys.exit(soak.main(write, check, *map(int, sys.argv[1:])))
