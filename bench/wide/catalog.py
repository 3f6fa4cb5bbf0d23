"""The wide set's jobs by name. A name is a batch's folder, a dot and the function's name."""

import functools
import importlib
from collections.abc import Iterable
from pathlib import Path

from .job import MIXES, Job

FOLDER = Path(__file__).parent
BATCHES = sorted(path.parent.name for path in FOLDER.glob("*/__init__.py"))


@functools.cache
def jobs_of(batch: str) -> dict[str, Job]:
    modules = sorted(path.stem for path in (FOLDER / batch).glob("*_twins.py"))
    jobs = [job for name in modules for job in importlib.import_module(f"wide.{batch}.{name}").JOBS]
    by_name = {f"{batch}.{job.name}": job for job in jobs}
    assert len(by_name) == len(jobs), f"two jobs of {batch} have one name"
    return by_name


def job_named(name: str) -> Job:
    return jobs_of(name.partition(".")[0])[name]


def select(batches: Iterable[str], functions: Iterable[str] = ()) -> list[str]:
    """With no `functions`, all the batches' jobs."""
    names = [name for batch in batches for name in jobs_of(batch)]
    wanted = set(functions)
    if unknown := wanted - {job_named(name).name for name in names}:
        raise SystemExit(f"there is no job named {', '.join(sorted(unknown))}")
    return [name for name in names if not wanted or job_named(name).name in wanted]


def shares(names: Iterable[str], mix: str) -> dict[str, float]:
    weights = {name: job_named(name).weights[MIXES.index(mix)] for name in names}
    return {name: weight for name, weight in weights.items() if weight > 0}
