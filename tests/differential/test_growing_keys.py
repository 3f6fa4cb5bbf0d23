"""A hot key's lists, sets and dicts are split, and a few large groups take few rounds."""

import random
import textwrap

import harness
import pytest
import random_families
import random_hot_keys
from seeds import outcomes_of
from tables import Table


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
    "for k, xs in sorted(d.items()):\n    out.append(median(xs))",
    "lists at another key": "d = defaultdict(list)\nfor t in txns:\n    d[t.refund].append(t.x)\n"
    "for k, xs in d.items():\n    out.append(median(xs))",
    "sets at one of many keys": "d = defaultdict(set)\nfor t in txns:\n"
    "    d[t.shop if t.refund else -1].add(t.ts)\nfor k, xs in d.items():\n    n += len(xs) * k",
}


def run_body(body):
    source = f"""
from collections import defaultdict
from itertools import groupby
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


def test_random_families_and_loops_out_of_order_give_cpythons_answer():
    outcomes = outcomes_of(random_families, 100)
    assert {"optimisation.loops_by_key", "optimisation.collections_without_order"} <= set(outcomes)
    assert {
        "two families of sets were joined",
        "a rank was found between two sampled values",
    } <= set(outcomes)


def test_an_iteration_regroups_its_edges_twice_and_orders_nothing():
    body = """edges = [(t.shop, t.ts % 9000) for t in txns]
rank = {}
for _ in range(5):
    inflow = defaultdict(int)
    for a, b in edges:
        inflow[b] += rank.get(a, 1)
    rank = {b: x % 7 for b, x in inflow.items()}
n = sum(rank.values())"""
    run, probes = run_body(body)
    assert "a regrouping was used again" in probes
    assert "a held collection was put in order" not in probes
    assert {each["rounds"] for each in run.passes if each["source"] == "inflow"} == {1}


@pytest.mark.parametrize("key", ["t.shop % 9", "str(t.shop % 9)", "str(t.shop % 7), -t.ts % 4"])
def test_a_loop_over_a_few_sorted_groups_is_one_pass(key):
    run, _ = run_body(
        f"d = defaultdict(list)\nfor t in txns:\n    d[{key}].append(t.x)\n"
        "for k, xs in sorted(d.items()):\n    out.append((k, median(xs), max(xs)))"
    )
    assert run.modes == {"parallel"} and sum(each["rounds"] for each in run.passes) == 2, run.passes


@pytest.mark.parametrize(
    "step",
    ["for m in {'a', 'bc'}:\n        n += len(m)", "n += getattr(p, ('real', 'imag')[p % 2])"],
)
def test_a_sets_order_is_kept_for_what_follows_a_step_that_only_a_plan_can_run(step):
    run_body(
        "s = {t.shop * 7919 for t in txns}\n"
        f"for p in s:\n    {step}\n    if p % 50 == 0:\n        out.append(p)"
    )


def test_many_quantiles_of_a_long_list_stay_in_the_cluster():
    run, probes = run_body(
        "from statistics import quantiles\nout = quantiles((t.x for t in txns), n=50)"
    )
    assert "a rank was found between two sampled values" in probes
    assert not any("brought to the driver" in note for note in run.collections)


def test_random_hot_keys_give_cpythons_answer():
    assert outcomes_of(random_hot_keys, 60).count("a hot key was split") >= 15
