"""The benchmark's jobs give CPython's answers while writes stream in."""

import random
from types import SimpleNamespace

import pytest
from ledgers import SHARED_ROUNDS, submit_stalled
from local_cluster import LocalCluster, wait_until
from rig.dataset import Dataset
from rig.ingest import Ingest
from rig.reference import Snapshot, identical, wrong_answers
from rig.traffic import JOBS, draw_params, run_job
from workload import data

NODES = 5
DATASET = Dataset(records=200_000, seed=7)
# Scaled down with the table, which is otherwise too small to be worth five nodes.
SETTINGS = {"range_bytes": "8M", **SHARED_ROUNDS}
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
            runs = {job: run_job(table, job, draw_params(job, rng, DATASET)) for job in JOBS}
        records = [tuple(record.values()) for record in table.scan()]
        yield SimpleNamespace(
            cluster=cluster, table=table, runs=runs, log=ingest.log, records=records
        )
    finally:
        cluster.destroy()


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

    # A receipt leaves out a node that was overtaken, so a frozen worker shows who got a share.
    cluster, table = workload.cluster, workload.table
    for job in FULL_SCANS:
        function, params = JOBS[job], runs[job].params
        wait_until(lambda: run_job(table, job, params).passes[0]["nodes"] == NODES, what=job)
        stalled = submit_stalled(cluster, table, function, params)
        cluster.release(*range(NODES))
        stalled.result()
