"""The benchmark's jobs, under random cuts."""

import random

import pytest
import tables
from harness import check

SOURCE = (tables.ROOT / "bench" / "workload" / "jobs.py").read_text()
MIX = tables.workload_module("jobs").MIX


@pytest.mark.parametrize("job, draw", [pytest.param(j, d, id=j.__name__) for j, _, d in MIX])
def test_job_is_exact_parallel_and_native(job, draw):
    table = tables.transactions(4000)
    accounts = tables.workload_module("data").account_count(4000)
    run = check(SOURCE, table, job.__name__, draw(random.Random(job.__name__), accounts))
    assert (run.modes, run.engines) == ({"parallel"}, {"native"}), run.reasons
