"""The waits on a small table: for source that the cluster has never seen, and once it has."""

import random
import statistics

import chunkwise

from .dataset import Dataset
from .ingest import WriteLog
from .reference import wrong_answers
from .report import print_table
from .scorecard import verdict
from .traffic import JOBS, Run, draw_params, run_job

RECORDS = 10_000
REPEATS = 21
FIRST_SECONDS = 0.050
LATER_SECONDS = 0.005


def _count(txns: list[object]) -> int:
    return sum(1 for _ in txns)


def measure(db: chunkwise.Database, seed: int) -> bool:
    """Whether the answers were right. The cluster must not have run the jobs yet."""
    dataset = Dataset(RECORDS, seed)
    table, _ = dataset.load(db, "small")
    for _ in range(REPEATS):
        table.run(_count)  # Another job starts the workers.
    rng = random.Random(seed)
    rows = []
    checked: list[Run] = []
    for job in JOBS:
        first, *later = (
            run_job(table, job, draw_params(job, rng, dataset)) for _ in range(1 + REPEATS)
        )
        checked.append(first)
        median = statistics.median(run.seconds for run in later)
        rows.append(
            [
                job,
                f"{first.seconds * 1000:.1f} {verdict(first.seconds <= FIRST_SECONDS)}",
                f"{median * 1000:.1f} {verdict(median <= LATER_SECONDS)}",
            ]
        )
    db.drop_table("small")
    print_table([f"{RECORDS:,} records", "first ms (50)", "later ms (5)"], rows)
    faults = wrong_answers(dataset, WriteLog(0, []), checked, 1)
    for fault in faults:
        print(f"WRONG: {fault}")
    return not faults
