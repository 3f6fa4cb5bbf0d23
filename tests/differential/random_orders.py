"""Writes loops whose state needs the records in order: at a few keys, tangled, or growing.

random_orders.py FIRST_SEED COUNT [PROCESSES]    checks each against plain CPython
random_orders.py SEED                            prints and checks one
"""

import random
import sys
import textwrap

import harness
import soak
import tables

PRELUDE = """\
import heapq
from collections import Counter, defaultdict, deque
class Running:
    def __init__(self): self.n, self.mean = 0, 0.0
    def push(self, x):
        self.n += 1
        self.mean += (x - self.mean) / self.n
        return self.mean
    def __repr__(self): return f"Running({self.n}, {self.mean})"
def digits(n): return n if n < 10 else n % 10 + digits(n // 10)
"""
KEYS = ["t.tag", "t.small", "t.maybe", "(t.flag, t.note)", "t.seq // 150", "t.seq % 97", "t.k"]
NUMBERS = [
    *["t.x"] * 4,
    "t.small",
    "(t.x if t.flag else t.small)",
    "(t.small if t.seq < 400 else t.x)",
    "digits(t.seq)",
    "(t.small if t.seq % 90 else (t.small + 9) ** 70 % 11)",
    "1 / (t.seq - 450)",
    "t.wild",
]
# How each state begins, and a step that leaves a number in `v`.
STATES = [
    ("defaultdict(Running)", "v = S[KEY].push(X)"),
    ("defaultdict(Running)", "S[KEY, 1].push(X)\nv = S[KEY, 2].push(t.small)"),
    ("Running()", "v = S.push(X)"),
    ("[Running() for _ in range(9)]", "S[t.seq % 9].push(X)\nv = S[t.small].push(t.x)"),
    ("{}", "v = S[KEY] = S.get(KEY, 0) * 0.999 + X"),
    ("{}", "v = S.pop(KEY, 1) * 0.99 + X\nif v < 300: S[KEY] = v"),
    ("{}", "v = S.get(KEY, 0)\nS[KEY] = X"),
    ("{'a': 5}", "v = S[KEY] = S.get(KEY, 0) / 2 + X + len(S)"),
    ("[0.0] * 8", "v = S[t.small]\nif v >= S[t.seq % 8]: S[t.seq % 8] += X"),
    ("{}", "v = S[t.seq % 211] = S.get(t.small, 0) + X"),
    ("{}", "v = t.x\nif t.flag: S[t.seq] = S.get(KEY, 0)\nif t.maybe: S[KEY] = len(S) + X"),
    ("[]", "heapq.heappush(S, t.x)\nv = heapq.heappop(S) if len(S) % 50 == t.small + 9 else X"),
    ("set()", "if t.seq % 500 == 7: S = set()\nS.add(t.big)\nv = len(S) + X"),
    ("defaultdict(list)", "S[KEY].append(X)\nv = S[KEY][len(S[KEY]) // 2]"),
]
USES = [
    "total += v",
    "total += t.x",
    "counts[t.tag] += v > 20",
    "counts[t.seq % 400] += 1",
    "if v > t.x: found.append((t.seq, v))",
    "last[t.k] = last.get(t.k, 0) / 2 + v",
    "if t.seq == 500: break",
    "if t.seq > 400 and v > 25: break",
    "total += 1 / (t.seq < 300 or v < 30)",
]
GUARDS = [
    "if not t.flag: continue",
    "if t.seq % 30: continue",
    "if t.k in (1, 5, 6): continue",
    "if t.k not in (0, 2, 3, 9): continue",
    "before, previous = previous, t.x\nif before > t.x: continue",
]
THRESHOLDS = [24, 100, 250, 500]
WAYS = {
    "a carry was relayed": "relayed",
    "a log was streamed": "streamed",
    "a carry grew too large to hand on": "grew",
}


def write(seed):
    r = random.Random(seed)
    starts, shown, body = [], [], r.sample(GUARDS, r.choice([0, 0, 1]))
    for name in ["a", "b"][: r.choice([1, 1, 2])]:
        start, step = r.choice(STATES)
        starts.append(f"{name} = {start}")
        shown.append(f"sorted({name})" if start == "set()" else f"repr({name})")
        body.append(
            step.replace("KEY", r.choice(KEYS)).replace("X", r.choice(NUMBERS)).replace("S", name)
        )
        body += r.sample(USES, r.randrange(3))
    return f"""{PRELUDE}
def job(txns):
    total, previous, counts, found, last = 0.0, 0, Counter(), [], {{}}
    {"; ".join(starts)}
    for t in txns:
{textwrap.indent(chr(10).join(body), " " * 8)}
    return {", ".join(shown)}, total, counts, found, last
"""


def check(source, seed):
    table, size = tables.awkward(600, seed // 1000 % 50), random.Random(seed).choice([9, 80, 400])
    before = harness.split("def job(txns): pass", table).probes
    after = harness.check(source, table, seed=seed, cuts=[size], thresholds=THRESHOLDS).probes
    ways = [way for probe, way in WAYS.items() if after.get(probe, 0) > before.get(probe, 0)]
    return ", ".join(ways) or "otherwise"


if __name__ == "__main__":
    sys.exit(soak.main(write, check, *map(int, sys.argv[1:])))
