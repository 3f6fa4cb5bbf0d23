"""Files that a disk can no longer read. One that is cut short under its mapping acts the same."""

import os

from ledgers import FIXED_RANGES, SHARED_ROUNDS, Ledger, probe
from local_cluster import wait_until


SETTINGS = {**FIXED_RANGES, **SHARED_ROUNDS, "flush_interval": "1s"}


def load_ledger(cluster):
    """A load goes straight to files."""
    ledger = Ledger(cluster.connect(), accounts=1_000, ranges=1)
    ledger.load(range(1_000), 100)
    wait_until(lambda: all(segment_files(cluster, node) for node in range(3)), what="the files")
    ledger.run()
    return ledger


def segment_files(cluster, node):
    files = (cluster.folder / f"node{node + 1}" / "segments").iterdir()
    return {file for file in files if file.stat().st_size > 100_000}


def spoil(cluster, node):
    for file in segment_files(cluster, node):
        os.truncate(file, 0)


def wait_until_found(cluster, meanwhile=lambda: True):
    wait_until(
        lambda: meanwhile() and probe(cluster, "ingest.corrupt_load_part"), what="the damage"
    )


def test_a_job_goes_to_another_replica_and_the_bad_one_is_rebuilt(start_cluster):
    cluster = start_cluster(3, **SETTINGS)
    ledger = load_ledger(cluster)
    spoil(cluster, 1)
    wait_until_found(cluster, meanwhile=ledger.run)
    wait_until(lambda: ledger.run()["nodes"] == 3, what="a job on all three")


def test_the_scrub_survives_and_has_it_rebuilt(start_cluster):
    cluster = start_cluster(3, scrub_interval="1s", **SETTINGS)
    ledger = load_ledger(cluster)
    spoil(cluster, 1)
    wait_until_found(cluster)
    wait_until(lambda: ledger.run()["nodes"] == 3, what="a job on all three")
