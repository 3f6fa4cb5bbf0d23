"""Writes random loops with state at keys that do, or nearly do, lie within one leading key.

    python3 random_local_keys.py FIRST_SEED COUNT PROCESSES
    python3 random_local_keys.py SEED
"""

import functools
import random
import sys
import textwrap
from unittest import mock

import harness
import random_regroupings
import soak
import tables

IN_PLACE = "state at local keys stayed in place"
SHARED = "state at a few shared keys was handed on"
REGROUPED = "keys that seemed local were regrouped"
KEYS = ["t.card", "t.card", "t.number", "(t.card, t.flag)", "t.card[::-1]", "f'{t.k}:{t.flag}'"]
# These come with a second leading key late in the table, or only once they have been changed.
KEYS += ["t.lent", "t.number % 170", "t.card[-1]", "t.spare", "(t.spare or t.card)"]
KEYS += ["(t.number if t.k < 17 else t.number - 170.0)", "(t.card if t.seq != 380 else [])"]
# Few enough are shared: by three or four accounts, by the hot one, and as an int and a float.
KEYS += ["t.joint", "t.joint", "t.joint", "(t.joint, t.flag)", "t.lent", "t.joint.upper()"]
KEYS += ["(t.number if t.k != 18 else t.number - 120.0)", "(t.card if t.k != 19 else 'c9-1')"]
JOINT = {"c16-0": "c1-1", "c16-1": "c3-0", "c17-0": "c1-1", "c18-1": "c17-1", "c19-0": "c1-1"}
BUILDERS = [
    ("defaultdict(list)", "d[KEY].append(t.x)", "sum(v)"),
    ("defaultdict(float)", "d[KEY] += t.x", "v"),
    ("{}", "d[KEY] = d.get(KEY, 0.0) / 2 + t.x", "v"),
    ("{}", "d[KEY] = d.pop(KEY, 0.0) + t.x", "v"),
    ("{}", "e = d.setdefault(KEY, [0, 0.0])\ne[0] += 1\ne[1] += t.x / (t.seq - 390)", "e[1]"),
    ("{}", "n += KEY in d and d[KEY].x < t.x\nd[KEY] = t", "v.x"),
    ("defaultdict(Usual)", "n += d[KEY].take(t.x)", "v.mean"),
    ("defaultdict(Usual)", "d[KEY].take(t.x)", "v.mean"),
    ("defaultdict(set)", "if len(d[KEY]) < 9: d[KEY].add(t.seq * 8)", "next(iter(v))"),
    ("{}", "n += d.get(t.card, 0) > 2\nd[KEY] = (d.get(t.card, 1) + t.small) % 5", "v"),
    (
        "{}",
        "if t.flag or KEY not in d: runs.append(d.setdefault(KEY, [0]))\nd[KEY][0] += 1",
        "v[0]",
    ),
    (
        "{}",
        "try: d[KEY] = 9 // (d[KEY] - t.small)\nexcept (KeyError, ArithmeticError): d[KEY] = 2",
        "v",
    ),
]
READERS = [
    "out = [(key, VALUE) for key, v in d.items() if VALUE > 0]",
    "out = sum(VALUE for v in d.values())",
    "out = next(key for key, v in d.items() if VALUE < 0)",
    "out = sorted((VALUE, str(key)) for key, v in d.items())[:3]",
    "out = None",
]


@functools.cache
def table(seed):
    r, model = random.Random(seed), tables.awkward(400, seed)
    rows = []
    for row in model.rows:
        k, which = min(row["seq"] // 16, 19) if row["seq"] % 4 else 9, r.randrange(2)
        card = f"c{k}-{which}"
        own = dict(
            joint=JOINT.get(card, card),
            k=k,
            card=card,
            number=10 * k + which,
            spare=card if k < 17 or which else None,
        )
        rows.append(row | own | dict(lent="c2-0" if row["seq"] == 333 else card))
    columns = dict(card="str", number="int", lent="str", joint="str", spare="str?")
    return tables.Table(model.columns | columns, model.key, rows)


def write(seed):
    r = random.Random(seed)
    if r.random() < 0.5:
        with mock.patch.object(random_regroupings, "KEYS", KEYS):
            return random_regroupings.make_job(r)
    start, turn, value = r.choice(BUILDERS)
    return f"""{random_regroupings.PRELUDE}
class Usual:
    def __init__(self):
        self.mean = 0.0
    def take(self, x):
        self.mean += (x - self.mean) / 4
        return x > self.mean
def job(txns):
    d = {start}
    n, runs = 0, []
    for t in txns:
{textwrap.indent(turn.replace("KEY", r.choice(KEYS)), 8 * " ")}
    {r.choice(READERS).replace("VALUE", value.replace("e[", "v["))}
    return out, n, runs
"""


def check(source, seed):
    r = random.Random(seed)
    options = dict(piece_records=r.choice([3, 10, 60]), seed=seed, threshold=r.choice([0, 1, 6, 6]))
    before = harness.split("def job(txns): pass", table(seed % 3)).probes
    with harness.job_module() as module:
        expected = harness.reference(module, source, table(seed % 3), "job", {})
        run = harness.split(source, table(seed % 3), native=seed % 4 == 0, **options)
        answer = harness.answer_of(run)
    assert answer == expected, f"{source}\n{options}\ngot  {answer}\nwant {expected}"
    ways = [way for way in (IN_PLACE, SHARED, REGROUPED) if run.probes.get(way) != before.get(way)]
    return ways[0] if ways else "not tried"


if __name__ == "__main__":
    sys.exit(soak.main(write, check, *map(int, sys.argv[1:])))
