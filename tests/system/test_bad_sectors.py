"""Files that a disk can no longer read. One that is cut short under its mapping acts the same."""

import contextlib
import os

from ledgers import FIXED_RANGES, SHARED_ROUNDS, Ledger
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
    return list((cluster.folder / f"node{node + 1}").glob("segments/" + "?" * 16))


def spoil_until_found(cluster, meanwhile=lambda: None):
    """Again and again, since a compaction may put a new file in the place of a spoiled one."""

    def is_found():
        for file in segment_files(cluster, 1):
            with contextlib.suppress(FileNotFoundError):
                os.truncate(file, 0)
        meanwhile()
        return "the copy of range 1 is lost" in (cluster.folder / "node2.log").read_text()

    wait_until(is_found, what="the damage")


def test_a_job_goes_to_another_replica_and_the_bad_one_is_rebuilt(start_cluster):
    cluster = start_cluster(3, **SETTINGS)
    ledger = load_ledger(cluster)
    spoil_until_found(cluster, meanwhile=ledger.run)
    wait_until(lambda: ledger.run()["nodes"] == 3, what="a job on all three")


def test_the_scrub_survives_and_has_it_rebuilt(start_cluster):
    cluster = start_cluster(3, scrub_interval="1s", **SETTINGS)
    ledger = load_ledger(cluster)
    spoil_until_found(cluster)
    wait_until(lambda: ledger.run()["nodes"] == 3, what="a job on all three")
