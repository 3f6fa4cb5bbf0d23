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
REGROUPED = "keys that seemed local were regrouped"
KEYS = ["t.card", "t.card", "t.number", "(t.card, t.flag)", "t.card[::-1]", "f'{t.k}:{t.flag}'"]
# These come with a second leading key late in the table, or only once they have been changed.
KEYS += ["t.lent", "t.number % 170", "t.card[-1]", "t.spare", "(t.spare or t.card)"]
KEYS += ["(t.number if t.k < 17 else t.number - 170.0)", "(t.card if t.seq != 380 else [])"]
BUILDERS = [
    ("defaultdict(list)", "d[KEY].append(t.x)", "sum(v)"),
    ("defaultdict(float)", "d[KEY] += t.x", "v"),
    ("{}", "d[KEY] = d.get(KEY, 0.0) / 2 + t.x", "v"),
    ("{}", "d[KEY] = d.pop(KEY, 0.0) + t.x", "v"),
    ("{}", "e = d.setdefault(KEY, [0, 0.0])\ne[0] += 1\ne[1] += t.x / (t.seq - 390)", "e[1]"),
]
READERS = [
    "out = [(key, VALUE) for key, v in d.items() if VALUE > 0]",
    "out = sum(VALUE for v in d.values())",
    "out = next(key for key, v in d.items() if VALUE < 0)",
    "out = sorted((VALUE, str(key)) for key, v in d.items())[:3]",
]


@functools.cache
def table(seed):
    r, model = random.Random(seed), tables.awkward(400, seed)
    rows = []
    for row in model.rows:
        k, which = min(row["seq"] // 16, 19) if row["seq"] % 4 else 9, r.randrange(2)
        card = f"c{k}-{which}"
        own = dict(k=k, card=card, number=10 * k + which, spare=card if k < 17 or which else None)
        rows.append(row | own | dict(lent="c2-0" if row["seq"] == 333 else card))
    columns = dict(card="str", number="int", lent="str", spare="str?")
    return tables.Table(model.columns | columns, model.key, rows)


def write(seed):
    r = random.Random(seed)
    if r.random() < 0.75:
        with mock.patch.object(random_regroupings, "KEYS", KEYS):
            return random_regroupings.make_job(r)
    start, turn, value = r.choice(BUILDERS)
    return f"""{random_regroupings.PRELUDE}
def job(txns):
    d = {start}
    for t in txns:
{textwrap.indent(turn.replace("KEY", r.choice(KEYS)), 8 * " ")}
    {r.choice(READERS).replace("VALUE", value.replace("e[", "v["))}
    return out
"""


def check(source, seed):
    r = random.Random(seed)
    options = dict(piece_records=r.choice([3, 10, 60]), seed=seed, threshold=r.choice([0, 1, 6]))
    before = harness.split("def job(txns): pass", table(seed % 3)).probes
    with harness.job_module() as module:
        expected = harness.reference(module, source, table(seed % 3), "job", {})
        run = harness.split(source, table(seed % 3), native=seed % 4 == 0, **options)
        answer = harness.answer_of(run)
    assert answer == expected, f"{source}\n{options}\ngot  {answer}\nwant {expected}"
    ways = [way for way in (IN_PLACE, REGROUPED) if run.probes.get(way) != before.get(way)]
    return ways[0] if ways else "not tried"


if __name__ == "__main__":
    sys.exit(soak.main(write, check, *map(int, sys.argv[1:])))
