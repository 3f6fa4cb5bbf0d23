"""Processor time for each record, of a cluster and of plain CPython, the worst jobs first.

It fails if an answer differs, or if a job takes over 1.5 times CPython's time.
"""

import argparse
import contextlib
import dataclasses
import functools
import gc
import inspect
import itertools
import random
import signal
import statistics
import sys
import tempfile
import textwrap
import time
from collections.abc import Callable, Iterator, Mapping
from copy import deepcopy
from importlib import import_module, invalidate_caches
from pathlib import Path
from typing import Any, NoReturn
from unittest import mock

import chunkwise
from rig.dataset import Dataset
from rig.processes import cluster_cpu_seconds
from rig.report import print_table
from wide import catalog
from workload import more_jobs, ordered_jobs, uncompiled_jobs

DIFFERENTIAL = Path(__file__).resolve().parents[1] / "tests" / "differential"
sys.path.append(str(DIFFERENTIAL))
harness, tables = import_module("harness"), import_module("tables")

MODULES = {m.__name__.rpartition(".")[2]: m for m in (more_jobs, ordered_jobs, uncompiled_jobs)}
GENERATORS = [
    path.stem
    for path in sorted(DIFFERENTIAL.glob("random_*.py"))
    if {"write", "check_seed"} & vars(import_module(path.stem)).keys()
]
MOST_RATIO = 1.5
FIXED_SECONDS = 0.03  # That any job may take, however soon CPython is done with it.
CPYTHON_SECONDS = 10  # After which a job is left out. Some generated ones are quadratic.


@dataclasses.dataclass
class Case:
    name: str
    function: Callable[..., Any]
    params: Mapping[str, Any]
    table: str


@dataclasses.dataclass
class Timing:
    name: str
    records: int
    ours: float
    theirs: float
    way: str
    is_right: bool

    @property
    def ratio(self) -> float:
        return self.ours / max(self.theirs, FIXED_SECONDS)


class Interrupted(BaseException):
    pass


@functools.lru_cache(1)
def rows_of(db: chunkwise.Database, name: str) -> list[Any]:
    table = db.table(name)
    rows: list[Any] = tables.Table(table.columns, table.key, table.scan()).records()
    gc.freeze()
    return rows


def stored(db: chunkwise.Database, name: str, load: Callable[[str], object]) -> str:
    if name not in (table.name for table in db.tables()):
        load(name)
    return name


def module_cases(db: chunkwise.Database, name: str, records: int) -> Iterator[Case]:
    table = stored(db, f"txns_{records}", functools.partial(Dataset(records, 1).load, db))
    for job, function in vars(MODULES[name]).items():
        if inspect.isfunction(function) and function.__code__.co_varnames[:1] == ("txns",):
            yield Case(job, function, {}, table)


def batch_cases(db: chunkwise.Database, batch: str, records: int) -> Iterator[Case]:
    dataset = Dataset(records, 1, kind="payments")
    table = stored(db, f"payments_{records}", functools.partial(dataset.load, db))
    for name, job in catalog.jobs_of(batch).items():
        yield Case(name, job.function, job.params(random.Random(name), dataset.facts), table)


def generated_job(generator: Any, seed: int) -> Mapping[str, Any]:
    """The arguments with which the generator would run it. Empty if it has another way."""
    job: dict[str, Any] = {}

    def catch(function: Callable[..., Any], *arguments: Any, **keywords: Any) -> mock.Mock:
        if arguments[0] == "def job(txns): pass":  # It only reads the probes.
            return mock.MagicMock()
        job.update(inspect.getcallargs(function, *arguments, **keywords))
        raise Interrupted

    check, split = (functools.partial(catch, each) for each in (harness.check, harness.split))
    with mock.patch.multiple(harness, check=check, split=split), contextlib.suppress(Interrupted):
        if hasattr(generator, "write"):
            generator.check(generator.write(seed), seed)
        else:
            generator.check_seed(seed)
    return job


def generated_cases(
    db: chunkwise.Database, name: str, records: int, seeds: int, folder: Path
) -> Iterator[Case]:
    """Those that are written for one of the tests' two main tables, on a larger one."""

    def load(make: Callable[[int], Any], table: str) -> None:
        made = make(records)
        db.create_table(table, made.columns, made.key).load(made.rows)

    for seed, make in itertools.product(range(seeds), (tables.awkward, tables.transactions)):
        job = generated_job(import_module(name), seed)
        if job and (job["table"] or tables.transactions()).columns == make().columns:
            (folder / f"{name}_{seed}.py").write_text(textwrap.dedent(job["source"]))
            invalidate_caches()
            yield Case(
                f"{name} {seed}",
                getattr(import_module(f"{name}_{seed}"), job["function"]),
                {**(job["parameters"] or {}), **job.get("more", {})},
                stored(db, f"{make.__name__}_{records}", functools.partial(load, make)),
            )


