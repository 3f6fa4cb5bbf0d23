"""Writes random loops whose state grows within a key, and checks them on keys that span pieces.

    python3 random_hot_keys.py FIRST_SEED COUNT PROCESSES
    python3 random_hot_keys.py SEED
"""

import random
import sys
import textwrap

import harness
import soak
import tables

# How a key's state `s` starts, what a record does with it, and what the key's end leaves in `v`.
LIST_ENDS = [
    "v = len(s)",
    "v = median(s) if s else 0",
    "v = quantiles(s, n=4)[2] if len(s) > 1 else 0",
    "s.sort()\nv = s[len(s) // 2] if s else 0",
    "v = sum(sorted(s, reverse=True)[:3])",
    "v = s[0] + s[-1]",
    "m = fmean(s) if s else 0\nv = sum(x > m for x in s)",
    "z = sorted(s)\nv = sum(b - a > 1 for a, b in zip(z, z[1:]))",
    "m = max(s, default=0)\nv = all(x > m - 90 for x in s)",
    "m = len(s)\nw = [x for x in s if x * 20 > m]\nv = median(w) if w else -1",
    "v = len(set(s)) + len(s)\nv += s[v % len(s)] if s else 0",
    "v = sum(s[i] - s[i - 1] for i in range(1, len(s)))",
    "m = len(s)\nfor x in s:\n    counts[int(x) % 3] += m",
    "m = len(s)\nfor x in s:\n    total += x / m",
    "kept[k] = s",
    "s.sort(key=lambda x: -x)\nv = s[0] if s else 0",
    "v = pstdev(s) if s else 0",
    "s.append(7)\ns.reverse()\nv = s[0] + len(s)",
]
SET_ENDS = [
    "v = len(s)",
    "v = len(s) + (3 in s)",
    "v = sum(i * len(str(x)) for i, x in enumerate(s))",
    "v = len(s & {1, 2, 'a'})",
    "out.append(sorted(map(str, s))[:4])",
    "kept[k] = s",
]
DICT_ENDS = [
    "v = len(s)",
    "v = max(s.values(), default=0)",
    "v = s.get(3, -1)",
    "for key, x in s.items():\n    if x > 3:\n        out.append((k, key))",
    "v = sum(x * i for i, x in enumerate(s.values()))",
    "out.append(sorted(s.values())[-2:])",
    "kept[k] = s",
]
SUBKEYS = ["t.small", "t.tag", "t.seq % 37", "(t.small, t.flag)", "t.maybe or 0.5"]
STATES = [
    ("[]", ["s.append(t.x)", "s.append(t.small)", "if t.flag:\n    s.append(t.seq)"], LIST_ENDS),
    ("[]", ["s.append(t.small)\nif len(s) % 9 == 0:\n    out.append(t.seq)"], LIST_ENDS),
    (
        "set()",
        [
            "s.add(SUB)",
            "if SUB not in s:\n    out.append(t.seq)\ns.add(SUB)",
            "if t.flag:\n    s.add(SUB)\nelif SUB not in s:\n    total += t.x",
            "counts[SUB in s] += 1\ns.add(SUB)",
            "s.add(SUB)\ncounts[len(s) // 4] += 1",
            "if t.flag:\n    s.add(SUB)\nelse:\n    s.discard(SUB)",
        ],
        SET_ENDS,
    ),
    (
        "{}",
        [
            "s[SUB] = s.get(SUB, 0) + 1",
            "s[SUB] = s.get(SUB, 0.0) + t.x",
            "if t.seq - s.get(SUB, 0) > 9:\n    counts[t.tag] += 1\ns[SUB] = t.seq",
            "if t.flag:\n    s[SUB] = t.seq\nelif s.pop(SUB, 0) > 50:\n    out.append(t.seq)",
            "total += 1 / (t.seq - s.setdefault(SUB, t.seq) - 141)",
            "if s.get(SUB, 0) > 280:\n    return t.seq, out, counts\ns[SUB] = t.seq",
        ],
        DICT_ENDS,
    ),
    ("Counter()", ["s[SUB] += 1"], [*DICT_ENDS, "out.append(s.most_common(2))"]),
    (
        "defaultdict(list)",
        ["s[SUB].append(t.x)"],
        [
            "v = len(s)",
            "for key, xs in s.items():\n    xs.sort()\n    out.append((key, xs[0]))",
            "for xs in s.values():\n    xs.append(1)\nv = sum(len(xs) for xs in s.values())",
            "v = sum(median(xs) for xs in s.values())",
        ],
    ),
]
BESIDE = ["total += t.x", "counts[t.small] += 1", "n += 1", "top = max(top, (t.x, t.seq))"]
EFFECTS = [
    "total += v",
    "out.append((k, v))",
    "counts[int(v) % 4] += 1",
    "print(k, v)",
    "top = max(top, (v, k))",
    "total += 1 / (v - 8)",
]
# Each has a key's start, a record's turn and perhaps the key's end.
FORMS = [
    "for k, rows in groupby(SOURCE, key=lambda t: t.k):\n    s = START\n    for t in rows:\n"
    "        TURN\n    END",
    "for k, rows in groupby(SOURCE, key=lambda t: t.k):\n    rows = list(rows)\n    s = START\n"
    "    for t in rows:\n        TURN\n    END",
    "k = s = None\nfor t in SOURCE:\n    if t.k != k:\n        k, s = t.k, START\n    TURN\nLAST",
    "k, s = None, START\nfor t in SOURCE:\n    if t.k != k:\n        k = t.k\n        s.clear()\n"
    "    TURN\nLAST",
    "d = defaultdict(lambda: START)\nfor t in SOURCE:\n    s = d[KEY]\n    TURN",
    "d = {}\nfor t in SOURCE:\n    s = d.setdefault(KEY, START)\n    TURN\n"
    "for k, s in d.items():\n    END",
    "d = {}\nfor t in SOURCE:\n    s = d.get(KEY)\n    if s is None:\n        s = d[KEY] = START\n"
    "    TURN\nkept = d",
]
SOURCES = ["txns", "txns", "(t for t in txns if t.small > 1)", "(t for t in txns if t.seq > 120)"]


