"""Random jobs that keep edge values of every type as keys, addends, ranks, carried state and items
of held collections, where equal values may differ in type or spelling.

random_values.py FIRST_SEED COUNT [PROCESSES]    checks each against plain CPython
random_values.py SEED                            prints and checks one
"""

import random
import sys
import textwrap

import harness
import soak
from random_operations import spell, table

PRELUDE = """\
import bisect, hashlib, heapq, math, statistics, unicodedata, zlib
from collections import Counter, defaultdict, deque
from datetime import date, datetime, time, timedelta, timezone
from decimal import Decimal
from itertools import accumulate, groupby
from zoneinfo import ZoneInfo
n, rate, word, cent, gap = 3, 2.5, 'a,', Decimal('0.01'), timedelta(seconds=-90.5)
zone, fixed = ZoneInfo('America/New_York'), timezone(timedelta(hours=5, minutes=30))
start = datetime(2026, 11, 1, 1, 30, tzinfo=zone)
"""
HELPER = """\
def {name}(t):
    try:
        v = {expression}
    except (ArithmeticError, ValueError, TypeError, IndexError, OSError):
        v = {fallback}
    return v if v == v else 1.5
"""
# Many of each are equal, and yet not the same.
TWINS = [
    "(t.k, t.k / 1, Decimal(t.k), t.k == 1, Decimal(t.k * 10) / 10)[t.id % 5]",
    "(0, 0.0, -0.0, False, Decimal('-0.0'), Decimal('0E+1'), t.k)[t.id % 7]",
    "(t.k / 2 if t.b else t.k // 2)",
    "(t.k * 0.0 if t.b else t.k / 4)",
    "round(t.p % 3, t.id % 3)",
    "(t.k * 2**62 if t.b else t.k * 2.0**62)",
    "(t.k + 2**53 if t.b else t.k + 2.0**53)",
    "(start + timedelta(minutes=t.k * 20)).astimezone((zone, fixed, timezone.utc)[t.id % 3])",
    "(start + timedelta(minutes=t.k * 20)).replace(fold=t.id % 2)",
    "datetime(2026, 1, 1, t.k % 3, fold=t.id % 2)",
    "timedelta(days=t.k * 50_000_000)",
]
ORDERED = (
    [f"<{kind}>" for kind in "iffddsstaehyb"] + ["(<k>, <s>)", "(<f> if <b> else <i>)"] + TWINS
)
KEYS = ORDERED + ["t.m", "t.o", "(<s> if <b> else <k>)", "(<y> if <b> else <s>)"]
KEYS += [f"({twin}, t.b)" for twin in TWINS] + ["(<a> if <b> else <t>)"]
ADDENDS = [f"<{kind}>" for kind in "iifdddeb"] + TWINS[2:7] + TWINS[-1:]
ADDENDS += ["(<d> if <b> else <i>)", "(<f> if <b> else <k>)"]

