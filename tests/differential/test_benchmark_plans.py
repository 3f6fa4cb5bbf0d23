"""No benchmark job's plan moves unless benchmark_plans.txt does too."""

import benchmark_jobs
import benchmark_plans
import harness
import pytest

RECORDED = benchmark_plans.recorded()


def test_every_job_is_recorded():
    assert list(RECORDED) == benchmark_jobs.names_of()


@pytest.mark.skipif("sanitize" in harness.BUILD.name, reason="plans are the same in both builds")
@pytest.mark.parametrize("job", RECORDED)
def test_the_plan_is_as_recorded(job):
    assert benchmark_plans.describe(job) == RECORDED[job], benchmark_plans.__doc__
