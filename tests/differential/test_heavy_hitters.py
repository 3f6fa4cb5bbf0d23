"""Sums at regrouped keys, a few of which have most of the addends."""

import harness
import pytest
import random_heavy_hitters
from seeds import outcomes_of

JOB = """
def job(txns):
    d = {}
    for t in txns:
        key = t.seq if t.seq %% 2 else 4
        d[key] = d.get(key, %s) + %s
    return d
"""


@pytest.mark.parametrize(
    "start, addend, outcome",
    [
        ("0", "t.x", "set apart"),
        ("0", "t.price", "set apart"),
        ("0.1", "t.x", "given up"),
        ("-0.0", "(1.0 if t.seq < 150 else -1.0)", "given up"),
        ("0", "t.price / 7", "given up"),
        ("0", "t.small", "none"),
    ],
)
def test_a_heavy_hitters_total_stands_for_its_addends_only_where_that_is_exact(
    start, addend, outcome
):
    assert random_heavy_hitters.check(JOB % (start, addend), 1) == outcome


def test_a_total_of_zero_never_stands_for_its_addends():
    """Whether its key is seen to be heavy at all depends on the cuts."""
    source = JOB % ("-0.0", "-abs(t.x) * 0")
    outcomes = {random_heavy_hitters.check(source, seed) for seed in range(8)}
    assert outcomes - {"none"} == {"given up"}


@pytest.mark.parametrize("seed", range(6))
def test_a_second_sweep_does_not_look_its_heavy_hitters_up(seed):
    source = """
from collections import defaultdict
def job(txns):
    d = defaultdict(float)
    for t in txns:
        d[t.seq if t.seq % 2 else t.seq % 4] += t.x
    for t in txns:
        d[t.seq if t.seq % 2 else t.seq % 4] -= t.x * 0.029
    return d
"""

    def fetches():
        return harness.split("def job(txns): pass").probes.get("frontend.stand_in_fetch")

    before = fetches()
    random_heavy_hitters.check(source, seed)
    assert fetches() == before


def test_random_jobs_give_cpythons_answer():
    assert outcomes_of(random_heavy_hitters, 80).count("set apart") >= 15
