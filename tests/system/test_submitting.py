"""When `submit` returns, the cluster has the job and has fixed its snapshot."""

import subprocess
import sys

from local_cluster import wait_until

PROGRAM = """
import os, sys, chunkwise
job = chunkwise.Source("def nightly(records): return len(records)", "nightly")
chunkwise.connect(sys.argv[1]).table(sys.argv[2]).submit(job)
os._exit(0)
"""


def count(records):
    return len(records)


def test_each_job_has_the_snapshot_of_its_submission(numbers):
    jobs = []
    for n in range(3, 43):
        jobs.append(numbers.submit(count))
        numbers.write([{"n": n}])
    assert [job.result() for job in jobs] == list(range(2, 42))


def test_a_job_runs_though_its_client_ends_at_once(db, shared_cluster, numbers):
    for _ in range(3):
        subprocess.run(
            [sys.executable, "-c", PROGRAM, shared_cluster.folder, numbers.name], check=True
        )
    wait_until(lambda: [job.state for job in db.jobs(table=numbers.name)] == ["done"] * 3, 20)
