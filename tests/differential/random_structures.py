"""Random loops over fixed rules, weights and trees, and over containers that each record makes.

python3 random_structures.py FIRST_SEED COUNT
"""

import random
import sys
import textwrap

import harness
import soak
import tables

TABLE = tables.awkward(90)
NUMBERS = ["small", "x", "seq", "k", "flag", "wild", "maybe"]
PRELUDE = """\
import bisect, math, operator
from collections import Counter, defaultdict, namedtuple
from dataclasses import dataclass
from heapq import heappush, heapreplace
OPS = {"<": operator.lt, ">=": operator.ge, "==": operator.eq, "!=": lambda a, b: a != b}
Pair = namedtuple("Pair", "a b")
@dataclass
class Box:
    a: object
    b: object = 0
    def total(self):
        return self.a + self.b
@dataclass
class Node:
    column: str
    limit: float
    low: object
    high: object
def as_nodes(tree):
    if not isinstance(tree, dict):
        return tree
    return Node(tree["f"], tree["s"], as_nodes(tree["l"]), as_nodes(tree["r"]))
def as_arrays(tree, rows):
    place = len(rows)
    rows.append(None)
    if isinstance(tree, dict):
        kids = as_arrays(tree["l"], rows), as_arrays(tree["r"], rows)
        rows[place] = (*kids, NUMBERS.index(tree["f"]), tree["s"])
    else:
        rows[place] = (-1, -1, 0, tree)
    return place
def arrays_of(tree):
    rows = []
    as_arrays(tree, rows)
    return [list(column) for column in zip(*rows)]
def by_loop(node, t):
    while isinstance(node, dict):
        v = getattr(t, node["f"])
        node = node["l"] if TEST(v, node["s"]) else node["r"]
    return node
def by_return(node, t):
    while True:
        if not isinstance(node, Node):
            return node
        v = getattr(t, node.column)
        if TEST(v, node.limit):
            node = node.low
        else:
            node = node.high
def by_calls(node, t):
    if not isinstance(node, dict):
        return node
    v = getattr(t, node["f"])
    return by_calls(node["l" if TEST(v, node["s"]) else "r"], t)
def by_arrays(arrays, t):
    low, high, feature, number = arrays
    x = [t.small, t.x, t.seq, t.k, t.flag, t.wild, t.maybe]
    i = 0
    while low[i] != -1:
        i = low[i] if TEST(x[feature[i]], number[i]) else high[i]
    return number[i]
def depth(node, t):
    if not isinstance(node, dict):
        return 0
    return 1 + depth(node["l"] if t.x < node["s"] else node["r"], t)
def holds(rule, t):
    if isinstance(rule, list):
        return any(holds(part, t) for part in rule)
    if isinstance(rule, dict):
        return all(holds(part, t) for part in rule.values())
    column, op, limit = rule
    v = getattr(t, column)
    return v is not None and OPS[op](v, limit)
"""
TESTS = [
    "v is None or v < s",
    "v is not None and v <= s",
    "v is not None and s < v",
    "not (v is None or v >= s)",
    "v is None or v == s",
    "v < s",
]


def indent(lines):
    return textwrap.indent("\n".join(lines), "    ")