# Each has what comes before its loop, the loop's body, and its result.
JOBS = [
    ("d = Counter()", "d[key(t)] += 1", "d"),
    ("d = Counter()", "d[key(t)] += t.k", "d.most_common(3)"),
    ("d = Counter()", "d[rank(t)] += 1", "sorted(d.items())"),
    ("d = {}", "d[key(t)] = rank(t)", "d"),
    ("d = {}", "d.setdefault(key(t), rank(t))", "sorted(d.values())"),
    ("d = {}", "d[key(t)] = t.id", "[d.get(other(t)) for t in txns]"),
    ("d = {}", "d[t.k] = t.id", "[d.get(key(t)) for t in txns]"),
    ("d = {}", "d[t.g] = t.id", "[key(t) in d for t in txns]"),
    ("d = {}", "d[key(t)] = t.id", "[d.get(t.g) for t in txns], [d.get(k) for k in (0, 1.0, '')]"),
    ("d = defaultdict(list)", "d[key(t)].append(rank(t))", "{k: max(v) for k, v in d.items()}"),
    ("d = defaultdict(list)", "d[t.k].append(rank(t))", "[sorted(v) for v in d.values()]"),
    (
        "d = defaultdict(list)",
        "d[t.g].append(addend(t))",
        "[statistics.median(v) for v in d.values()]",
    ),
    (
        "d = defaultdict(list)",
        "d[t.g].append(addend(t))",
        "[statistics.mean(v) for v in d.values()]",
    ),
    ("d = defaultdict(set)", "d[t.k].add(key(t))", "{k: len(v) for k, v in d.items()}"),
    ("d = defaultdict(set)", "d[t.g].add(rank(t))", "{k: sorted(v) for k, v in d.items()}"),
    ("d = defaultdict(Counter)", "d[key(t)][other(t)] += 1", "d"),
    ("d = {}", "k = key(t)\nd[k] = d[k] + addend(t) if k in d else addend(t)", "d"),
    ("d = defaultdict(int)", "d[key(t)] += addend(t)", "d"),
    ("d = defaultdict(float)", "d[t.k] -= addend(t)", "d"),
    ("d = defaultdict(Decimal)", "d[t.g] += addend(t)", "sum(d.values()), max(d.values())"),
    ("d = {}", "k, v = key(t), rank(t)\nif k not in d or v > d[k]: d[k] = v", "d"),
    ("d = {}", "v = rank(t)\nd[t.k] = min(v, d.get(t.k, v))", "d"),
    ("d, out = {}, []", "k = key(t)\nout.append(d.get(k))\nd[k] = rank(t)", "out, d"),
    ("d, out = {}, []", "k = key(t)\nif k in d: out.append(d.pop(k))\nelse: d[k] = t.id", "out, d"),
    ("s, out = set(), []", "k = key(t)\nif k not in s:\n    s.add(k)\n    out.append(k)", "out"),
    ("s = set()", "s.add(rank(t))", "sorted(s), len(s)"),
    ("s = set()", "s.add(key(t))", "len(s & {other(t) for t in txns}), len(s - {0, 1, 'a'})"),
    ("xs = []", "xs.append(rank(t))", "sorted(xs), sorted(xs, reverse=True)"),
    ("xs = []", "xs.append(rank(t))", "min(xs), max(xs), xs.count(xs[7]), xs.index(xs[90])"),
    ("xs = []", "xs.append(rank(t))", "statistics.median_low(xs), statistics.mode(xs)"),
    ("xs = []", "xs.append(rank(t))", "[(k, len(list(g))) for k, g in groupby(sorted(xs))]"),
    ("xs = []", "xs.append(rank(t))", "bisect.bisect(sorted(xs), xs[5]), heapq.nsmallest(9, xs)"),
    ("xs = []", "xs.append((rank(t), t.id))", "sorted(xs, reverse=True)[:5]"),
    ("xs = []", "xs.append((rank(t), key(t)))", "sorted(xs, key=lambda x: x[0])[:5]"),
    ("xs = []", "xs.append(key(t))", "list(dict.fromkeys(xs)), Counter(xs), len(set(xs))"),
    ("xs = []", "xs.append(addend(t))", "sum(xs[1:], xs[0]), list(accumulate(xs))"),
    ("xs = []", "xs.append(addend(t))", "statistics.median(xs), statistics.quantiles(xs)"),
    ("xs = []", "xs.append(addend(t))", "statistics.mean(xs), statistics.pvariance(xs)"),
    ("xs = []", "xs.append(addend(t))", "math.fsum(xs), statistics.fmean(xs)"),
    ("h = []", "heapq.heappush(h, rank(t))\nif len(h) > 4: heapq.heappop(h)", "sorted(h)"),
    ("best = None", "v = rank(t)\nif best is None or v >= best: best = v", "best"),
    ("total = None", "total = addend(t) if total is None else total + addend(t)", "total"),
    ("total = 0", "total -= addend(t)", "total, math.fsum(addend(t) for t in txns)"),
    ("total, out = 0, []", "total += addend(t)\nif t.k == 1: out.append(total)", "out"),
    (
        "last, out = None, []",
        "v = key(t)\nif v != last:\n    out.append(last)\n    last = v",
        "out",
    ),
    ("w, out = deque(maxlen=3), []", "w.append(rank(t))\nout.append(max(w))", "out, w"),
    ("pass", "pass", "[(k, sum(1 for _ in g)) for k, g in groupby(txns, key)]"),
    ("pass", "pass", "[t.id for t in sorted(txns, key=rank)], max(txns, key=rank).id"),
    ("pass", "pass", "[t.id for t in heapq.nlargest(4, txns, key=rank)], min(map(rank, txns))"),
]


def write(seed):
    r = random.Random(seed)
    before, body, result = r.choice(JOBS)
    job = f"def job(txns):\n    {before}\n    for t in txns:\n"
    job += textwrap.indent(body, " " * 8) + f"\n    return {result}\n"
    helpers = ""
    for name, forms in dict(key=KEYS, other=KEYS, rank=ORDERED, addend=ADDENDS).items():
        if name in job:
            form = r.choice(forms)
            helpers += HELPER.format(
                name=name, expression=spell(r, form, r.randrange(3)), fallback=spell(r, form, 0)
            )
    return PRELUDE + helpers + job


def check(source, seed):
    """Asserts CPython's answer, and says whether the job kept anything in the cluster."""
    rows = table(seed // 200 % 50, [0.02, 0.5, 0.2][seed // 200 % 3])
    harness.check(source, rows, seed=seed, cuts=[random.Random(seed).choice([5, 60, 200])])
    run = harness.split(source, rows, threshold=0)
    return "raised" if run.exception else "held" if run.collections else "in the driver"


if __name__ == "__main__":
    sys.exit(soak.main(write, check, *map(int, sys.argv[1:])))