def timed(clock: Callable[[], float], run: Callable[[], Any]) -> tuple[float, Any]:
    with contextlib.redirect_stdout(None):
        started = clock()
        try:
            answer = run()
        except chunkwise.Error:
            raise
        except Exception as error:
            answer = type(error).__name__
    return clock() - started, answer


def interrupt(*_: object) -> NoReturn:
    raise Interrupted


def measure(db: chunkwise.Database, case: Case, runs: int) -> Timing:
    """The least of `runs` on each side, after one on the cluster that compiles."""
    assert db.folder is not None
    rows, table = rows_of(db, case.table), db.table(case.table)
    ways: set[str] = set()

    def on_cluster() -> Any:
        job = table.submit(case.function, case.params, timeout=10 * CPYTHON_SECONDS)
        try:
            return job.result()
        finally:
            ways.update(f"{p['mode']} {p['engine']}" for p in (job.receipt or {}).get("passes", ()))

    def in_cpython() -> tuple[float, Any]:
        run = functools.partial(case.function, rows, **deepcopy(case.params))
        signal.alarm(CPYTHON_SECONDS)
        try:
            return timed(time.process_time, run)
        finally:
            signal.alarm(0)

    clock = functools.partial(cluster_cpu_seconds, db.folder)
    ours, theirs = [], [in_cpython()[0]]
    timed(clock, on_cluster)
    for _ in range(runs):
        # A job may change its module, which CPython's run does here and the cluster's does not.
        (our_seconds, answer), (their_seconds, expected) = timed(clock, on_cluster), in_cpython()
        ours.append(our_seconds)
        theirs.append(their_seconds)
    is_right = harness.canonical(answer) == harness.canonical(expected)
    return Timing(case.name, len(rows), min(ours), min(theirs), "+".join(sorted(ways)), is_right)


def report(timings: list[Timing], worst: int) -> bool:
    timings.sort(key=lambda each: (each.is_right, -each.ratio))
    rows = [
        [
            each.name,
            *(f"{seconds * 1e9 / each.records:.0f}" for seconds in (each.ours, each.theirs)),
            f"{each.ratio:.2f}" if each.is_right else "WRONG",
            each.way,
        ]
        for each in timings[:worst]
    ]
    print_table(["job", "ns a record", "CPython", "ratio", "passes"], rows)
    slow = sum(each.ratio > MOST_RATIO for each in timings)
    mean = statistics.geometric_mean(each.ratio for each in timings)
    print(f"{slow} of {len(timings)} are over {MOST_RATIO}; the geometric mean is {mean:.2f}")
    return slow == 0 and all(each.is_right for each in timings)


def main() -> bool:
    sets = [*MODULES, *catalog.BATCHES, *GENERATORS]
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("sets", nargs="*", default=sets, help=f"of {', '.join(sets)} (all)")
    add("--only", default="", help="the jobs whose names contain this")
    add("--records", type=int, default=1_000_000, help="of each table; a fifth for generators")
    add("--seeds", type=int, default=10, help="of each generator (10)")
    add("--runs", type=int, default=2, help="timed runs of each job (2)")
    add("--worst", type=int, default=40, help="jobs to list (40)")
    add("--dir", type=Path, help="keep the cluster here, and reuse its tables")
    options = parser.parse_args()
    signal.signal(signal.SIGALRM, interrupt)
    timings = []
    with chunkwise.local(1, options.dir, workers=2) as db, tempfile.TemporaryDirectory() as folder:
        sys.path.append(folder)
        cases: list[Case] = []
        for name in options.sets:
            if name in GENERATORS:
                records = options.records // 5
                cases += generated_cases(db, name, records, options.seeds, Path(folder))
            else:
                cases += (module_cases if name in MODULES else batch_cases)(
                    db, name, options.records
                )
        for case in sorted(cases, key=lambda each: each.table):
            try:
                timings += [measure(db, case, options.runs)] if options.only in case.name else []
            except (chunkwise.Error, Interrupted) as error:
                print(f"{case.name} is left out: {str(error) or 'CPython takes too long'}")
    return report(timings, options.worst)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
