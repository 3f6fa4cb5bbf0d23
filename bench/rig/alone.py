"""Each job by itself: its wait, and the processor time that it costs against plain CPython's."""

import dataclasses
import itertools
import random
import statistics
import time
from collections.abc import Sequence
from pathlib import Path

from workload import data

from .dataset import Dataset
from .ingest import WriteLog
from .processes import cluster_cpu_seconds
from .reference import Snapshot
from .traffic import JOBS, Run, draw_params, run_job
from .users import Turns

# CPython is timed on a list in memory, which at full size would take many gigabytes.
MAX_CPYTHON_RECORDS = 1_000_000
# The kernel counts processor time in hundredths of a second, so a quick job is repeated.
LEAST_SECONDS = 1.0


@dataclasses.dataclass
class Timing:
    first: Run  # It pays for compiling.
    runs: list[Run]
    cluster_ns: float  # Processor time of all the cluster's processes, for each record.
    background_ns: float  # The part of that which it would have spent with no job running.
    cpython_ns: float


def time_cpython(seed: int, records: int, jobs: Sequence[str]) -> dict[str, float]:
    """Nanoseconds a record, on objects with slots, which is the fastest plain form."""
    dataset = Dataset(min(records, MAX_CPYTHON_RECORDS), seed)
    columns = [name for name in data.COLUMNS if name != "raw"]
    record = dataclasses.make_dataclass("Txn", columns, slots=True)
    rows = list(itertools.starmap(record, Snapshot(dataset, WriteLog(0, []), 0, columns)))
    rng = random.Random(seed)

    def once(job: str) -> float:
        params = draw_params(job, rng, dataset)
        started = time.process_time()
        JOBS[job](rows, **params)
        return (time.process_time() - started) * 1e9 / len(rows)

    return {job: statistics.median(once(job) for _ in range(3)) for job in jobs}


def time_alone(
    turns: Turns,
    folder: Path,
    dataset: Dataset,
    job: str,
    repeats: int,
    cpython_ns: float,
) -> Timing:
    rng = random.Random(f"{dataset.seed} {job}")

    def once() -> Run:
        return run_job(next(turns), job, draw_params(job, rng, dataset))

    first = once()
    runs: list[Run] = []
    cpu_before, started = cluster_cpu_seconds(folder), time.monotonic()
    while len(runs) < repeats or time.monotonic() - started < LEAST_SECONDS:
        runs.append(once())
    cpu, seconds = cluster_cpu_seconds(folder) - cpu_before, time.monotonic() - started
    time.sleep(LEAST_SECONDS)
    background = (cluster_cpu_seconds(folder) - cpu_before - cpu) / LEAST_SECONDS * seconds
    scale = 1e9 / len(runs) / dataset.records
    return Timing(first, runs, cpu * scale, background * scale, cpython_ns)
