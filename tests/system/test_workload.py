"""The benchmark's jobs give CPython's answers while writes stream in."""

import random
from types import SimpleNamespace

import pytest
from local_cluster import LocalCluster, wait_until
from rig.dataset import Dataset
from rig.ingest import Ingest
from rig.reference import Snapshot, identical, wrong_answers
from rig.traffic import JOBS, draw_params, run_job
from workload import data

NODES = 5
DATASET = Dataset(records=200_000, seed=7)
# Scaled down with the table, which is otherwise too small to be worth five nodes.
SETTINGS = {"range_bytes": "8M", "least_piece_time": "10us"}
FULL_SCANS = [
    "amount_histogram",
    "spend_by_category",
    "most_declined_merchants",
    "riskiest",
    "velocity",
    "unusual_amounts",
    "outliers",
    "longest_decline_run",
]


@pytest.fixture(scope="module")
def workload(tmp_path_factory):
    """One run of each job on a live table, and that table's records afterwards."""
    cluster = LocalCluster(tmp_path_factory.mktemp("workload"), NODES, SETTINGS)
    try:
        cluster.up()
        table, _ = DATASET.load(cluster.connect())
        rng = random.Random(1)
        with Ingest(table, DATASET, records_per_second=2000) as ingest:
            wait_until(lambda: ingest.log.records > 1000)
            runs = {
                job: run_job(table, job, draw_params(job, rng, DATASET.accounts)) for job in JOBS
            }
        records = [tuple(record.values()) for record in table.scan()]
    finally:
        cluster.destroy()
    return SimpleNamespace(runs=runs, log=ingest.log, records=records)


# One test, as the fixture is costly and tests may be spread over several processes.
def test_every_job_is_exact_and_split(workload):
    runs = workload.runs
    assert {job: run.error for job, run in runs.items() if run.error} == {}
    assert wrong_answers(DATASET, workload.log, list(runs.values()), processes=2) == []
    expected = Snapshot(DATASET, workload.log, workload.log.last_snapshot, list(data.COLUMNS))
    assert identical(workload.records, list(map(tuple, expected)))

    split = {
        job: {(each["mode"], each["engine"]) for each in runs[job].passes}
        for job in [*FULL_SCANS, "reach"]
    }
    assert split == {job: {("parallel", "native")} for job in split}
    nodes = {job: runs[job].passes[0]["nodes"] for job in FULL_SCANS}
    assert nodes == dict.fromkeys(FULL_SCANS, NODES)
