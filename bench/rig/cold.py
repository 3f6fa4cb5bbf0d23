"""Jobs on a cluster that has just started, with none of its table in memory."""

import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import psutil

from chunkwise.command import run_program

from .processes import cluster_processes
from .report import print_table
from .scorecard import spread
from .traffic import Run

JOBS = ["amount_histogram", "riskiest", "reach"]


def _restart_cold(folder: Path) -> None:
    """The kernel keeps whatever is mapped, so the nodes must stop before it can forget a file."""
    run_program("down", "--dir", folder)
    for segment in folder.glob("node*/segments/*"):
        with segment.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    run_program("up", "--dir", folder)


def _bytes_read(folder: Path) -> int:
    """From the disk, by the processes that are running."""
    total = 0
    for process in cluster_processes(folder):
        with suppress(psutil.Error):
            total += process.io_counters().read_bytes
    return total


def measure(folder: Path, records: int, rounds: int, run_job: Callable[[str], Run]) -> None:
    rows = []
    for job in JOBS:
        first, second, sizes = [], [], []
        for _ in range(rounds):
            _restart_cold(folder)
            before = _bytes_read(folder)
            first.append(run_job(job).seconds)
            sizes.append((_bytes_read(folder) - before) / records)
            second.append(run_job(job).seconds)
        rows.append([job, spread(first, 1000), spread(sizes), spread(second, 1000)])
    print_table(["cold", "first ms", "bytes read a record", "second ms"], rows)
