"""Random jobs with several loops and reductions over one source, which may or may not share a scan.

PYTHONHASHSEED=0 python3 random_neighbours.py FIRST_SEED [COUNT [PROCESSES]]
"""

import random
import sys

import harness
import soak

PROBE = "frontend.shared_result"
OPENING = """
import math
from collections import Counter, defaultdict
from decimal import Decimal
from statistics import fmean

NOTES = []

def noted(x):
    NOTES.append(x)
    return x

def widen(kinds):
    kinds.add("pos")

def job(txns, floor, kinds):
    a = b = c = 1
    same, out, defaults = kinds, [], defaultdict(int)
    some = [t for t in txns if t.amount_usd > floor]
    one, two = {}, Counter()
"""
TESTS = [
    *["", "", " if t.declined", " if t.amount_usd > floor", " if t.channel in kinds"],
    *[" if t.amount_usd > 1e9", " if t.account % 3 == 0 if not t.declined", " if t.mcc > a"],
]
ITEMS = [
    *["t.amount_usd", "t.amount_usd", "t.mcc", "t.declined", "t.account % 7", "t.mcc * b", "1"],
    *["1 // (t.account % 40 - 39)", "noted(t.mcc)", "defaults[t.mcc]", "len(defaults)"],
    "sum(t.mcc + n for n in (1, 2))",
]
REDUCTIONS = [
    *["sum({})", "sum({})", "sum(({}), 0.5)", "sum([{}])", "math.fsum({})", "fmean({})", "any({})"],
    *["all({})", "max({})", "min(({}), default=0)", "max(({}), key=lambda v: -v, default=0)"],
    *["len([{}])", "len({{{}}})", "len(set({}))", "len(Counter({}))"],
]
LOOPS = [
    "one[t.mcc] = one.get(t.mcc, 0.0) + t.amount_usd",
    "if t.declined:\n            continue\n        two[t.channel] += 1",
    "key = t.mcc % 3\n        two[key] += len(one)",
    "key = t.channel\n        one[key] = t.ts",
    "a += t.declined",
    "b = max(b, t.mcc)",
    "c += t.amount_usd > a",
    "c = c * 3 % 7 + t.declined",
    "if t.declined:\n            same.add(t.channel)",
    "if t.account == 3:\n            print(t.mcc)",
]
BETWEEN = [
    *[
        "one = {}",
        "two = Counter()",
        "a = 0",
        "b = 0",
        "c = 0",
        "a = b = 0",
        "two = one = Counter()",
    ],
    *[
        "floor += 5",
        "widen(same)",
        "same.add('app')",
        "print(a, len(one))",
        "out.append(dict(two))",
    ],
    *["if a > 50:\n        return a", "out.append(t.ts)", "out.append(key)"],
]


def write(seed):
    r = random.Random(seed)
    usual = r.choice(["txns", "txns", "some"])

    def source():
        return usual if r.random() < 0.9 else r.choice(["txns", "some"])

    def items():
        item = r.choice(ITEMS[:7] if r.random() < 0.9 else ITEMS)
        return f"{item} for t in {source()}{r.choice(TESTS)}"

    def reduction():
        return r.choice(REDUCTIONS).format(items())

    lines = []
    for _ in range(r.randint(2, 6)):
        lines += r.choices(BETWEEN, [6] * 5 + [1] * 10, k=r.choice([0, 0, 1, 2]))
        lines += r.choice(
            [
                [f"{r.choice('abc')} = {reduction()}"],
                [f"out.append(({reduction()}, {reduction()}))"],
                [f"two = Counter({items()})"],
                [f"out.append(max({source()}, key=lambda t: t.amount_usd).ts)"],
                *[[f"for t in {source()}:\n        {r.choice(LOOPS)}"]] * 2,
            ]
        )
    lines.append("return a, b, c, one, two, out, sorted(kinds), defaults, NOTES")
    return OPENING + "".join(f"    {line}\n" for line in lines)


def check(source, seed):
    """Says whether some result came from a shared scan."""
    floor = [1.0, 30.0, 900.0][seed % 3]
    before = harness.split("def job(txns): pass").probes.get(PROBE, 0)
    run = harness.check(source, seed=seed, cuts=[50], floor=floor, kinds={"web"})
    return "shared" if run.probes.get(PROBE, 0) > before else "apart"


if __name__ == "__main__":
    sys.exit(soak.main(write, check, *map(int, sys.argv[1:])))
