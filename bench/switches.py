"""Measures what each optimisation gains by itself, on the jobs that it applies to.

Two clusters run each job at the same time on the same cores, one of them without the optimisation.
Where it makes no difference their processor times agree, even on a busy machine.
"""

import argparse
import contextlib
import json
import os
import random
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import chunkwise
from rig.dataset import Dataset
from rig.processes import cluster_cpu_seconds
from rig.traffic import JOBS, draw_params, run_job
from run import positive
from wide import catalog

FIND_USES = Path(__file__).resolve().parents[1] / "tests/differential/optimisations_used.py"


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("names", nargs="*", help="the optimisations (all that some job uses)")
    add("--records", type=positive, default=4_000_000, help="each table's size (4e6)")
    add("--batch", nargs="+", choices=catalog.BATCHES, default=catalog.BATCHES, help="(all)")
    add("--sample", type=positive, default=6, help="wide jobs to time for each (6)")
    add("--rounds", type=positive, default=3, help="timed runs of each (3)")
    add("--timeout", type=float, default=20, help="seconds after which a job is left out (20)")
    add("--uses", type=Path, help=f"what {FIND_USES.name} printed, to spare running it")
    add("--dir", type=Path, help="keep the clusters here, so that they are loaded only once")
    return parser.parse_args()


def dataset_of(job: str, records: int) -> Dataset:
    return Dataset(records, 1, kind="txns" if job in JOBS else "payments")


@contextlib.contextmanager
def cluster(folder: Path, records: int, without: str = "") -> Iterator[chunkwise.Database]:
    os.environ["CHUNKWISE_WITHOUT"] = without
    with chunkwise.local(1, folder) as db:
        for kind in {"txns", "payments"} - {table.name for table in db.tables()}:
            Dataset(records, 1, kind=kind).load(db, kind)
        yield db


def time_job(
    job: str, pair: tuple[chunkwise.Database, ...], options: argparse.Namespace
) -> list[float] | None:
    """Each cluster's median, in ns a record. The first run compiles. None if either fails."""
    dataset = dataset_of(job, options.records)
    params = draw_params(job, random.Random(job), dataset)

    def time_once(db: chunkwise.Database) -> tuple[float, str | None]:
        assert db.folder is not None
        before = cluster_cpu_seconds(db.folder)
        run = run_job(db.table(dataset.kind), job, params, timeout=options.timeout)
        spent = 1e9 * (cluster_cpu_seconds(db.folder) - before) / dataset.records
        return spent, None if run.error else repr(run.value)

    times = []
    with ThreadPoolExecutor(len(pair)) as pool:
        for _ in range(1 + options.rounds):
            spent, answers = zip(*pool.map(time_once, pair))
            if None in answers:
                return None
            if len(set(answers)) > 1:
                raise SystemExit(f"WRONG: a switch has changed the answer of {job}")
            times.append(spent)
    return [statistics.median(column) for column in zip(*times[1:])]


def summary(times: dict[str, list[float]]) -> str:
    if not times:
        return " | "
    mean = statistics.geometric_mean(without / used for used, without in times.values())
    best = max(times, key=lambda job: times[job][1] / times[job][0])
    return f"{mean:.2f} | `{best}` {times[best][1]:.1f}, {times[best][0]:.1f}"


def main() -> None:
    options = parse_options()
    uses: dict[str, list[str]] = json.loads(
        options.uses.read_text()
        if options.uses
        else subprocess.check_output([sys.executable, FIND_USES, *options.batch], text=True)
    )
    with contextlib.ExitStack() as stack:
        folder = options.dir or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        whole = stack.enter_context(cluster(folder / "with", options.records))
        print("| optimisation | wide jobs | gain | most: without, with | fixed mix's gain | most |")
        print("|---|--:|--:|---|--:|---|")
        for name in options.names or uses:
            wide = [job for job in uses.get(name, []) if job not in JOBS]
            fixed = [job for job in uses.get(name, []) if job in JOBS]
            cells = []
            with cluster(folder / "without", options.records, name) as lacking:
                for jobs in wide, fixed:
                    sample = random.Random(name).sample(jobs, min(options.sample, len(jobs)))
                    timed = {job: time_job(job, (whole, lacking), options) for job in sample}
                    cells.append(summary({job: pair for job, pair in timed.items() if pair}))
            print(f"| `{name}` | {len(wide)} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
