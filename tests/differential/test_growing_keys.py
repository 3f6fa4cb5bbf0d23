"""A hot key's lists, sets and dicts are split."""

import random
import textwrap

import harness
import pytest
import random_hot_keys
from seeds import outcomes_of
from tables import Table, awkward


def hot_table():
    r = random.Random(1)
    rows = [
        dict(k=9 if 400 < i < 15_000 else i // 50 + (0 if i <= 400 else 10), ts=i)
        | dict(x=r.uniform(1, 90), shop=r.randrange(4000), refund=r.random() < 0.1)
        for i in range(16_000)
    ]
    return Table(dict(k="int", ts="int", x="float", shop="int", refund="bool"), ("k", "ts"), rows)


TABLE = hot_table()
GROUPS = "for k, rows in groupby(txns, lambda t: t.k):\n    rows = list(rows)\n    "
SPLITTABLE = {
    "median": GROUPS + "out.append(median(t.x for t in rows))",
    "percentile": GROUPS + "xs = sorted(t.x for t in rows)\n    out.append(xs[len(xs) * 9 // 10])",
    "the greatest few": GROUPS + "out.append(nlargest(3, (t.x for t in rows)))",
    "sorted by a key": GROUPS + "n += sum(t.shop for t in sorted(rows, key=lambda t: -t.x)[:3])",
    "sorted in place": GROUPS + "rows.sort(key=lambda t: t.shop)\n    n += rows[len(rows) // 2].ts",
    "distinct count": GROUPS + "out.append(len({t.shop for t in rows}))",
    "second sweep": GROUPS + "m = median(t.x for t in rows)\n    n += sum(t.x > m for t in rows)",
    "sorted neighbours": GROUPS
    + "xs = sorted(t.x for t in rows)\n    n += sum(b - a > 0.02 for a, b in zip(xs, xs[1:]))",
    "first sight": "for k, rows in groupby(txns, lambda t: t.k):\n    seen = set()\n"
    "    for t in rows:\n        n += t.shop not in seen\n        seen.add(t.shop)",
    "dict that is reset": "k = None\nfor t in txns:\n    if t.k != k:\n        k, last = t.k, {}\n"
    "    n += t.ts - last.get(t.shop, 0) > 99\n    last[t.shop] = t.ts",
    "set of pairs": "seen = set()\nfor t in txns:\n    if not t.refund:\n"
    "        seen.add((t.k, t.shop))\n    elif (t.k, t.shop) not in seen:\n        n += 1",
    "lists at pairs": "d = defaultdict(list)\nfor t in txns:\n    d[t.k, t.shop].append(t.ts)\n"
    "for (k, shop), times in d.items():\n    n += times[-1] - times[0] > 5000",
    "lists at the key": "d = defaultdict(list)\nfor t in txns:\n    d[t.k].append(t.x)\n"
    "for k, xs in d.items():\n    out.append(median(xs))",
    "sets that are only measured": "d = defaultdict(set)\nfor t in txns:\n    d[t.shop].add(t.k)\n"
    "out = [(x, len(d[x])) for x in sorted(d, key=lambda x: (-len(d[x]), x))[:3]]",
    "a helper": "def middle(xs):\n    return sorted(xs)[len(xs) // 2]\n"
    + GROUPS
    + "out.append(middle([t.x for t in rows]))",
}


def run_body(body):
    source = f"""
from collections import defaultdict
from heapq import heappop, heappush, heappushpop, heapreplace, nlargest
from itertools import groupby, pairwise
from statistics import median
def job(txns):
    out, n = [], 0
{textwrap.indent(body, "    ")}
    return out, n
"""
    before = harness.split("def job(txns): pass").probes
    with harness.job_module() as module:
        expected = harness.reference(module, source, TABLE, "job", {})
        run = harness.split(source, TABLE, threshold=100, piece_records=500)
        assert harness.answer_of(run) == expected
    return run, {name for name, count in run.probes.items() if count != before.get(name)}


@pytest.mark.parametrize("name", SPLITTABLE)
def test_a_hot_key_is_split(name):
    run, probes = run_body(SPLITTABLE[name])
    assert "a hot key was split" in probes and run.modes == {"parallel"}, run.passes
    assert "a hot group was closed in one piece" not in probes


@pytest.mark.parametrize(
    "body, words",
    [
        (GROUPS + "xs = [t.x for t in rows]\n    out.append(str(xs)[-9:])", "one piece took all"),
        (
            "for k, rows in groupby(txns, lambda t: t.k):\n    seen = set()\n    for t in rows:\n"
            "        seen.add((t.shop + len(seen)) % 3000)\n    n += len(seen)",
            "depend on one another",
        ),
    ],
)
def test_the_receipt_says_what_was_not_split(body, words):
    run, _ = run_body(body)
    assert run.modes == {"partly"} and words in run.reasons and "`k` 9 has" in run.reasons


@pytest.mark.parametrize(
    "use",
    [
        "n += kept[-1].ts - kept[0].ts if kept else len(kept)",
        "n += sum(b.x > 2 * a.x for a, b in pairwise(kept))",
        "more = [t.x for t in rows if t.x > 80]\n    n += len(kept) + (more[-1] if more else 0)",
    ],
)
def test_a_list_that_a_group_is_sifted_into_is_not_made(use):
    run, probes = run_body(GROUPS + f"kept = [t for t in rows if t.refund]\n    {use}")
    assert run.modes == {"parallel"} and "append" not in run.programs[0]
    assert "gathered a scratch table" not in probes


def test_a_split_keys_float_addends_do_not_come_to_the_driver():
    counting = SPLITTABLE["first sight"]
    adding = counting.replace("t.shop not in seen", "t.x / (1 + (t.shop in seen))")
    (ints, _), (floats, probes) = run_body(counting), run_body(adding)
    assert "a hot key was split" in probes
    assert floats.passes[0]["result_bytes"] < ints.passes[0]["result_bytes"] + 2 * len(TABLE.rows)


def test_a_set_that_stays_small_goes_along_a_lane():
    run, probes = run_body(SPLITTABLE["first sight"].replace("t.shop", "t.shop % 20"))
    assert run.modes == {"parallel"} and "gathered a scratch table" not in probes
    assert "a hot key was split" not in probes


def test_a_stand_in_that_a_traceback_keeps_outlives_its_hot_key():
    source = """
        from itertools import groupby
        def job(txns):
            out = []
            for k, rows in groupby(txns, key=lambda t: t.k):
                tags = []
                for t in rows:
                    tags.append(t.tag)
                out.append(sum(tags))
    """
    for seed in range(5):
        options = dict(native=False, piece_records=20, seed=seed, threshold=0)
        run = harness.split(source, awkward(4000), **options)
        assert run.exception[0] == "builtins.TypeError"


@pytest.mark.parametrize(
    "turnover",
    [
        "heappush(top, e)\nif len(top) > 9:\n    heappop(top)",
        "if len(top) < 9:\n    heappush(top, e)\nelse:\n    heappushpop(top, e)",
        "if len(top) < 9:\n    heappush(top, e)\nelif e > top[0]:\n    heapreplace(top, e)",
    ],
)
@pytest.mark.parametrize(
    "loop",
    [
        "xs = []\n    for t in rows:\n        xs.append(t.shop)\n        e = t.x, t.ts",
        "xs = [t.x for t in rows]\n    m = median(xs)\n    for x in xs:\n        e = x - m",
    ],
)
def test_a_heap_keeps_its_layout(loop, turnover):
    start = "for k, rows in groupby(txns, lambda t: t.k):\n    top = []\n    "
    end = "\n    out.append((list(top), median(xs)))"
    run_body(f"{start}{loop}\n{textwrap.indent(turnover, 8 * ' ')}{end}")


def test_random_hot_keys_give_cpythons_answer():
    assert outcomes_of(random_hot_keys, 80).count("a hot key was split") >= 15


def test_a_long_slice_of_a_hot_group_stays_out_of_the_driver():
    run, _ = run_body(
        GROUPS
        + "seen = set()\n    for t in rows[10:]:\n        seen.add(t.shop)\n    n += len(seen)"
    )
    assert "a slice object" not in str(run.collections) and run.modes == {"parallel"}
