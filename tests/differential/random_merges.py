"""Random loops that merge a record's own containers, choose among the loop's, and use records as
dicts.

python3 random_merges.py FIRST_SEED COUNT
"""

import sys

import harness
import random_structures
import soak
from random_structures import check, indent

PRELUDE = """\
from collections import Counter, OrderedDict, defaultdict, deque
from dataclasses import dataclass
NAMES = ["small", "maybe", "tag"]
FIXED = {"a": 2, "z": -0.0}
@dataclass
class Box:
    a: object
    b: object = 0
def both(a, b=5):
    return a, b
def listed(**parts):
    return both(**parts)
def make(t, shared):
    if t.small > 4:
        return FIRST
    if t.flag:
        return SECOND
    return THIRD
"""


class Writer(random_structures.Writer):
    def plain(self):
        usual = ["t.small", "t.x", "t.k", "2", "0.5", "t['small']"]
        return self.pick(usual * 4 + ["t.flag", "-0.0", "t.maybe", "t.price", "t.wild"])

    def key(self):
        return self.pick(["'a'", "'b'", "'c'"] * 5 + ["1", "True", "t.tag", "t.note", "t.flag"])

    def display(self):
        return "{" + ", ".join(self.some(lambda: f"{self.key()}: {self.plain()}", 0, 3)) + "}"

    def record(self):
        return self.pick(["t", "t", "before", "first.get(t.k, t)"])

    def mapping(self):
        record = self.record()
        return self.pick(
            ["d", "e", self.display(), self.display(), "make(t, e)"] * 2
            + ["dict(d)", "e.copy()", "(d | e)", "{**e, 'b': 1, **d}", "dict(e.items(), a=t.k)"]
            + ["dict(FIXED)", "{k: v for k, v in d.items() if v}", "dict(zip('ab', xs))"]
            + [f"{{k: v for k, v in {record}.items() if k in ('k', 'x') and v}}"]
            + [f"({self.display()} if {self.test()} else {self.pick(['d', self.display()])})"]
        )

    def sequence(self):
        return self.pick(
            ["xs", f"[{self.plain()}, {self.key()}]", "pair", "iter(xs)", "range(2)", "t.tag"]
            + [f"{self.mapping()}.{view}()" for view in ("keys", "values", "items")]
            + ["zip(d, xs)", "enumerate(pair)", f"[{self.record()}[name] for name in NAMES]"]
            + [f"([t.k] if {self.test()} else [])", f"{self.record()}.keys()"]
        )

    def one_of(self, a, b, c):
        return self.pick(
            [a, a, b, f"({a} if {self.test()} else {b})", f"({a}, {b})[t.flag]"]
            + [f"({a} if t.flag else {b} if {self.test()} else {c})", f"[{a}, {c}][t.k % 2 - 1]"]
            + [f"{{'a': {a}, 'b': {b}}}.get(t.tag, {c})"]
        )

    def value(self):
        key, record = self.key(), self.record()
        if self.chance(0.06):
            text = self.pick(["a", "max(a, b)", "small and b", "k + 1", "abs(b) if a else x"])
            outer = self.pick(
                ["{**t, 'a': 1, 'b': 2}", "{**t, **d, **e}", "{**t, **d}", "dict(t, **d)"]
            )
            return f"eval({text!r}, {outer}, {self.pick([record, 'd', self.mapping()])})"
        return self.pick(
            [f"d.get({key})", f"e.pop({key}, 7)", f"d.setdefault({key}, t.k)", f"({key} in e)"]
            + ["len(d)", "tuple(e.items())", "tuple(d)", "tuple(xs)", "pair", "box.a", "(not e)"]
            + [f"{record}.get({self.pick([key, 'NAMES[t.k % 3]'])}, 1)", f"str({record})[:20]"]
            + [f"getattr({record}, NAMES[t.k % 2])", f"len({record} | d)", "len(set(d.values()))"]
            + [self.pick([f"d[{key}]", "both(**d)", "listed(**e)", "Box(**d).b", "e.pop('a')"])]
        )

    def test(self):
        return self.pick(["t.flag", "t.small > 2", "t.x > 9", "'c' in d", "e", "t.seq % 7 == 0"])

    def statement(self, depth):
        def block():
            return indent(self.some(lambda: self.statement(depth - 1), 1, 3))

        counter = self.pick([self.one_of("good", "bad", "by_tag[t.tag]"), "side"])
        own = self.pick("de")
        simple = [
            f"{counter}.{self.pick(['update'] * 3 + ['subtract'])}({self.sequence()})",
            f"{counter}.{self.pick(['update'] * 3 + ['subtract'])}({self.mapping()})",
            f"{counter}[{self.value()}] += 1",
            f"side = {self.one_of('good', 'bad', 'by_tag[t.tag]')}",
            f"{self.one_of('last', 'ordered', own)}.update({self.mapping()})",
            f"{self.pick([own, 'last'])}.update({self.pick(['zip(pair, xs)', 'e', '()'])}, c=t.k)",
            f"{self.pick([own, own, 'last'])} |= {self.mapping()}",
            f"{self.one_of('out', 'ring', 'out')}.extend({self.sequence()})",
            f"xs += {self.pick(['pair', 'd.values()', '[t.k]', 'xs'])}",
            self.pick(["seen.update({t.k, 9})", "seen |= {t.seq}", "seen.update([t.small, 70])"]),
            f"{own} = {self.mapping()}",
            f"{own}[{self.key()}] = {self.plain()}",
            f"if 'b' in {own}:\n    del {own}['b']",
            f"pair = ({self.plain()}, {self.key()})",
            self.pick(["box = Box(t.k)", "box.a = t.x", "alias = box", "alias.a = 4", "xs = [1]"]),
            f"out.append({self.value()})",
            f"out.append({self.pick(['dict(d)', 'e', f'dict({self.record()}, n=1)'])})",
            "if t.seq % 5 == 0:\n    continue",
        ]
        if depth == 0 or self.chance(0.6):
            return self.pick(simple)
        return self.pick(
            [
                lambda: f"if {self.test()}:\n{block()}",
                lambda: f"if {self.test()}:\n{block()}\nelse:\n{block()}",
                lambda: f"for v in {self.pick(['range(t.k % 3)', 'pair', 'list(d)'])}:\n{block()}",
                lambda: f"try:\n{block()}\nexcept (LookupError, TypeError):\n{block()}",
            ]
        )()

    def source(self):
        body = [
            f"d, e = {{'a': {self.plain()}, 'b': {self.plain()}}}, {self.display()}",
            "xs, pair, box, alias, side = [t.k, t.small], (t.tag, 1), Box(1), Box(2), good",
            *self.some(lambda: self.statement(2), 2, 5),
            f"out.append({self.value()})",
            self.pick(["pass", "before = t", "first.setdefault(t.k, t)"]),
        ]
        members = self.pick(["sorted(seen)", "list(seen)"])
        job = [
            "good, bad, by_tag, seen = Counter(), Counter(), defaultdict(Counter), set()",
            "last, ordered, out, ring = {}, OrderedDict(), [], deque(maxlen=5)",
            "first, before = {}, max(txns, key=lambda t: t.seq)",
            f"for t in {self.pick(['txns'] * 4 + ['txns[3:-2]', 'txns[9:][:70]'])}:\n"
            + indent(body),
            f"return good, bad, by_tag, last, ordered, out, ring, {members}",
        ]
        prelude = PRELUDE
        for name in ("FIRST", "SECOND", "THIRD"):
            prelude = prelude.replace(name, self.pick([self.display()] * 6 + ["shared"]))
        return prelude + "def job(txns):\n" + indent(job) + "\n"


def write(seed):
    return Writer(seed).source()


def reached_by(seed):
    """Checks its job, and gives its modes and the rewrites that applied."""
    before = harness.split("def job(txns): pass").probes
    outcome = check(write(seed), seed)
    after = harness.split("def job(txns): pass").probes
    risen = [name for name, count in after.items() if count > before.get(name, 0)]
    return [outcome, *(name.rpartition(".")[2] for name in risen)]


if __name__ == "__main__":
    sys.exit(soak.main(write, check, *map(int, sys.argv[1:])))
