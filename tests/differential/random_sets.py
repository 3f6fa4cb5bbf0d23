"""Random jobs whose pieces make sets from sets, and go through them.

random_sets.py FIRST_SEED COUNT [PROCESSES]    checks each against plain CPython
random_sets.py SEED                            prints and checks one
"""

import random
import sys

import harness
import soak
from random_collections import indent, table

# These collide in a set's table, so its order shows its history.
MEMBERS = ["t.seq * 8", "t.other * 32 - t.small", "t.big", "t.tag + str(t.other)", "t.x"]
MEMBERS += ["(t.other, t.small)", "(t.tag, t.seq // 2)", "t.other * 2**59", "t.price", "t.at"]
MEMBERS += ["t.seq * 64 % 1000", "(t.other if t.flag else t.other / 1)"]
SETS = ["a", "a", "b", "b", "s", "s", "right.get(k + 1, set())", "left[k]", "set()", "fixed"]
OTHERS = ["sorted(b)", "list(a)[::2]", "dict.fromkeys(a)", "Counter(list(b))", "(x for x in b)"]
VALUES = [f"({{s}} {sign} {{s}})" for sign in "||&&--^"] + [
    "set({s})",
    "set({o})",
    "{s}.copy()",
    "{s}.union({o})",
    "{s}.union({s})",
    "{s}.union({s}, {s})",
    "{s}.intersection({o})",
    "{s}.intersection({s})",
    "{s}.difference({o})",
    "{s}.difference({s})",
    "({s} | {{k * 8}})",
    "({s} - set(list({s})[:2]))",
    "{{x for x in {s} if len(repr(x)) % 3}}",
    "set(frozenset({s}))",
    "({s} & dict.fromkeys({s}).keys())",
]
STEPS = ["s = {v}"] * 4 + [
    "s |= {s}",
    "s &= {s}",
    "s -= {s}",
    "s.update({s})",
    "s.update({o})",
    "s.add(k * 16)",
    "s.discard(min(a, default=0))",
    "s.clear()",
    "for x in {s}:\n    s.add(x)",
    "if k % 2:\n    s = {v}",
]
USES = [
    "out.append([x for x in {s}])",
    "out.append(list({v}))",
    "for x in {v}:\n    counts[x] += k",
    "for x in s:\n    out.append(x)\n    if len(repr(x)) % 3 == 0:\n        break",
    "for x in {s}:\n    if x not in counts:\n        counts[x] = len(counts)",
    "for x in s:\n    if counts[x] > 1:\n        break\n    counts[x] += 1",
    "out.append(max({s}, key=lambda x: len(repr(x)), default=0))",
    "out.append(sorted({s}, key=lambda x: len(repr(x))))",
    "out.append(sum({{len(repr(x)) / 7 + i for i, x in enumerate(s)}}))",
    "out.append(next(iter({s}), None))",
    "out.append(tuple(zip({s}, {s})))",
    "kept[k] = s",
    "fixed |= s",
]


def write(seed):
    r = random.Random(seed)

    def spell(template, depth=0):
        pieces = template.replace("{{", "\0").replace("}}", "\1")
        while "{" in pieces:
            start = pieces.index("{")
            options = dict(s=SETS if depth or r.random() < 0.8 else VALUES, o=OTHERS, v=VALUES)
            chosen = spell(r.choice(options[pieces[start + 1]]), depth + 1)
            pieces = pieces[:start] + chosen + pieces[start + 3 :]
        return pieces if depth else pieces.replace("\0", "{").replace("\1", "}")

    member = r.choice(MEMBERS)
    steps = r.choices(STEPS, k=r.randint(0, 3)) + r.choices(USES, k=r.randint(1, 2))
    body = "\n".join(["s = set(a)", *map(spell, steps)])
    if r.random() < 0.7:
        loop = "for k, a in left.items():\n" + indent("b = right.get(k, set())\n" + body)
    else:
        made = "k = t.k\na = {i * 8 for i in range(t.other * 3)}\nb = set(range(0, t.seq, 16))\n"
        loop = "for t in txns:\n" + indent(made + body)
    job = f"""\
left, right, fixed = defaultdict(set), {{}}, {{8, 0, 64, 16}}
for t in txns:
    if {r.choice(["t.flag", "t.small > -2", "t.k < 2 or t.small == 1"])}:
        left[t.k].add({member})
    if {r.choice(["t.flag", "t.small > 0", "t.seq % 9 == 0"])}:
        right.setdefault(t.k, set()).add({member})
out, counts, kept = [], Counter(), {{}}
{loop}
members = {{{member} for t in txns}}
return out, counts, [list(v) for v in kept.values()], [x for x in members]"""
    return f"from collections import Counter, defaultdict\ndef job(txns):\n{indent(job)}\n"


def check(source, seed):
    """Asserts CPython's answer, and says how the loop over sets ran with everything held."""
    rows = table(random.Random(seed).choice([30, 150, 400]), seed // 500 % 50)
    harness.check(source, rows, seed=seed, cuts=[20])
    run = harness.split(source, rows, threshold=0, native=True, piece_records=40)
    ways = [f"{each['mode']} {each['engine']}" for each in run.passes if each["line"] == 10]
    return ways[0] if ways else "in the driver"


if __name__ == "__main__":
    sys.exit(soak.main(write, check, *map(int, sys.argv[1:])))
