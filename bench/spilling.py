"""Runs each kind of job with large state on 16 nodes whose memory limit is far below that state,
once as it is and once while a node is killed: in mid-exchange, if the job spills rows. Every
answer is checked.

A job's state is what CPython needs for it, on records that are made as they are read.

    PYTHONHASHSEED=0 python3 bench/spilling.py
"""

import argparse
import os
import pickle
import random
import signal
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

from large_state import JOBS, Peaks, cluster, start

import chunkwise
from rig import narrow
from rig.dataset import Dataset
from rig.processes import kibibytes_of, nodes_of
from rig.reference import identical

THINNING = 50  # About four records for each account.
LEAST_STATE_PER_LIMIT = 5
MOST_MISSES = 10
# The first two keep too few records. The last one's result is too large for `submit` to keep.
LEFT_OUT = {"merchant_bursts", "amount_percentiles", "account_summaries"}


def parameters_of(name: str, dataset: Dataset) -> dict[str, Any]:
    """No record is left out, so the state is as large as it can be. Walks stay near their start."""
    draw = next(draw for job, draw in JOBS if job.__name__ == name)
    parameters: dict[str, Any] = draw(dataset.accounts)
    if "floor" in parameters:
        parameters["floor"] = 0.01
    if "target" in parameters:
        first = next(t for t in narrow.Records(dataset) if t.amount_usd >= 1)
        parameters.update(source=first.account, target=first.counterparty)
    return parameters


def in_cpython(job: Callable[..., Any], dataset: Dataset, kept: Path) -> tuple[Any, Any, int]:
    """The parameters, the answer, and the state in MiB. It needs a process of its own."""
    if not kept.exists():
        parameters = parameters_of(job.__name__, dataset)
        before = kibibytes_of(os.getpid(), "VmHWM")
        answer = job(narrow.Records(dataset), **parameters)
        state = (kibibytes_of(os.getpid(), "VmHWM") - before) >> 10
        kept.write_bytes(pickle.dumps((parameters, answer, state)))
    found: tuple[Any, Any, int] = pickle.loads(kept.read_bytes())
    return found


def has_spilled(node: Any) -> bool:
    return any(Path(node["dir"]).glob("scratch/*"))


def kill_in_exchange(folder: Path, run: chunkwise.Job, not_before: float, spills: bool) -> bool:
    """Whether it killed a node while the job ran. If the job `spills`, one with spilled rows."""
    time.sleep(not_before)
    while not (victims := [node for node in nodes_of(folder) if not spills or has_spilled(node)]):
        if run.done():
            return False
        time.sleep(0.01)
    os.kill(random.choice(victims)["pid"], signal.SIGKILL)
    return not run.done()


def try_job(
    folder: Path, table: chunkwise.Table, job: Any, reference: Any, options: argparse.Namespace
) -> tuple[bool, str]:
    """Whether it met the goal, and what happened."""
    parameters, expected, state = reference
    peaks = Peaks(folder)
    peaks.start()
    seconds: list[float] = []
    modes: set[str] = set()
    misses = 0  # Each halves the wait, or after a slow first run every kill would be too late.
    try:
        while len(seconds) <= options.kills:
            started = time.monotonic()
            run = table.submit(job, parameters, timeout=options.timeout)
            wait = random.uniform(0.2, 0.6) * min(seconds, default=0) / 2**misses
            counts = not seconds or kill_in_exchange(folder, run, wait, spills=peaks.disk > 0)
            if not identical(run.result(), expected):
                return False, "WRONG ANSWER"
            misses = 0 if counts else misses + 1
            if misses > MOST_MISSES:
                return False, "no kill came in time"
            if counts:
                seconds.append(time.monotonic() - started)
            modes |= {each["mode"] for each in (run.receipt or {})["passes"]}
            peaks.done.set()
            start(folder, options)
    except chunkwise.Error as error:
        return False, f"{type(error).__name__} in run {len(seconds) + 1}: {error}"
    finally:
        peaks.done.set()
        start(folder, options)
    times = " ".join(f"{each:6.1f} s" for each in seconds)
    note = " (the kill may have met no exchange)" if options.kills and not peaks.disk else ""
    return (
        "sequential" not in modes,
        f"{times} {peaks.disk:6} MiB spilled {'/'.join(sorted(modes))}{note}",
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("jobs", nargs="*", help="all, if none is named")
    parser.add_argument("--records", type=int, default=10_000_000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--limit", type=int, default=40, help="job_memory_bytes, in MiB")
    parser.add_argument("--kills", type=int, default=1, help="runs that lose a node")
    parser.add_argument("--timeout", type=float, default=600)
    parser.add_argument("--dir", type=Path, help="keeps the table and CPython's answers")
    options = parser.parse_args()
    options.nodes = 16
    options.set = ["cell_size=4", "workers=1", f"job_memory_bytes={options.limit}M"]
    dataset = Dataset(options.records, options.seed, thinning=THINNING)
    name = f"thin_{options.records}_{options.seed}"
    wanted = set(options.jobs) or {job.__name__ for job, _ in JOBS} - LEFT_OUT
    jobs = [job for job, _ in JOBS if job.__name__ in wanted]
    missed = []
    temporary = tempfile.TemporaryDirectory()
    folder = options.dir or Path(temporary.name)
    with temporary, cluster(folder, options) as db:
        if name not in [table.name for table in db.tables()]:
            narrow.load(dataset, db, name)
        with ProcessPoolExecutor(4, max_tasks_per_child=1) as pool:
            kept = [folder / f"{name}_{job.__name__}.pickle" for job in jobs]
            references = list(pool.map(in_cpython, jobs, [dataset] * len(jobs), kept))
        for job, reference in zip(jobs, references):
            met, text = try_job(folder, db.table(name), job, reference, options)
            ratio = reference[2] / options.limit
            note = "" if ratio >= LEAST_STATE_PER_LIMIT else " (too little state to count)"
            print(f"{job.__name__:20} {ratio:5.1f} x the limit {text}{note}", flush=True)
            missed += [] if met else [job.__name__]
    raise SystemExit(f"missed: {', '.join(missed)}" if missed else 0)


if __name__ == "__main__":
    main()
