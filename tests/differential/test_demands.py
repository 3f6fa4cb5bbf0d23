"""Sorted lists of which a job wants an end or a few ranks; see docs/internals/sorted-lists.md."""

import pytest
import tables
from harness import check, split
from test_language import load

TABLE = tables.transactions(6000)
WASTE = [
    "driver.recipe_sorted",
    "frontend.held_sort",
    "frontend.held_ranks",
    "frontend.stand_in_filled",
]
WASTE += ["frontend.model_unfaithful", "frontend.holding_given_up"]


def run_large(source):
    """Returns a run in which the job's collections are large, and the probes that it passed."""
    check(source, TABLE, cuts=[700])
    before = split("def job(txns): pass", TABLE).probes
    run = split(source, TABLE, piece_records=1500, threshold=100, seed=3)
    return run, {probe for probe, count in run.probes.items() if count != before.get(probe, 0)}


@pytest.mark.parametrize("source", load("ends.txt"))
def test_an_end_needs_no_sort(source):
    run, probes = run_large(source)
    assert not probes.intersection(WASTE), run.collections
    assert run.modes == {"parallel"}, run.reasons
    assert sum(each["result_bytes"] for each in run.passes) < 150_000


@pytest.mark.parametrize("source", load("ranks.txt"))
def test_ranks_need_no_rows(source):
    run, probes = run_large(source)
    assert not probes.intersection([*WASTE, "driver.held", "driver.group_lists_built"])
    assert run.modes == {"parallel"}, run.reasons
    assert sum(each["rounds"] for each in run.passes) <= 6, run.passes
