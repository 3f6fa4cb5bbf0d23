"""Writes random loops over the groups of itertools.groupby, and checks them against CPython.

    python3 random_groups.py FIRST_SEED COUNT PROCESSES
    python3 random_groups.py SEED
"""

import random
import sys
import textwrap

import harness
import soak
import tables

SIFTED = "optimisation.streamed_lists"
SOURCES = [
    "txns",
    "txns",
    "txns",
    "(t for t in txns if t.small > 1)",
    "(t for t in txns if t.k in (0, 2, 5) and t.seq < 200)",
    "(t for t in txns if t.k == 0)",
    "(t for t in txns if t.small in rates)",
    "(t for t in txns for _ in range(t.small % 3))",
    "filter(lambda t: t.flag, txns)",
    "sorted(txns, key=lambda t: t.small)",
    "chain((t for t in txns if t.k < 3), (t for t in txns if t.k < 4))",
]
KEYS = [
    "lambda t: t.k",
    "attrgetter('k')",
    "lambda t: t.k",
    "lambda t: (t.k, t.seq // 40)",
    "attrgetter('flag', 'k')",
    "lambda t: t.k // 3",
    "lambda t: t.small",
    "lambda t: t.note",
    "lambda t: 1 if t.flag else 1.0 if t.small else 2",
]
# Each reads the items once, and leaves a number in `v`.
WALKS = [
    "v = sum(t.x for t in ITEMS)",
    "v = sum(t.x * rates.get(t.small, 1) for t in ITEMS if t.flag)",
    "v = sum(1 for _ in ITEMS)",
    "v = float(sum(t.price for t in ITEMS))",
    "v = max(t.x for t in ITEMS)",
    "v = min((t.maybe for t in ITEMS if t.maybe is not None), default=-1)",
    "v = max(ITEMS, key=lambda t: t.small).seq",
    "v = any(t.small == 7 for t in ITEMS)",
    "v = all(t.x > -60 for t in ITEMS)",
    "v = len({t.tag for t in ITEMS})",
    "v = sum(s * i for i, s in enumerate({t.small for t in ITEMS}))",
    "v = median([t.x for t in ITEMS])",
    "v = Counter(t.small for t in ITEMS).most_common(1)[0][0]",
    "v = next((t.seq for t in ITEMS if t.small > 5), 0)",
    "v = sum(b.seq - a.seq > 20 for a, b in pairwise(ITEMS))",
    "v = sum(i * t.small for i, t in enumerate(ITEMS, 1))",
    "v = sum(t.maybe + 1 for t in ITEMS if t.seq > 290)",
    "v = 0\nfor t in ITEMS:\n    if t.flag:\n        continue\n    v = v * 0.5 + t.x",
    "v = 0\nfor t in ITEMS:\n    if t.small == 7:\n        break\n    v += 1\nelse:\n    v = -v",
    "for t in ITEMS:\n    pass\nv = t.seq",
    "v = 0\nfor t in ITEMS:\n    v = v + 1 if t.flag else 0\n    counts[t.tag] += v > 1",
    "v = 0\nfor t in ITEMS:\n    counts[label] += t.small\n    if t.small == 6:\n        break",
    "v = 0\nfor t in ITEMS:\n    total += t.x\n    v += t.seq % 2",
    "seen, v = set(), 0\nfor t in ITEMS:\n    if t.tag not in seen:\n"
    "        out.append((label, t.seq))\n    seen.add(t.tag)\nv = len(seen)",
    "w, v = deque(), 0\nfor t in ITEMS:\n    w.append(t)\n    while t.seq - w[0].seq > 30:\n"
    "        w.popleft()\n    v = max(v, len(w))",
    "w = [0]\nw.append(1)\nfor t in ITEMS:\n    w[t.flag] += 1\nv = w[0] - w[1]",
    "mine = lists.setdefault(len(str(label)), [])\nfor t in ITEMS:\n    mine.append(t.seq)\nv = 1",
    "kept = [t.seq for t in ITEMS if t.flag]\nlists[label] = kept\nv = len(kept)",
    "v = 0\nfor t in ITEMS:\n    if t.seq == 250:\n        return t.seq, out, counts",
    "v = helper(ITEMS)",
]
# Each sifts the items into `picked`, which may stay empty.
SIFTS = [
    "picked = [t for t in ITEMS if t.flag]",
    "picked = [t for t in ITEMS if t.small == 7 and t.flag]",
    "picked = [t for t in ITEMS for _ in range(t.small % 3)]",
    "picked = list(filter(lambda t: t.small > 3, ITEMS))",
    "picked = []\nfor t in ITEMS:\n    if t.small == 7:\n        break\n    picked.append(t)",
    "picked = []\nfor t in ITEMS:\n    if len(picked) < t.small:\n        picked.append(t)",
    "picked = []\nfor t in ITEMS:\n    picked.append(t)\n    if t.small == 6:\n        picked = []",
    "picked = also = []\nfor t in ITEMS:\n    if t.flag:\n        also.append(t)",
    "picked = []\nfor t in ITEMS:\n    try:\n        picked.append(t if t.maybe + 1 else t)\n"
    "    except TypeError:\n        pass",
    "picked = [t for t in ITEMS if t.flag]\npicked = [t for t in picked if t.small > 2]",
    "picked = [t for t in ITEMS if t.small > 5]\ntry:\n    n += picked[-1].small\n"
    "except IndexError:\n    n += 100",
]
LIST_USES = [
    "v = len(rows)",
    "v = rows[0].x",
    "v = rows[-1].seq - rows[0].seq",
    "first = rows[0]\nv = sum(t.tag == first.tag for t in rows)",
    "v = sum(t.x > v for t in rows)",
    "v = sum(t.seq == rows[-1].seq for t in rows)",
    "v = sum(b.x - a.x for a, b in zip(rows, rows[1:]))",
    "v = sum(t.small for t in rows[1:])",
    "counts.update(combinations(sorted({t.small for t in rows}), 2))",
    "for a, b in combinations(rows, 2):\n    v += 1\n    if a.small + b.small > 11:\n        break",
    "for a, b in zip(rows, rows[1:]):\n    v += a.seq\n    if b.flag:\n        rows.pop()",
    "v = rows[len(rows) // 2].seq",
    "v = sorted(rows, key=lambda t: t.x)[0].seq",
    "v = 1 if rows else 2",
    "rows.pop()\nv = len(rows)",
    "out.append(rows[-1])",
    "if len(rows) < 5:\n    continue",
    "for s in (1, 2):\n    v += sum(t.small == s for t in rows)",
]
EFFECTS = [
    "total += v",
    "counts[int(v) % 5] += 1",
    "out.append((label, v))",
    "by_label[label] = v",
    "by_label[label] = by_label.get(label, 0) + v",
    "if v > best[0]:\n    best = (v, label)",
    "if v > 2:\n    continue\ncounts['rest'] += 1",
    "n += 1\nif n % 3 == 0:\n    out.append((n, v))",
    "heappush(top, (v, str(label)))\nif len(top) > 3:\n    heappop(top)",
    "print(label, v)",
    "if v == 11:\n    break",
    "total += 1 / (v - 3)",
    "last = label",
]
GUARDS = ["v", "label", "len(str(label)) % 2", "not isinstance(label, int) or label > 2", "n < 5"]


