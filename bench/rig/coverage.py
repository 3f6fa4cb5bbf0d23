"""Which of the wide set's jobs count as parallel: every pass is, and the driver does under a
quarter of CPython's work."""

import random
import time
from collections.abc import Sequence
from dataclasses import dataclass, replace

from wide import catalog

from .dataset import Dataset
from .ingest import WriteLog
from .reference import Snapshot
from .report import print_table
from .traffic import Run, draw_params, function_of

MOST_SHARE = 0.25
TIMED_RECORDS = 200_000  # CPython runs on a list of so many, and its time is scaled up.


@dataclass(frozen=True)
class Covered:
    run: Run
    cpython_seconds: float

    @property
    def driver_seconds(self) -> float:
        if self.run.error or self.run.receipt is None:
            return self.run.seconds
        return float(self.run.receipt["serial"]["driver_nanoseconds"]) / 1e9

    @property
    def share(self) -> float:
        return self.driver_seconds / self.cpython_seconds

    @property
    def is_parallel(self) -> bool:
        modes = {each["mode"] for each in self.run.passes}
        return not self.run.error and modes <= {"parallel"} and self.share < MOST_SHARE

    @property
    def is_native(self) -> bool:
        return self.is_parallel and all(each["engine"] == "native" for each in self.run.passes)


def measure(runs: Sequence[Run], dataset: Dataset) -> list[Covered]:
    small = replace(dataset, records=min(dataset.records, TIMED_RECORDS))
    records = list(Snapshot(small, WriteLog(0, []), 0, list(small.columns)))
    covered = []
    for run in runs:
        params = draw_params(run.job, random.Random(f"{dataset.seed} {run.job}"), small)
        began = time.process_time()
        function_of(run.job)(records, **params)
        seconds = max(time.process_time() - began, 1e-6)
        covered.append(Covered(run, seconds * dataset.records / small.records))
    return covered


def print_coverage(covered: Sequence[Covered]) -> None:
    rows = [
        [
            each.run.job,
            f"{each.driver_seconds * 1000:,.0f}",
            f"{each.cpython_seconds * 1000:,.0f}",
            f"{each.share * 100:.1f}",
            f"{sum(one['result_bytes'] for one in each.run.passes) / 1e6:.1f}",
            "native" if each.is_native else "parallel" if each.is_parallel else "no",
        ]
        for each in sorted(covered, key=lambda each: -each.share)
    ]
    heading = ["the driver's share", "its ms", "CPython's ms", "% (25)", "MB brought", "counts as"]
    print_table(heading, rows)
    splittable = [each for each in covered if catalog.job_named(each.run.job).splittable]
    parallel = sum(each.is_parallel for each in splittable)
    native = sum(each.is_native for each in splittable)
    print(f"of {len(splittable)} splittable jobs, {parallel} are parallel and {native} native")
