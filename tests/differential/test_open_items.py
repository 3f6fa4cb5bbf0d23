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