def indented(text, levels=1):
    return textwrap.indent(text, "    " * levels)


def write_turn(r, items):
    steps = []
    if r.random() < 0.3:
        steps.append(r.choice(SIFTS))
        for _ in range(r.randrange(1, 4)):
            use = r.choice(LIST_USES if r.random() < 0.5 else WALKS)
            use = use.replace("ITEMS", "picked").replace("rows", "picked")
            steps.append(r.choice([use, f"if picked:\n{indented(use)}"]))
    elif items == "rows":
        for _ in range(r.randrange(1, 5)):
            steps.append(r.choice(LIST_USES if r.random() < 0.4 else WALKS))
    else:
        steps = r.sample(WALKS, 2 if r.random() < 0.05 else 1)
    lines = ["v = 0"]
    for step in steps:
        step = step.replace("ITEMS", items)
        if r.random() < 0.25 and "picked = " not in step:
            step = f"if {r.choice(GUARDS)}:\n{indented(step)}"
            step += r.choice(["", "", "\nelse:\n    v = 4", "\nelse:\n    continue"])
        lines += [step, *r.sample(EFFECTS, r.choice([0, 1, 1, 2]))]
    return "\n".join([*lines, r.choice(EFFECTS)])


def write(seed):
    r = random.Random(seed)
    groups = f"groupby({r.choice(SOURCES)}, key={r.choice(KEYS)})"
    head, items = r.choice(
        [
            (f"for label, group in {groups}:", "group"),
            (f"for label, group in {groups}:\n    rows = list(group)", "rows"),
            (f"for label, rows in {groups}:\n    rows = list(rows)", "rows"),
            (f"for label, rows in listed({groups}):", "rows"),
        ]
    )
    return f"""
from collections import Counter, deque
from heapq import heappop, heappush
from itertools import chain, combinations, groupby, pairwise
from operator import attrgetter
from statistics import median

def listed(groups):
    for label, group in groups:
        yield label, list(group)

def helper(items):
    run = 0
    for t in items:
        run = run + 1 if t.small < 2 else 0
        if run == 3:
            return t.seq
    return -run

def job(txns):
    rates = {{1: 0.5, 2: 0.25, 7: 3.0}}
    counts, out, by_label, lists, top = Counter(), [], {{}}, {{}}, []
    total, n, best, last = 0.0, 0, (-1, None), None
{indented(head)}
{indented(write_turn(r, items), 2)}
    return counts, out, by_label, lists, sorted(top), total, n, best, last
"""


def check(source, seed):
    r = random.Random(seed)
    table = tables.awkward(300, seed % 5)
    before = harness.split("def job(txns): pass").probes.get(SIFTED)
    run = harness.check(source, table, seed=seed, cuts=[r.choice([1, 3, 10, 40, 150])])
    if not run.programs or " close, " not in run.programs[-1]:
        return "left open"
    if run.probes.get(SIFTED) != before:
        return "sifted"
    return "gathered" if "carried the group:" in run.programs[-1] else "streamed"


if __name__ == "__main__":
    sys.exit(soak.main(write, check, *map(int, sys.argv[1:])))
