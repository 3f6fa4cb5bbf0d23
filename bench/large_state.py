"""Times the jobs whose state grows with the table, and watches their memory and spilling.

    python3 bench/large_state.py --records 10000000 --check
"""

import argparse
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "python"))

import chunkwise  # noqa: E402
from chunkwise.command import find_program  # noqa: E402
from rig import narrow  # noqa: E402
from rig.dataset import Dataset  # noqa: E402
from rig.processes import cluster_cpu_seconds, family_of, kibibytes_of, nodes_of  # noqa: E402
from rig.reference import identical  # noqa: E402
from workload import jobs, large_jobs, shapes  # noqa: E402

Job = tuple[Callable[..., Any], Callable[[int], dict[str, Any]]]
JOBS: list[Any] = [
    (jobs.follow_the_money, lambda n: dict(source=n // 2, floor=150.0, depth=3)),
    (jobs.account_rank, lambda n: dict(rounds=3, floor=300.0, k=20)),
    *large_jobs.LARGE,
    *shapes.SHAPES,
]


def start(folder: Path, options: argparse.Namespace) -> None:
    """Starts every node that is not running."""
    up = ["up", f"--nodes={options.nodes}", *(f"--set={each}" for each in options.set)]
    subprocess.run([find_program(), *up, "--dir", folder], check=True, stdout=subprocess.DEVNULL)


class Peaks(threading.Thread):
    """The most that the nodes and their processes have grown by, and spilled, in MiB."""

    def __init__(self, folder: Path):
        super().__init__()
        self._nodes = nodes_of(folder)
        self.done = threading.Event()
        self.memory = self.disk = 0

    def run(self) -> None:
        before: int | None = None
        while not self.done.wait(0 if before is None else 0.05):
            with suppress(OSError, IndexError):  # A process or a file has just gone.
                memory = sum(
                    kibibytes_of(pid, "RssAnon")
                    for node in self._nodes
                    for pid in family_of(node["pid"])
                ) + sum(kibibytes_of(node["pid"], "RssShmem") for node in self._nodes)
                before = memory if before is None else min(before, memory)
                self.memory = max(self.memory, (memory - before) >> 10)
                files = (
                    file for node in self._nodes for file in Path(node["dir"]).glob("scratch/*")
                )
                self.disk = max(self.disk, sum(file.stat().st_size for file in files) >> 20)


@contextmanager
def cluster(folder: Path, options: argparse.Namespace) -> Iterator[chunkwise.Database]:
    start(folder, options)
    try:
        with chunkwise.connect(folder) as db:
            yield db
    finally:
        down = [find_program(), "down", "--dir", str(folder)]
        subprocess.run(down, check=True, stdout=subprocess.DEVNULL)


def measure(folder: Path, table: chunkwise.Table, job: Job, options: argparse.Namespace) -> None:
    dataset = Dataset(options.records, options.seed)
    function, parameters = job[0], job[1](dataset.accounts)
    seconds: list[float] = []
    peaks = Peaks(folder)
    peaks.start()
    cpu_before = cluster_cpu_seconds(folder)
    try:
        for _ in range(options.runs):
            started = time.perf_counter()
            run = table.submit(function, parameters, timeout=options.timeout)
            value = run.result()
            seconds.append(time.perf_counter() - started)
            peaks.done.set()
    except chunkwise.Error as error:
        print(f"{function.__name__:22} {type(error).__name__}: {error}", flush=True)
        return
    finally:
        peaks.done.set()
    cpu = (cluster_cpu_seconds(folder) - cpu_before) / options.runs
    if options.check and not identical(value, function(narrow.Records(dataset), **parameters)):
        raise SystemExit(f"{function.__name__} gave a wrong answer")
    passes = (run.receipt or {})["passes"]
    print(
        f"{function.__name__:22} {statistics.median(seconds[1:] or seconds):8.3f} s"
        f" {seconds[0]:8.3f} s first {cpu:7.2f} CPU s"
        f" {cpu / options.records * 1e9:6.0f} ns a record"
        f" {peaks.memory:6} MiB {peaks.disk:6} MiB spilled "
        f" {'/'.join(sorted({each['mode'] for each in passes}))}",
        flush=True,
    )
    for each in passes if options.passes else ():
        print("   ", *(each.get(name) for name in PASS_FIELDS))


PASS_FIELDS = ["line", "mode", "engine", "records", "rounds", "pieces", "seconds", "reason"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("jobs", nargs="*", help="all, if none is named")
    parser.add_argument("--records", type=int, default=10_000_000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--set", action="append", default=[], help="a setting, as name=value")
    parser.add_argument("--dir", type=Path, help="keeps the table for the next time")
    parser.add_argument("--runs", type=int, default=4, help="the first is reported apart")
    parser.add_argument("--timeout", type=float, default=600)
    parser.add_argument("--check", action="store_true", help="compare with CPython, which is slow")
    parser.add_argument("--passes", action="store_true", help="show each receipt's passes")
    options = parser.parse_args()
    name = f"txns_{options.records}_{options.seed}"
    with tempfile.TemporaryDirectory() as temporary:
        folder = options.dir or Path(temporary)
        for job in JOBS:
            if options.jobs and job[0].__name__ not in options.jobs:
                continue
            # Started afresh, or memory that an earlier job has freed would hide this one's.
            with cluster(folder, options) as db:
                if name not in [table.name for table in db.tables()]:
                    narrow.load(Dataset(options.records, options.seed), db, name)
                measure(folder, db.table(name), job, options)


if __name__ == "__main__":
    main()
