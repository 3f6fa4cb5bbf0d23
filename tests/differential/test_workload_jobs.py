"""The benchmark's jobs, under random cuts."""

import random

import pytest
import tables
from harness import BUILD, check

SOURCE = (tables.ROOT / "bench" / "workload" / "jobs.py").read_text()
MIX = tables.workload_module("jobs").MIX


@pytest.mark.parametrize("job, draw", [pytest.param(j, d, id=j.__name__) for j, _, d in MIX])
def test_job_is_exact_parallel_and_native(job, draw):
    table = tables.transactions(4000)
    accounts = tables.workload_module("data").account_count(4000)
    parameters = draw(random.Random(job.__name__), accounts)
    # In pieces of one record its repairs take four minutes under the sanitizers.
    cuts = (7, 800) if job.__name__ == "unusual_amounts" and "sanitize" in BUILD.name else None
    run = check(SOURCE, table, job.__name__, parameters, cuts=cuts)
    assert (run.modes, run.engines) == ({"parallel"}, {"native"}), run.reasons
