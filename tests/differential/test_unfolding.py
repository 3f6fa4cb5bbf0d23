"""Several folds at one regrouped key, which make one row for each record in place of their own."""

import pytest
import random_profiles
from random_demands import indent
from seeds import outcomes_of

JOB = """
from collections import Counter
def job(txns):
    usd, count = Counter(), Counter()
    for t in txns:
        key = t.seq %% 150
%s
    return [(key, total / count[key]) for key, total in usd.items() if count[key]]
"""


@pytest.mark.parametrize(
    "body, outcome",
    [
        ("usd[key] += t.x\ncount[key] += 1", "unfolded"),
        ("count[key] += 1\nusd[key] += t.price", "unfolded"),
        ("usd[key] += t.small\ncount[key] += 1", "folded"),
        ("count[key] += 1\nif t.flag:\n    usd[key] += t.x", "folded"),
        ("count[key] += 1\nif t.flag:\n    continue\nusd[key] += t.x", "folded"),
        ("usd[key] += t.x\ncount[t.seq // 2] += 1", "folded"),
    ],
)
def test_folds_are_dropped_only_where_that_makes_fewer_rows(body, outcome):
    assert random_profiles.check(JOB % indent(indent(body)), 1) == outcome


def test_random_jobs_give_cpythons_answer():
    assert outcomes_of(random_profiles, 120).count("unfolded") >= 20
