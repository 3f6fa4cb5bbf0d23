"""Dicts, sets and lists that stay in the cluster; see docs/internals/held-collections.md."""

import pytest
import tables
from harness import answer_of, check, job_module, reference, split
from test_language import load

LARGE_SOURCE = (tables.ROOT / "bench" / "workload" / "large_jobs.py").read_text()
LARGE = tables.workload_module("large_jobs").LARGE


def run_held(source, table, function="job", parameters=None):
    """Checks the answer with everything held, in both engines, and returns the native run."""
    with job_module() as module:
        expected = reference(module, source, table, function, parameters or {})
        for native, size in ((False, 3), (False, 40), (True, 40)):
            options = dict(native=native, piece_records=size, threshold=0)
            run = split(source, table, function, parameters, **options)
            assert answer_of(run) == expected, (run.passes, run.collections)
    return run


def assert_nothing_came_to_the_driver(run):
    assert run.modes == {"parallel"}, run.reasons
    assert run.collections
    named = [note for note in run.collections if not note.startswith(("a list ", "out "))]
    assert [note for note in named if "driver" in note or "cannot" in note] == []


@pytest.mark.parametrize("source", load("held.txt"))
def test_stays_in_the_cluster(source):
    run = run_held(source, tables.awkward())
    assert_nothing_came_to_the_driver(run)


@pytest.mark.parametrize("source", load("graphs.txt"))
def test_graph_and_regrouping_work_stays_in_the_cluster(source):
    assert_nothing_came_to_the_driver(run_held(source, tables.transactions(4000)))


@pytest.mark.parametrize("source", load("held_traps.txt"))
def test_cannot_be_told_from_the_real_thing(source):
    run_held(source, tables.awkward())


@pytest.mark.parametrize("job, draw", [pytest.param(j, d, id=j.__name__) for j, d in LARGE])
def test_large_job_is_exact_and_parallel(job, draw):
    table = tables.transactions(4000)
    parameters = draw(tables.workload_module("data").account_count(4000))
    run = run_held(LARGE_SOURCE, table, job.__name__, parameters)
    if job.__name__ == "rings":
        assert run.passes[0]["mode"] == "partly"
    else:
        assert_nothing_came_to_the_driver(run)
    assert run.engines == {"native"}, run.reasons


def test_a_stack_that_a_pass_made_is_emptied_in_native_code():
    source = """
from collections import defaultdict

def job(txns):
    near = defaultdict(set)
    for t in txns:
        near[t.seq % 97].add(t.seq * t.seq % 89)
        near[t.seq * t.seq % 89].add(t.seq % 97)
    degree = {node: len(others) for node, others in near.items()}
    stack = [node for node, count in degree.items() if count < 6]
    dropped = set(stack)
    while stack:
        for other in near[stack.pop()]:
            degree[other] -= 1
            if degree[other] < 6 and other not in dropped:
                dropped.add(other)
                stack.append(other)
    return len(dropped), list(near.keys() - dropped), list(set(near) - dropped), stack, degree
"""
    table = tables.awkward(400)
    check(source, table, cuts=[150])
    notes = split(source, table, threshold=0).collections
    assert any("alone in native code" in note for note in notes), notes
    assert not any("for an operator" in note for note in notes), notes


def ids_and(rest):
    return "def job(txns):\n  ids = []\n  for t in txns:\n    ids.append(t.seq)\n  " + rest


@pytest.mark.parametrize(
    "rest",
    [
        "return sum(a * b for a, b in zip(sorted(ids), range(10**6)))",
        "seen = {-1}\n  seen.update(ids)\n  return len(seen)",
        "return [a - b for a, b in zip(range(900, 0, -7), ids)]",
        "return [row for row in zip(ids, range(5, 99), sorted(ids))]",
        "seen = {t.big for t in txns}\n  ids.append(7)\n  seen.update(ids)\n  return sorted(seen)",
    ],
)
def test_zip_and_update_leave_a_large_list_in_the_cluster(rest):
    assert_nothing_came_to_the_driver(run_held(ids_and(rest), tables.awkward()))


def test_an_inlined_key_folds_one_container_and_logs_another():
    source = """
        from collections import defaultdict
        class Total:
            def __init__(self, n=0):
                self.n = n
                self.top = 0
        def job(txns):
            nested, totals, seen = defaultdict(dict), {}, {5}
            def score(p):
                seen.add(p // 3)
                totals.setdefault(p, Total()).n += p
                return p % 5
            for t in txns:
                best = max([t.account, 1], key=score)
                try:
                    if t.seq % 7 in nested:
                        nested[t.seq % 7].pop(t.seq % 7, 0)
                except ZeroDivisionError:
                    seen.discard(t.seq)
            return len(totals), totals[5].n
    """
    rows = [{"account": i // 4, "seq": i % 4} for i in range(300)]
    table = tables.Table({"account": "int", "seq": "int"}, ["account", "seq"], rows)
    assert check(source, table, cuts=[40], thresholds=[0]).passes


@pytest.mark.parametrize("use", ["n += len(box[0])", "if n == 50: box[0].clear()"])
@pytest.mark.parametrize(
    "made",
    [
        "{t.big: t.x for t in txns}",
        "{t.big for t in txns}",
        "[t.big for t in txns]",
        "sorted(t.big for t in txns)",
    ],
)
def test_a_loop_that_also_reaches_its_collection_through_another(made, use):
    source = f"""
        def job(txns):
            xs, n = {made}, 0
            box = [xs]
            for x in xs:
                n += 1
                {use}
            return n
    """
    check(source, tables.awkward(120))


def test_lookups_in_a_dict_that_is_also_inside_another_variable():
    source = """
        def job(txns):
            d = {t.big: t.small for t in txns}
            box = [d]
            return [box[0][t.big] for t in txns if t.big in d]
    """
    check(source, tables.awkward(120))


def test_lookups_in_a_loop_over_a_call_with_no_arguments():
    source = """
        def wanted():
            return list(range(100))
        def job(txns):
            d, n = {t.seq: t.x for t in txns}, 0
            for k in wanted():
                n += d.get(k, 0)
            return n
    """
    check(source, tables.awkward(120))
