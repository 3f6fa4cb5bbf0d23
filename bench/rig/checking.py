"""A benchmark's last words: its failures, and how many of whose answers were checked."""

import os
import random
from collections.abc import Sequence
from pathlib import Path

from . import report
from .dataset import Dataset
from .ingest import WriteLog
from .reference import wrong_answers
from .traffic import Run
from .users import describe_users


def choose_checked(runs: Sequence[Run], for_each_job: int, seed: int) -> list[Run]:
    """The slowest come first, so that they do not hold up the end."""
    chosen = []
    for job in sorted({run.job for run in runs}):
        answered = [run for run in runs if run.job == job and run.error is None]
        chosen += random.Random(seed).sample(answered, min(for_each_job, len(answered)))
    return sorted(chosen, key=lambda run: -run.seconds)


def check(
    dataset: Dataset,
    log: WriteLog,
    runs: Sequence[Run],
    checked: Sequence[Run],
    users: int,
    kept: Path | None = None,
) -> bool:
    """Whether none of `runs` failed, and those that are `checked` gave CPython's answers."""
    report.print_failures(runs)
    faults = wrong_answers(dataset, log, checked, len(os.sched_getaffinity(0)), kept)
    for fault in faults:
        print(f"WRONG: {fault}")
    print(
        f"{len(runs):,} jobs from {describe_users(users)}; {len(checked)} answers were checked, "
        f"and {len(checked) - len(faults)} are CPython's",
        flush=True,
    )
    return not (faults or any(run.error for run in runs))