def put(text, word, code):
    lines = []
    for line in text.splitlines():
        margin = line[: len(line) - len(line.lstrip())]
        lines.append(textwrap.indent(code, margin) if line.strip() == word else line)
    return "\n".join(lines)


def write(seed):
    r = random.Random(seed)
    start, turns, ends = r.choice(STATES)
    turn = [r.choice(turns).replace("SUB", r.choice(SUBKEYS))]
    turn += r.sample(BESIDE, r.choice([0, 0, 1, 2]))
    end = ["v = 0", *r.sample(ends, r.choice([1, 1, 2])), *r.sample(EFFECTS, r.choice([1, 2]))]
    code = r.choice(FORMS).replace("SOURCE", r.choice(SOURCES)).replace("START", start)
    code = code.replace("KEY", r.choice(["t.k", "t.k", "t.flag", "t.small // 6"]))
    code = put(put(code, "TURN", "\n".join(turn)), "END", "\n".join(end))
    code = put(code, "LAST", r.choice(["pass", "kept[k] = s"]))
    return f"""
from collections import Counter, defaultdict
from itertools import groupby
from statistics import fmean, median, pstdev, quantiles

def job(txns):
    counts, out, kept, total, n, top = Counter(), [], {{}}, 0.0, 0, (0, 0)
{textwrap.indent(code, "    ")}
    return counts, out, kept, total, n, top
"""


def check(source, seed):
    r = random.Random(seed)
    options = dict(piece_records=r.choice([3, 10, 40]), seed=seed, threshold=r.choice([0, 0, 1]))
    table, before = tables.awkward(300, seed % 5), harness.split("def job(txns): pass").probes
    with harness.job_module() as module:
        expected = harness.reference(module, source, table, "job", {})
        run = harness.split(source, table, native=seed % 4 == 0, **options)
        answer = harness.answer_of(run)
    assert answer == expected, f"{source}\n{options}\ngot  {answer}\nwant {expected}"
    ways = ["a hot key was left to a lane", "a hot group was closed in one piece"]
    ways += ["a hot group's loop was a pass", "a hot key was split"]
    return next((way for way in ways if run.probes.get(way) != before.get(way)), "no hot key")


if __name__ == "__main__":
    sys.exit(soak.main(write, check, *map(int, sys.argv[1:])))
