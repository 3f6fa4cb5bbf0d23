"""A pass that loses its rows, at any stage, is run again and changes nothing twice."""

import functools

import harness
import pytest
import random_collections
import random_regroupings
import random_walks


@pytest.mark.parametrize("jobs", [random_regroupings, random_collections, random_walks])
def test_random_jobs_outlive_losses(jobs, monkeypatch):
    def losses():
        return harness.split("def job(txns): pass").probes.get("lost a pass's runs", 0)

    monkeypatch.setattr(harness, "split", functools.partial(harness.split, losses=4))
    before = losses()
    for seed in range(30):
        jobs.check_seed(seed) if jobs is random_regroupings else jobs.check(jobs.write(seed), seed)
    assert losses() > before + 10