class Writer:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.pick = self.random.choice

    def chance(self, share):
        return self.random.random() < share

    def some(self, make, least=0, most=4):
        return [make() for _ in range(self.random.randint(least, most))]

    def limit(self):
        return self.pick([0, 1, 2, -0.0, 2.5, 20.0, round(self.random.gauss(10, 40), 1)])

    def tree(self, depth, leaf):
        if depth == 0 or self.chance(0.15):
            return leaf()
        low, high = self.tree(depth - 1, leaf), self.tree(depth - 1, leaf)
        return dict(f=self.pick(NUMBERS), s=self.limit(), l=low, r=high)

    def rule(self, depth=0):
        if depth == 0 or self.chance(0.3):
            if self.chance(0.2):
                return self.pick(["tag", "note"]), self.pick(["==", "!="]), self.pick("abx")
            column = "absent" if self.chance(0.01) else self.pick(NUMBERS + ["price"])
            return column, self.pick(["<", ">=", "==", "!="]), self.limit()
        parts = self.some(lambda: self.rule(depth - 1), 0, 3)
        return parts if self.chance(0.5) else dict(enumerate(parts))

    def parameters(self):
        leaves = [lambda: self.random.uniform(-1, 1)] * 3
        leaf = self.pick([*leaves, self.limit, lambda: self.random.randrange(5)])
        return dict(
            trees=self.some(lambda: self.tree(self.random.randint(1, 5), leaf), 1, 6),
            rules={f"r{i}": self.some(self.rule, 0, 3) for i in range(self.random.randint(1, 4))},
            policy=self.rule(3),
            weights=self.some(self.limit, 1, 4),
            coef={"a": self.limit(), "b": self.limit(), "c": self.limit()},
            edges=self.pick([sorted, sorted, list])(self.some(self.limit, 0, 9)),
            many=self.pick([sorted, list])(self.some(self.limit, 30, 90)),
        )

    def plain(self):
        fields = ["t.small", "t.x", "t.flag", "t.seq", "(t.maybe or 0)", "n", "2", "0.5"]
        return self.pick(fields * 3 + ["t.wild", "t.maybe"][: 1 + self.chance(0.1)])

    def iterable(self):
        plain = ["xs", "ys", "weights", "d.values()", "coef.values()", "range(3)"]
        return self.pick(plain + ["range(len(xs))", "(t.x, n)", "iter(xs)"])

    def number(self):
        some, other = self.iterable(), self.iterable()
        tree = self.pick(["by_loop", "by_calls", "depth"])
        return self.pick(
            [
                self.plain(),
                f"{self.plain()} + {self.plain()}",
                f"sum({some})",
                f"{self.pick(['min', 'max'])}({some})",
                f"max({some}, key=lambda v: -v * n)",
                f"sum(a * b for a, b in zip({some}, {other}))",
                f"sum(a * b for a, b in zip((v + 1 for v in {some}), {other}))",
                f"sum(i * v for i, v in enumerate({some}, 1))",
                f"sum(i + a - b for i, (a, b) in enumerate(zip({some}, {other})))",
                f"len([v for v in {some} if v > {self.plain()}])",
                f"{self.pick(['any', 'all'])}([v > 2 for v in {some}])",
                "sum(coef[key] * v for key, v in d.items())",
                self.pick(["len(xs)", "xs[0]", "ys[-1]", "xs[t.k % 2]", "xs.index(max(xs))"]),
                self.pick(["d['a']", "d['c']", "d.get('c', 3)", "len(d)", "('c' in d)"]),
                self.pick(["box.a", "box.total()", "Pair(n, 2).a", f"({self.plain()} in xs)"]),
                self.pick(["len(flags)", "('hi' in flags)", "(not flags)", "len(','.join(flags))"]),
                f"sum({tree}(tree, t) for tree in trees)",
                f"n + sum(0.1 * {tree}(tree, t) for tree in trees)",
                "sum(by_return(tree, t) for tree in nodes)",
                "sum(by_arrays(tree, t) for tree in arrays)",
                f"{tree}(trees[0], t)",
                "holds(policy, t)",
                f"math.dist((n, {self.plain()}), {self.pick(['[1, 2.5]', '(weights + [0])[:2]'])})",
                f"min(enumerate({some}), key=lambda pair: pair[1])[0]",
                f"[3, 1.5, 4][{self.pick(['t.k % 3', 't.small', 'len(flags)'])} % 3 - 1]",
                "weights[t.k % len(weights)]",
                "sum(a * b for a, b in zip(many, many[1:]) if a < n)",
                "sum(i for i, v in enumerate(many) if v < n)",
                f"bisect.bisect_{self.pick(['left', 'right'])}(many, {self.plain()})",
                f"bisect.bisect_{self.pick(['left', 'right'])}(edges, {self.plain()})",
                f"({self.plain()} in {self.pick(['edges', 'weights', 'members'])})",
            ]
        )

    def test(self):
        return self.pick(["t.flag", "t.small > 2", "t.x > n", "flags", "xs", "t.seq % 7 == 0"])

    def statement(self, depth, in_loop):
        def block(loops=False):
            return indent(self.some(lambda: self.statement(depth - 1, in_loop or loops), 1, 3))

        simple = [
            f"n = {self.number()}",
            f"n = {self.number()}",
            f"total += {self.number()}",
            f"counts[{self.pick(['t.tag', 'len(xs)', 'n > 3'])}] += 1",
            f"{self.pick(['xs', 'ys'])}.append({self.plain()})" if not in_loop else "n += 1",
            self.pick([f"xs[0] = {self.plain()}", f"box.b = {self.plain()}"]),
            f"d[{self.pick('abc')!r}] = {self.plain()}",
            f"flags.append({self.pick(['t.tag', repr('hi'), repr('lo')])})",
            f"if {self.test()}:\n    flags.append('hi')\ncounts['+'.join(flags)] += 1",
            f"sums[t.tag] += {self.pick(['t.x', 't.wild', '-0.0'])} if {self.test()} else 0",
            self.pick(["ys = xs", "xs, ys = ys, xs", "ys = list(xs)", "xs = [n, t.x]"]),
            self.pick(["ys = xs + ys", "xs = xs[:2] + weights", "ys = [0] * 3", "xs = ys[-1:]"]),
            self.pick(
                ["d = dict(zip('abc', xs + ys))", "d = dict(zip(coef, xs + ys))", "d = dict(d)"]
            ),
            self.pick(["d = dict(a=n, b=2)", "for key in hits:\n    hits[key] += t.flag"]),
            self.pick(["box = Box(n)", "d = {key: n for key in coef}", "nest = [xs, d]"]),
            self.pick(["n, _ = xs", "n = len(nest[0])", "nest[0].append(n)" * (not in_loop)]),
            f"out.append({self.pick(['n', 'tuple(xs)', 'list(flags)', 'dict(d)', 'box.b'])})",
            "for name, rule in rules.items():\n    if all(holds(part, t) for part in rule):\n"
            "        hits[name] += 1",
            f"n = {self.number()}\nentry = (n, t.seq)\nif len(top) < 3:\n    heappush(top, entry)\n"
            "elif n > top[0][0]:\n    heapreplace(top, entry)",
            self.pick(["break", "continue"]) if in_loop else "pass",
        ]
        if self.chance(0.02):
            rare = ["out.append(xs)", "out.append(weights)", "coef['a'] += 1", "out.append(box)"]
            return self.pick(rare + ["weights[0] = n", "nest.append(nest)", "rules['r0'].clear()"])
        if depth == 0 or self.chance(0.6):
            return self.pick(simple) or "pass"
        return self.pick(
            [
                lambda: f"if {self.test()}:\n{block()}",
                lambda: f"if {self.test()}:\n{block()}\nelse:\n{block()}",
                lambda: f"for n in {self.iterable()}:\n{block(True)}",
                lambda: f"for v in {self.iterable()}:\n{block(True)}\nelse:\n{block()}",
                lambda: f"for flag in list(flags):\n    counts[flag] += 1\n{block(True)}",
                lambda: f"for v in range(t.k % 3):\n{block(True)}",
                lambda: f"it = iter(xs)\nfor n in it:\n{block(True)}\nn = sum(it)",
                lambda: f"try:\n{block()}\nexcept (LookupError, TypeError, ValueError):\n{block()}",
            ]
        )()

    def source(self):
        body = [
            f"n = {self.pick(['t.small', 't.x', '1'])}",
            f"xs = [{', '.join(self.some(self.plain, 1, 3))}]",
            f"ys = [{', '.join(self.some(self.plain, 1, 3))}]",
            f"d = {{'a': {self.plain()}, 'b': {self.plain()}}}",
            "flags, box, nest = [], Box(n, 1), [ys]",
            *self.some(lambda: self.statement(2, False), 2, 5),
            self.pick(["total += n", "out.append((t.seq, n))", "counts[n > 1] += 1"]),
        ]
        job = [
            *(f"{name} = {value!r}" for name, value in self.parameters().items()),
            "nodes, arrays = [as_nodes(x) for x in trees], [arrays_of(x) for x in trees]",
            "total, out, counts, hits = 0, [], Counter(), dict.fromkeys(rules, 0)",
            "members, sums, top = set(edges), defaultdict(int, a=-0.0), []",
            "for t in txns:\n" + indent(body),
            "return total, out, counts, hits, sums, weights, coef, top",
        ]
        prelude = PRELUDE.replace("TEST", "test") + f"NUMBERS = {NUMBERS}\n"
        prelude += f"def test(v, s):\n    return {self.pick(TESTS)}\n"
        return prelude + "def job(txns):\n" + indent(job) + "\n"


def write(seed):
    return Writer(seed).source()


def check(source, seed):
    """The modes that the job ran in. Raises if its answer is not CPython's."""
    run = harness.check(source, TABLE, seed=seed, cuts=(20,))
    return "raised" if run.exception else "+".join(sorted(run.modes))


if __name__ == "__main__":
    sys.exit(soak.main(write, check, *map(int, sys.argv[1:])))
