"""Killing nodes under load loses no acknowledged write and changes no answer."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import wait_until
from rig.dataset import Dataset
from rig.ingest import Ingest
from rig.reference import Snapshot, identical, wrong_answers
from rig.traffic import draw_params, run_job
from workload import data

NODES = 5
DATASET = Dataset(records=30_000, seed=3)
# Answers that depend on the order of records, as well as counts.
JOBS = ["amount_histogram", "spend_by_category", "unusual_amounts", "reach"]
CLIENTS = 2
PAUSE_BETWEEN_JOBS = 0.1


class Load:
    """Writes and jobs that go on through the faults, and are all checked afterwards."""

    def __init__(self, table):
        self.table = table
        self.ingest = Ingest(table, DATASET, records_per_second=1000)
        self.runs = []
        self._stopping = threading.Event()

    def run_through(self, faults):
        with self.ingest, ThreadPoolExecutor(CLIENTS) as pool:
            clients = [pool.submit(self._run_jobs, client) for client in range(CLIENTS)]
            try:
                self.wait_for_progress()
                faults()
                self.wait_for_progress()
            finally:
                self._stopping.set()
        for client in clients:
            client.result()

    def wait_for_progress(self):
        """Until every writer and some jobs have begun and finished since this call."""
        batches = [len(snapshots) + 2 for snapshots in self.ingest.log.snapshots]
        wanted_runs = len(self.runs) + 2 * CLIENTS
        wait_until(
            lambda: all(len(s) >= n for s, n in zip(self.ingest.log.snapshots, batches))
            and len(self.runs) >= wanted_runs,
            seconds=120,
            what="progress of writes and jobs",
        )

    def check(self):
        log = self.ingest.log
        assert [run.error for run in self.runs if run.error] == []
        assert wrong_answers(DATASET, log, self.runs, processes=2) == []
        expected = Snapshot(DATASET, log, log.last_snapshot, list(data.COLUMNS))
        stored = [tuple(record.values()) for record in self.table.scan()]
        assert identical(stored, list(map(tuple, expected)))

    def _run_jobs(self, client):
        rng = random.Random(client)
        snapshot = 0
        while not self._stopping.wait(PAUSE_BETWEEN_JOBS):
            job = rng.choice(JOBS)
            least = max(snapshot, self.ingest.log.last_snapshot)
            run = run_job(self.table, job, draw_params(job, rng, DATASET))
            self.runs.append(run)
            if not run.error:
                snapshot = run.snapshot
                assert snapshot >= least, "a job missed an earlier write or snapshot"


@pytest.fixture
def loaded(start_cluster):
    cluster = start_cluster(NODES, range_bytes="2M", flush_interval="1s")
    table, _ = DATASET.load(cluster.connect())
    return cluster, Load(table)


def test_killing_each_node_in_turn(loaded):
    cluster, load = loaded

    def faults():
        for node in range(NODES):
            cluster.kill(node)
            load.wait_for_progress()
            cluster.up()

    load.run_through(faults)
    load.check()


def test_killing_all_nodes_at_once(loaded):
    cluster, load = loaded

    def faults():
        for _ in range(2):
            cluster.kill_all()
            cluster.up()
            load.wait_for_progress()

    load.run_through(faults)
    load.check()
