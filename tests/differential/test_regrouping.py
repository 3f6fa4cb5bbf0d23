"""That logs really stay in the cluster. The cases check the answers, which a fallback gets too."""

import harness
import pytest
import random_regroupings
import tables
import test_cases

CASES = {
    case.title: case
    for name in ("regrouped.txt", "held.txt")
    for case in test_cases.read_cases(test_cases.CASES / name)
}


@pytest.mark.parametrize(
    "title, mode, probe",
    [
        ("the time since each merchant's last payment", "parallel", "a log was replayed"),
        ("sets whose order is seen", "parallel", "a log was replayed"),
        ("a break that depends on regrouped state", "parallel", "a regrouped loop stopped"),
        ("an exception that depends on regrouped state", "parallel", "a regrouped loop stopped"),
        ("an exit two stages on", "parallel", "a regrouped loop stopped"),
        ("transfers between two keys", "partly", "a log was replayed"),
        ("a join at keys of other types", "parallel", "a held collection was joined"),
        ("lookups from an inner loop", "parallel", "entries were fetched for each row"),
        ("a few long lists", "parallel", "a value in a dict was held"),
        ("pairs that hold the leading key", "parallel", "a collection was held"),
        ("large constants at the leading key", "parallel", "a constant was uploaded"),
    ],
)
def test_runs_natively_in_the_cluster(title, mode, probe):
    def count(run, name):
        return sum(times for each, times in run.probes.items() if each.startswith(name))

    before = harness.split("def job(txns): pass")
    source = test_cases.PRELUDE + CASES[title].job
    run = harness.split(source, tables.transactions(600), threshold=0)
    assert (run.modes, run.engines) == ({mode}, {"native"}), run.reasons
    assert count(run, probe) > count(before, probe)
    given_up = "a pass could not be regrouped"
    assert count(run, given_up) == count(before, given_up)


LARGE_STATE = """
from collections import Counter
def last_before(txns):
    last, found = {}, []
    for t in txns:
        if t.merchant in last and last[t.merchant][1] < t.amount_cents - 5000:
            found.append((t.merchant, t.amount_cents))
        last[t.merchant] = (t.merchant, t.amount_cents)
    return found
def counts(txns):
    return list(Counter(t.amount_cents % 900 for t in txns).items())
def profiles(txns):
    seen = {}
    for t in txns:
        own = seen.setdefault(t.amount_cents % 900, {"count": 0, "most": 0, "times": set()})
        own["count"] += 1
        own["most"] = max(own["most"], t.amount_cents)
        own["times"].add(t.ts)
    return [(key, own["count"], own["most"], len(own["times"])) for key, own in seen.items()]
def distinct_times(txns):
    return len({t.ts for t in txns})
"""


@pytest.mark.parametrize(
    "job, threshold, probe",
    [
        ("last_before", 40, "optimisation.joined_calls"),
        ("last_before", 40, "optimisation.fields_once_a_row"),
        ("last_before", 40, "rows were made of a portion of calls"),
        ("counts", 800, "groups came again in the next portion"),
        ("profiles", 800, "an output's groups outlasted another's portion"),
        ("distinct_times", 1200, "a log was foretold to be too large"),
    ],
)
def test_rows_are_few_and_made_early(job, threshold, probe):
    source, table = LARGE_STATE + f"job = {job}\n", tables.transactions(6000)
    before = harness.split("def job(txns): pass").probes.get(probe, 0)
    run = harness.split(source, table, threshold=threshold, piece_records=3000)
    with harness.job_module() as module:
        assert harness.answer_of(run) == harness.reference(module, source, table, "job", {})
    assert run.engines == {"native"}
    assert run.probes.get(probe, 0) > before


@pytest.mark.parametrize(
    "update",
    ["d[t.small] += t.small", "d[t.price] = t.price", "d[t.x, t.small] = (t.small, t.x)"],
)
def test_a_folded_call_keeps_a_field_apart_from_its_key(update):
    source = test_cases.PRELUDE + (
        f"def job(txns):\n d = Counter()\n for t in txns: {update}\n return repr(list(d.items()))"
    )
    table = tables.awkward(120, 2)
    run = harness.split(source, table, threshold=0, piece_records=40)
    with harness.job_module() as module:
        assert harness.answer_of(run) == harness.reference(module, source, table, "job", {})


def test_random_regroupings_give_cpythons_answer():
    replayed = [random_regroupings.check_seed(seed) for seed in range(60)]
    assert replayed[-1] - replayed[0] >= 200


def test_a_last_value_from_pieces_of_which_only_some_wrote_rows():
    source = """
        def job(txns):
            rows = sorted((t.x, t.seq) for t in txns)
            return {seq if 10 < x < 50 and seq % 2 else -1: seq for x, seq in rows}
    """
    for seed in range(5):
        harness.check(source, tables.awkward(120, 2), seed=seed, cuts=(6, 12), thresholds=(64,))
