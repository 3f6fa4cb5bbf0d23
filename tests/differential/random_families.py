"""Writes random uses of a dict's few large sets and lists, and of held dicts, against CPython.

    python3 random_families.py FIRST_SEED COUNT PROCESSES
    python3 random_families.py SEED
"""

import random
import sys
import textwrap

import harness
import soak
import tables

GROUPS = ["t.small", "t.flag", "t.tag", "t.seq // 60", "(t.flag, t.small > 2)", "t.note"]
GROUPS += ["(t.tag, t.small // 4)", "(t.small // 6, t.note)"]
MEMBERS = ["t.k", "t.seq % 41", "t.tag", "t.big", "t.maybe or 0.5", "t.at.date()", "(t.k, t.flag)"]
ITEMS = ["t.x", "t.small", "t.big", "t.at", "float(round(t.x / 40))", "-0.0 * t.small", "t.tag"]
SET_USES = [
    "out.append(len(a OP b))",
    "out.append(len((a OP b) OP ever))",
    "out.append(len(a OP other))",
    "out.append(len((other OP a) OP b))",
    "ever |= a",
    "ever -= b",
    "ever = ever OP a",
    "out.append(sorted(map(str, a OP b)))",
    "out.append(list(a OP b)[:5])",
    "out.append([str(x) for x in a][:7])",
    "out.append(sum(1 for x in a if x in b))",
    "out.append((3 in a, 3 in a OP b))",
    "a.add(3)",
    "other.discard(3)",
    "out.append(a == b)",
    "out.append(len(a OP {1, 2}))",
]
LIST_USES = [
    "a.sort()\nout.append((a[0], a[len(a) // 2], a[-1]))",
    "s = sorted(a, reverse=True)\nout.append([s[len(s) * i // 11] for i in range(11)])",
    "out.append(median_low(a))",
    "s = sorted(b)\nout.append((s[1:4], s[-1]))\nout.append(sum(x == s[0] for x in s))",
    "s = sorted(a)\ns.append(s[0])\nout.append((len(s), s[-1], s[-2]))",
    "out.append(bisect_left(sorted(a), b[0]))",
]
DICT_USES = [
    "e = {key: n * 2 for key, n in d.items() if n > 1}\nout.append(list(e.items()))",
    "e = {key for key, n in d.items() if n % 2}\nout.append((len(e), list(e)))",
    "out.append([key for key, n in d.items() if n > 2])",
    "out.append(sum(n / 7 for n in d.values()))",
    "out.append(Counter(n % 3 for n in d.values()))",
    "out.append(max(d, key=d.get))",
    "out.append(nlargest(3, d.items(), key=lambda item: item[1]))",
    "out.append([(key, n) for key, n in sorted(d.items())][:9])",
    "for key in sorted(d):\n    print(key, d[key])",
    "for key, n in d.items():\n    if n == 3:\n        break\nout.append(key)",
    "out.append([12 // (n - 4) for n in d.values()])",
    "out.append(sum(n for key, n in d.items() if key in other))",
    "d = {key: n + d.get(key, 0) + (key in other) for key, n in d.items()}",
    "for key in d:\n    d[key] += 1",
    "e = Counter(str(x) for x in other for _ in range(2))\nf = {x for x, n in e.items() if n > 1}\n"
    "out.append((len(e), len(f), sum(1 for x in f if x in d)))",
    "e = {x: len(str(x)) for x in other}\nout.append(sum(n * 0.1 for n in e.values()))",
    "other = {x for x in other if x in d and d[x] > 1}\nout.append(len(other))",
    "e = Counter(len(str(x)) for x in other)\nout.append((e.get(1), len(e)))\ne[1] += 1",
    "out.append(len({12 // (len(str(x)) - 2) for x in other}))",
    "run = 0\nfor n in d.values():\n    run = run // 2 + n\nout.append(run)",
]
FILLS = ["d[GROUP].ADD(VALUE)", "d.setdefault(GROUP, EMPTY).ADD(VALUE)"]
WALKS = [
    "for key, a in d.items():",
    "for key in sorted(d, key=str):\n    a = d[key]",
    "for key, a in sorted(d.items()):",
    "for key in sorted(d):\n    a = d[key]",
]


def write(seed):
    r = random.Random(seed)
    kind, member = r.choice(["set", "set", "list", "dict"]), r.choice(MEMBERS)
    uses = {"set": SET_USES, "list": LIST_USES, "dict": DICT_USES}[kind]
    steps = "\n".join(r.choices(uses, k=r.randrange(1, 5)))
    while "OP" in steps:
        steps = steps.replace("OP", r.choice("&|-^"), 1)
    if kind == "dict":
        start, fill = "Counter()", f"d[{member}] += 1"
    else:
        fill = "; ".join(r.choices(FILLS, k=r.choice([1, 1, 2]))).replace("EMPTY", f"{kind}()")
        fill = fill.replace("GROUP", r.choice(GROUPS))
        fill = fill.replace("ADD", "add" if kind == "set" else "append")
        start, fill = f"defaultdict({kind})", fill.replace(
            "VALUE", member if kind == "set" else r.choice(ITEMS)
        )
        pairs = r.choice([("b = a", ""), ("b = a if b is None else b", "b = a")])
        steps = (
            r.choice(WALKS) + "\n" + textwrap.indent("\n".join([pairs[0], steps, pairs[1]]), "    ")
        )
    return f"""
from bisect import bisect_left
from collections import Counter, defaultdict
from heapq import nlargest
from statistics import median_low

def job(txns):
    other = {{{member} for t in txns if t.small > 5}}
    d, out, ever, b = {start}, [], set(), None
    for t in txns:
        {fill}
{textwrap.indent(steps, "    ")}
    return out, len(ever){r.choice(["", "", ", d", ", ever"])}
"""


def check(source, seed):
    r = random.Random(seed)
    options = dict(piece_records=r.choice([3, 40, 400]), seed=seed, threshold=r.choice([0, 1, 2]))
    table, before = tables.awkward(300, seed % 5), harness.split("def job(txns): pass").probes
    with harness.job_module() as module:
        expected = harness.reference(module, source, table, "job", {})
        run = harness.split(source, table, native=seed % 4 == 0, **options)
        answer = harness.answer_of(run)
    assert answer == expected, f"{source}\n{options}\ngot  {answer}\nwant {expected}"
    ways = ["an order was needed after all", "optimisation.collections_without_order"]
    ways += ["two families of sets were joined", "sets were combined by their regions"]
    ways += ["a rank was found between two sampled values", "optimisation.loops_by_key"]
    return next((way for way in ways if run.probes.get(way) != before.get(way)), "other")


if __name__ == "__main__":
    sys.exit(soak.main(write, check, *map(int, sys.argv[1:])))
