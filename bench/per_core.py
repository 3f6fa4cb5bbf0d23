"""Processor time for each record, of a cluster and of plain CPython, on jobs outside the mix."""

import argparse
import contextlib
import dataclasses
import inspect
import itertools
import statistics
import sys
import time
from collections.abc import Callable, Iterator, Mapping
from importlib import import_module
from pathlib import Path
from typing import Any

import chunkwise
from rig.dataset import Dataset
from rig.ingest import WriteLog
from rig.processes import cluster_cpu_seconds
from rig.reference import Snapshot
from rig.report import print_table
from workload import data, more_jobs, uncompiled_jobs

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests" / "unseen"))
batches, score = import_module("batches"), import_module("score")

MODULES = {"more_jobs": more_jobs, "uncompiled_jobs": uncompiled_jobs}
LIST_RECORDS = 50_000


@dataclasses.dataclass
class Case:
    name: str
    function: Callable[..., Any]
    params: Mapping[str, Any]
    table: chunkwise.Table
    rows: list[Any]  # Some of the table's, for CPython.


def with_slots(columns: Mapping[str, str], rows: Any) -> list[Any]:
    return list(itertools.starmap(dataclasses.make_dataclass("Row", columns, slots=True), rows))


def stored(db: chunkwise.Database, name: str, load: Callable[[], object]) -> chunkwise.Table:
    if name not in (table.name for table in db.tables()):
        load()
    return db.table(name)


def module_cases(db: chunkwise.Database, name: str, records: int, only: str) -> Iterator[Case]:
    table_name = f"txns_{records}"
    table = stored(db, table_name, lambda: Dataset(records, 1).load(db, table_name))
    sample = Snapshot(Dataset(LIST_RECORDS, 1), WriteLog(0, []), 0, list(data.COLUMNS))
    rows = with_slots(data.COLUMNS, sample)
    for job, function in vars(MODULES[name]).items():
        is_job = inspect.isfunction(function) and function.__code__.co_varnames[:1] == ("txns",)
        if is_job and only in job:
            yield Case(job, function, {}, table, rows)


def batch_cases(db: chunkwise.Database, batch: str, records: int, only: str) -> Iterator[Case]:
    for job in batches.jobs(batch):
        if only not in job.name or not job.splittable or job.large_state:
            continue
        made = score.tables.Table(*batches.table(batch, job.table, LIST_RECORDS))
        name = f"{batch}_{job.table}_{records}"
        table = stored(db, name, lambda: score.load(db, name, made, records // LIST_RECORDS))
        rows = with_slots(made.columns, ([row[c] for c in made.columns] for row in made.rows))
        with score.imported(job) as function:
            yield Case(str(job), function, job.parameters, table, rows)


def cpython_ns(case: Case) -> float:
    def once() -> float:
        started = time.process_time()
        case.function(case.rows, **case.params)
        return (time.process_time() - started) * 1e9 / len(case.rows)

    return min(once() for _ in range(3))


def cluster_ns(case: Case, folder: Path, records: int, seconds: float) -> tuple[float, str]:
    """Also says how it ran."""
    first = case.table.submit(case.function, case.params)
    first.result()
    assert first.receipt is not None
    ways = {f"{each['mode']} {each['engine']}" for each in first.receipt["passes"]}
    before, started, runs = cluster_cpu_seconds(folder), time.monotonic(), 0
    while time.monotonic() - started < seconds:
        case.table.run(case.function, **case.params)
        runs += 1
    return (cluster_cpu_seconds(folder) - before) * 1e9 / runs / records, "+".join(sorted(ways))


def main() -> None:
    sets = [*MODULES, *batches.names()]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sets", nargs="*", default=sets, help=f"of {', '.join(sets)} (all)")
    parser.add_argument("--only", default="", help="the jobs whose names contain this")
    parser.add_argument("--records", type=int, default=2_000_000, help="of each table")
    parser.add_argument("--seconds", type=float, default=0.5, help="for each job")
    parser.add_argument("--dir", type=Path, help="keep the cluster here, and reuse its tables")
    options = parser.parse_args()
    rows, gains = [], []
    with chunkwise.local(1, options.dir, workers=2) as db:
        assert db.folder is not None
        for name in options.sets:
            cases = module_cases if name in MODULES else batch_cases
            for case in cases(db, name, options.records, options.only):
                try:
                    with contextlib.redirect_stdout(None):
                        ours, way = cluster_ns(case, db.folder, options.records, options.seconds)
                        theirs = cpython_ns(case)
                except chunkwise.Error as error:
                    rows.append([case.name, "-", "-", "-", type(error).__name__])
                    continue
                gains.append(theirs / ours)
                rows.append([case.name, f"{ours:.1f}", f"{theirs:.0f}", f"{gains[-1]:.2f}", way])
    print_table(["job", "ns a record", "CPython", "times faster", "passes"], rows)
    print(f"geometric mean of {len(gains)}: {statistics.geometric_mean(gains):.2f} times faster")


if __name__ == "__main__":
    main()
