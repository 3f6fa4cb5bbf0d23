"""Random loop bodies with inner loops, whose variables keep what an earlier turn gave them.

A variable is mostly assigned in one place, in some turns only. It is read later in that turn, at
the start of the next, or after the inner loop, when what it was made from has moved on.

random_leftovers.py FIRST_SEED COUNT [PROCESSES]    checks each against plain CPython
random_leftovers.py SEED                            prints and checks one
"""

import random
import re
import sys

import harness
import soak
import tables
from random_collections import indent

STATE = "counts, sums, last, lists, seen, out, box"
START = """\
counts, sums, last, seen, out = Counter(), defaultdict(float), {}, set(), []
lists, box = defaultdict(list), [0, 0]
"""
# In each, `@` counts the turns from zero, and there is at least one.
LOOPS = [
    "for @ in range(1 + t.k % 4):",
    "for @ in range(1 + t.seq % 3):",
    "for @ in (0, 1, 2):",
    "for @, _ in enumerate(t.tag + 'x'):",
    "@ = -1\nwhile @ < t.seq % 4:\n    @ += 1",
]
# By type: int, float, tuple, str, list, dict, set, function, and a Counter and a list of the state.
LEAVES = dict(i=["t.k", "t.k", "t.small", "t.seq % 5", "1"], f=["t.x"], s=["t.tag"])
LEAVES |= dict(p=["(t.k, 0)"], l=["[t.k]"], d=["{t.k: 1}"], e=["{t.k}"], g=["abs"])
LEAVES |= dict(c=["counts"], r=["lists[t.k]"])
FORMS = dict(
    i=["<i>", "-<i>", "<i> + 1", "<i> * <i> % 7", "<p>[0]", "len(<l>)", "<g>(<i>)", "<l>[0]"],
    f=["<f> / 2", "t.x * <i>", "-<f>"],
    p=["(<i>, <i>)", "(<i>, <i>)", "(t.k, <i>)", "(-<i>, t.k)", "divmod(<i>, 3)", "Pair(<i>, <i>)"],
    s=["f'{<i>}'", "t.tag[:<i>]", "<s>.upper()", "t.tag.split('a')[0]", "<s> + 'x'"],
    l=["[<i>]", "[<i>, <i>]", "list(<p>)"],
    d=["{<i>: <i>}", "{<i>: 1}", "{'a': <i>, 'b': 1}"],
    e=["{<i>}", "{<i>, <i>}"],
    g=["lambda x, y=<i>: x + y", "lambda x: x + <i>"],
    c=["counts"],
    r=["lists[<i>]", "lists[<p>]"],
)
TESTS = ["<i> % 2", "<i> > 1", "t.flag", "<i> == <i>", "<f> > 20", "<p> < <p>", "<s> == 'a'"]
EFFECTS = [
    *(f"counts[<{kind}>] += <i>" for kind in "ipps"),
    *(f"sums[<{kind}>] += <f>" for kind in "ip"),
    *(f"last[<{kind}>] = <i>" for kind in "ips"),
    *(f"out.append(<{kind}>)" for kind in "ipsl"),
    *(f"if <{kind}> not in seen:\n    seen.add(<{kind}>)\n    out.append(t.seq)" for kind in "ip"),
    "<c>[<i>] += 1",
    "<r>.append(<i>)",
    "lists[<i>].append(<p>)",
    "last.setdefault(<p>, t.seq)",
    "last[<p>] = last.get(<p>, 0) * 2 % 11 + <i>",
    "last[<i>] = max(last.get(<i>, 0), <i>)",
    "last.update(<d>)",
    "counts.update(<d>)",
    "counts.update(<l>)",
    "seen.update(<e>)",
    "box[0] = max(box[0], <i>)",
    "box[1] += <i>",
    "box[0] = (box[0] * 3 + <i>) % 7",
    "if <i> > box[0]:\n    box[0], box[1] = <i>, <i>",
]


class Writer:
    def __init__(self, seed):
        self.r, self.names = random.Random(seed), 0

    def name(self):
        self.names += 1
        return f"v{self.names}"

    def spell(self, template, known):
        def part(match):
            own = [name for name, kind in known if kind == match[1]]
            return self.r.choice(own[-3:] if own and self.r.random() < 0.85 else LEAVES[match[1]])

        return re.sub(r"<([a-z])>", part, template)

    def effect(self, known):
        newest = f"<{known[-1][1]}>"
        fitting = [effect for effect in EFFECTS if newest in effect] or EFFECTS
        return self.spell(self.r.choice(self.r.choice([fitting, fitting, EFFECTS])), known)

    def assignment(self, known):
        kind = self.r.choice("iiipppfsldegcr")
        code = self.spell(self.r.choice(FORMS[kind]), known)
        known.append((self.name(), kind))
        return f"{known[-1][0]} = {code}"

    def loop(self, known, depth):
        """Adds the variables that it assigns to `known`."""
        r, turn = self.r, self.name()
        known.append((turn, "i"))
        body = []
        for _ in range(r.randint(1, 2)):
            test = self.spell(r.choice(TESTS), known)
            nests = depth == 0 and r.random() < 0.15
            code = self.loop(known, 1) if nests else self.assignment(known)
            attempt = f"try:\n    1 / ({turn} - 1)\n{indent(code)}\n"
            body.append(
                r.choice(
                    [
                        code,
                        f"if {turn} == 0 or {test}:\n{indent(code)}",
                        f"if {turn} % 2 == 0:\n{indent(code)}",
                        f"if {turn} and {test}:\n    {r.choice(['break', 'continue'])}\n{code}",
                        attempt + "except ArithmeticError:\n    pass",
                    ]
                )
            )
        if r.random() < 0.3:
            body.insert(0, f"if {turn}:\n{indent(self.effect(known))}")
        if r.random() < 0.3:
            body.append(self.effect(known))
        return r.choice(LOOPS).replace("@", turn) + "\n" + indent("\n".join(body))


def write(seed):
    writer, known = Writer(seed), []
    body = writer.loop(known, 0)
    for _ in range(writer.r.randint(1, 2)):
        body += "\n" + writer.effect(known)
    source = "from collections import Counter, defaultdict, namedtuple\n"
    source += "Pair = namedtuple('Pair', 'a b')\n"
    # Only a helper's variables are sure to be new for each record.
    if writer.r.random() < 0.85:
        source += f"def note(t, {STATE}):\n{indent(body)}\n"
        body = f"note(t, {STATE})"
    job = f"{START}for t in txns:\n{indent(body)}\nreturn {STATE}"
    return f"{source}def job(txns):\n{indent(job)}\n"


def check(source, seed):
    """Asserts CPython's answer, and says how the loop ran."""
    run = harness.check(source, tables.awkward(80), seed=seed, cuts=[20])
    return " ".join(sorted(run.modes))


if __name__ == "__main__":
    sys.exit(soak.main(write, check, *map(int, sys.argv[1:])))
