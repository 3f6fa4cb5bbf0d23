"""Batches of jobs that were written without sight of the implementation.

A batch is a folder. Its `data.py` has TABLES, which gives each table's columns, key and a function
of (size, seed) for its rows; its `labels.py` lists the jobs; and each job is a file with a function
`job`. The jobs and their labels are model-written.
"""

import dataclasses
import functools
import pathlib
import runpy

FOLDER = pathlib.Path(__file__).resolve().parent


@dataclasses.dataclass(frozen=True)
class Job:
    batch: str
    name: str
    table: str
    parameters: dict
    splittable: bool  # An engineer could split it by hand.
    large_state: bool  # Doing so needs a regrouping, or state that grows with the table.
    why: str

    def __str__(self):
        return f"{self.batch}/{self.name}"

    @property
    def path(self):
        return FOLDER / self.batch / f"{self.name}.py"

    @property
    def source(self):
        return self.path.read_text()


def names():
    return sorted(path.parent.name for path in FOLDER.glob("*/labels.py"))


def jobs(batch):
    return [Job(batch, **label) for label in runpy.run_path(FOLDER / batch / "labels.py")["JOBS"]]


@functools.cache
def table(batch, name, size):
    """Columns, key and rows."""
    columns, key, rows = runpy.run_path(FOLDER / batch / "data.py")["TABLES"][name]
    return columns, key, rows(size, 1)
