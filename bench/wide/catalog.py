"""The wide set's jobs by name. A name is a batch's folder, a dot and the function's name.

A batch whose `__init__.py` sets `HELD_BACK = True` is opened only when it is named for scoring.
"""

import argparse
import functools
import importlib
from collections.abc import Iterable, Sequence
from pathlib import Path

from .job import MIXES, Job

FOLDER = Path(__file__).parent
ALL_BATCHES = sorted(path.parent.name for path in FOLDER.glob("*/__init__.py"))
HELD_BACK = [
    b for b in ALL_BATCHES if getattr(importlib.import_module(f"wide.{b}"), "HELD_BACK", 0)
]
BATCHES = [batch for batch in ALL_BATCHES if batch not in HELD_BACK]  # Those to tune on.


@functools.cache
def jobs_of(batch: str) -> dict[str, Job]:
    modules = sorted(path.stem for path in (FOLDER / batch).glob("*_twins.py"))
    jobs = [job for name in modules for job in importlib.import_module(f"wide.{batch}.{name}").JOBS]
    by_name = {f"{batch}.{job.name}": job for job in jobs}
    assert len(by_name) == len(jobs), f"two jobs of {batch} have one name"
    return by_name


def job_named(name: str) -> Job:
    return jobs_of(name.partition(".")[0])[name]


def add_options(parser: argparse.ArgumentParser) -> None:
    """For the arguments of `select`."""
    which = parser.add_mutually_exclusive_group()
    which.add_argument("--batch", nargs="+", choices=BATCHES, default=BATCHES, help="(all these)")
    which.add_argument("--score", choices=HELD_BACK, help="a held-back batch, in their place")
    parser.add_argument("--jobs", nargs="+", default=[], metavar="JOB", help="only these")


def select(
    batches: Sequence[str], functions: Iterable[str] = (), score: str | None = None
) -> list[str]:
    """With no `functions`, all the jobs of `batches`, or of the batch to `score` in their place."""
    if held := set(batches) & set(HELD_BACK):
        raise SystemExit(f"{min(held)} is held back, and runs only when it is named for scoring")
    names = [name for batch in ([score] if score else batches) for name in jobs_of(batch)]
    wanted = set(functions)
    if unknown := wanted - {job_named(name).name for name in names}:
        raise SystemExit(f"there is no job named {', '.join(sorted(unknown))}")
    return [name for name in names if not wanted or job_named(name).name in wanted]


def shares(names: Iterable[str], mix: str) -> dict[str, float]:
    weights = {name: job_named(name).weights[MIXES.index(mix)] for name in names}
    return {name: weight for name, weight in weights.items() if weight > 0}
