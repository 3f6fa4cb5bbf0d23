"""A list whose newest item is still changing stays in the cluster."""

import harness
import pytest
import tables

BY_INDEX = """
    runs = []
    for t in txns:
        if not runs or t.flag:
            runs.append([t.seq, 0, []])
        runs[-1][1] += t.small
        runs[-1][2].append(t.tag)
        if t.seq == {stop}:
            break
    current = runs[-1]
"""

BY_NAME = """
    runs = [[-1, 0, []]]
    current = None
    for t in txns:
        if current is None or t.flag:
            current = [t.seq, 0, []]
            runs.append(current)
        current[1] += t.small
        current[2].append(t.tag)
        if t.seq == {stop}:
            break
"""

ENDINGS = [
    "return runs",
    "return len(runs), sorted(run[1] for run in runs), runs[-1] is current",
    "current[1] = 99; return [run[1] for run in runs]",
    "total = sum(run[1] for run in runs); current[2].clear(); return total, runs[-2:]",
    "runs.sort(key=lambda run: run[1]); current[0] = 'x'; return runs",
]


@pytest.mark.parametrize("loop", [BY_INDEX, BY_NAME], ids=["by index", "by name"])
@pytest.mark.parametrize("stop", [-1, 150])
@pytest.mark.parametrize("ending", ENDINGS)
def test_sessions_give_cpythons_answer(loop, stop, ending):
    harness.check(f"def job(txns):{loop.format(stop=stop)}    {ending}\n", tables.awkward(200))


@pytest.mark.parametrize("loop", [BY_INDEX, BY_NAME], ids=["by index", "by name"])
def test_sessions_are_held(loop):
    source = f"def job(txns):{loop.format(stop=-1)}    return max(run[1] for run in runs)\n"
    before = harness.split("def job(txns): pass").probes
    run = harness.split(source, tables.awkward(200), threshold=0)
    assert run.modes == {"parallel"}
    for probe in ("driver.held_with_open_item", "driver.held_amended"):
        assert run.probes.get(probe, 0) > before.get(probe, 0)


@pytest.mark.parametrize("ending, stays", [("", True), (", len(latest)", False), (", s", False)])
def test_sessions_in_a_dict_and_a_list_are_ranked_in_the_cluster(ending, stays):
    source = f"""
def job(txns):
    latest, sessions = {{}}, []
    for t in txns:
        s = latest.get(t.k)
        if s is None or t.seq - s["end"] > 6:
            s = latest[t.k] = {{"start": t.seq, "n": 0}}
            sessions.append(s)
        s["end"] = t.seq
        s["n"] += 1
    return len(sessions), sorted(sessions, key=lambda each: each["n"])[-3:]{ending}
"""
    harness.check(source, tables.awkward(200))
    run = harness.split(source, tables.awkward(200), threshold=0)
    assert not stays or (run.modes == {"parallel"} and "cannot" not in str(run.collections))


@pytest.mark.parametrize("item", ["[t.small, t.seq]", "[t.small, t.tag if t.small else 0]"])
def test_an_item_that_the_job_has_is_still_the_lists_after_a_sort(item):
    harness.check(
        f"""
def job(txns):
    runs = [{item} for t in txns]
    current = runs[-1]
    runs.sort()
    current[0] = "x"
    return runs
""",
        tables.awkward(100),
    )


@pytest.mark.parametrize(
    "loop",
    [
        "for a, b in pairwise(rows):\n        b['gap'] = b['seq'] - a['seq']",
        "for a, b in pairwise(rows):\n        a['next'] = b['seq']",
        "for a, b in zip(rows, rows[1:]):\n        if a['seq'] < 0:\n            b['seq'] = 0",
        "a = None\n    for b in rows:\n        b['gap'] = a['seq'] if a else 0\n        a = b",
    ],
)
def test_a_loop_that_changes_rows_and_keeps_the_previous_one_leaves_them_all(loop):
    source = f"""
from itertools import pairwise
def job(txns):
    rows = [{{"seq": t.seq}} for t in txns]
    {loop}
    return len(rows), sum(row["seq"] for row in rows), rows[-2:]
"""
    harness.check(source, tables.awkward(200), cuts=[40], thresholds=[0])


@pytest.mark.parametrize(
    "turn",
    [
        "if x > mean and (not high or high[-1] != x): high.append(x)",
        "high.append(x - mean if not high or x > 0 else high[-1])",
    ],
)
def test_a_hot_keys_list_has_its_last_item(turn):
    source = f"""
from itertools import groupby
def job(txns):
    out = {{}}
    for k, rows in groupby(txns, key=lambda t: t.k):
        xs = [t.x for t in rows]
        mean = sum(xs) / len(xs)
        high = []
        for x in xs:
            {turn}
        out[k] = len(high), high[-1]
    return out
"""
    before = harness.split("def job(txns): pass").probes
    run = harness.check(source, tables.awkward(), cuts=[3, 10], thresholds=[0])
    assert run.probes["a hot key was split"] > before.get("a hot key was split", 0)


@pytest.mark.parametrize(
    "making",
    [
        "xs = []\n    for t in txns:\n        if xs and t.flag:\n            xs[-1] += t.small\n"
        "        else:\n            xs.append(t.small)",
        "xs = [1 / (t.seq - 190) for t in txns]",
        "xs = sorted((t.seq for t in txns), key=lambda seq: 1 / (seq - 190))",
    ],
    ids=["open item", "raises", "key raises"],
)
@pytest.mark.parametrize("test", ["xs and xs[-1] < 7", "len(xs) > 150"])
def test_a_while_loop_may_be_the_first_to_need_a_list(making, test):
    source = f"def job(txns):\n    {making}\n    while {test}:\n        xs.pop()\n    return xs\n"
    harness.check(source, tables.awkward(200), cuts=[10, 40], thresholds=[0])
