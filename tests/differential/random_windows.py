"""Random loops with windows that are longer than a piece, beside other state and exits.

    python3 random_windows.py FIRST_SEED [COUNT [PROCESSES]]
"""

import random
import sys
import textwrap

import harness
import soak
from tables import Table

KEYS = 12


def table_of(r):
    rows = []
    for k in range(KEYS):
        ts = 0
        for _ in range(r.choice([1, 5, 40, 250, 700, 2500]) if len(rows) < 4000 else 1):
            ts += r.choice([1, 1, 1, 2, 3]) if r.random() > 0.001 else 2000
            rows.append(dict(k=k, ts=ts, x=r.uniform(-9, 90), c=r.randrange(-50, 60)))
    return Table(dict(k="int", ts="int", x="float", c="int"), ("k", "ts"), rows)


def write(seed):
    r = random.Random(seed)
    width = r.choice([210, 300, 600, 1500])
    bound = r.choice(["None", "None", width])
    guards = [f"t.k < {r.randrange(4)}", f"t.k not in {set(r.sample(range(KEYS), 7))}", "t.c < 0"]
    uses = [
        "n += len(w)",
        "total += t.x * len(w)",
        "sums[t.c % 3] = sums.get(t.c % 3, 0.0) + t.x + w[0]",
        "run += t.c\nm += run % 7 == w[0] % 7",
        "balance[t.k] = balance.get(t.k, 0) + t.c\nm += balance[t.k] > w[0] % 50",
        "i += 1\nif i % 500 == 0:\n    out.append((i, w[0]))",
        "if t.c == 3:\n    out.append((t.k, len(w), w[0]))",
        f"if len(w) == {r.randrange(200, width + 5)} and t.c == 7:\n    break",
        f"total += 1 / (len(w) - {r.randrange(1, 2 * width)} + (t.c > -30))",
        "if len(w) < 3 and t.ts > 2500:\n    raise ValueError(t.ts)",
    ]
    per_key = f"windows.setdefault(t.k, deque(maxlen={bound}))"
    body = [
        *([f"if {r.choice(guards)}:\n    continue"] if r.random() < 0.3 else []),
        f"w = {r.choice([per_key, per_key, 'shared'])}",
        "w.append(t.ts)",
        *([f"while not 0 <= t.ts - w[0] <= {width}:\n    w.popleft()"] if bound != width else []),
        *r.sample(uses, r.randrange(1, 4)),
    ]
    lines = textwrap.indent("\n".join(body), " " * 8)
    kept = r.choice(["None", "list(shared)", "[list(each) for each in windows.values()]"])
    return f"""
from collections import deque
def job(txns):
    windows, balance, sums, out = {{}}, {{}}, {{}}, []
    shared = deque(range({r.choice([0, 250])}), {bound})
    n, m, run, i, total = 0, 0, 0, 0, 0.0
    for t in txns:
{lines}
    return n, m, total, sums, out, {kept}
"""


def check(source, seed):
    r = random.Random(seed)
    run = harness.check(source, table_of(r), seed=seed, cuts=[r.choice([15, 60, 200, 700])])
    return "repaired" if any(each["rounds"] > 1 for each in run.passes) else "one round or none"


if __name__ == "__main__":
    sys.exit(soak.main(write, check, *map(int, sys.argv[1:])))
