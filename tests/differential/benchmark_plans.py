"""Rewrites benchmark_plans.txt: each benchmark job's passes, steps and rows, on a small table.

    PYTHONHASHSEED=0 /usr/bin/python3 tests/differential/benchmark_plans.py

Run it when a change is meant to move a plan, and read the difference.
"""

import itertools
import multiprocessing
from pathlib import Path

import benchmark_jobs
import harness

RECORD = Path(__file__).with_suffix(".txt")
PIECES = 8


def describe(job):
    harness.RUNNER.stop()  # A runner learns from the jobs that it has run.
    run = benchmark_jobs.run(job, piece_records=benchmark_jobs.RECORDS // PIECES)
    assert not run.failure and not run.exception, (job, run.failure or run.exception)
    steps = sum(run.probes.get(step, 0) for step in harness.STEPS)
    kinds = [f"{each['mode']} {each['engine']}".strip() for each in run.passes]
    passes = ", ".join(f"{len(list(alike))} {kind}" for kind, alike in itertools.groupby(kinds))
    read = sum(each["records"] for each in run.passes)
    return f"{job}: steps {steps}, read {read}, moved {run.scratch_rows}; {passes or 'no pass'}"


def recorded():
    return {line.partition(":")[0]: line for line in RECORD.read_text().splitlines()}


if __name__ == "__main__":
    with multiprocessing.Pool(6) as pool:
        lines = pool.map(describe, benchmark_jobs.names_of())
    RECORD.write_text("".join(f"{line}\n" for line in lines))
