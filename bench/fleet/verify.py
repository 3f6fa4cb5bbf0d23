"""Checks saved answers against exact_answers, which knows only the seed and the writes."""

import json
import math
import random
import subprocess
from collections import defaultdict
from collections.abc import Sequence
from operator import itemgetter
from typing import Any

from rig.dataset import BUILD
from rig.reference import identical

from .logbook import Entries, Entry
from .report import AFTERMATH


def exact_answers(entries: Entries, jobs: Sequence[Entry]) -> list[Any]:
    """`entries` must hold every write that the table has had."""
    (run,) = entries["run"]
    if any(writer["first"] for writer in entries["writer"]):
        raise SystemExit("only the first run that wrote to a table can be verified")
    snapshots = defaultdict(list)
    for write in sorted(entries["write"], key=itemgetter("due")):
        if "error" not in write:
            snapshots[write["writer"]].append(write["snapshot"])
    request = {
        **{name: run[name] for name in ("records", "seed", "hot_account", "batch_records")},
        "writers": [
            {"one_account": writer["one_account"], "snapshots": snapshots[writer["writer"]]}
            for writer in sorted(entries["writer"], key=itemgetter("writer"))
        ],
        "jobs": jobs,
    }
    program = BUILD / "bin" / "exact_answers"
    return list(json.loads(subprocess.check_output(program, input=json.dumps(request).encode())))


def choose(entries: Entries, each: int) -> list[Entry]:
    """For each job: the slowest answers that met a fault, and as many others at random."""
    # Whether a failed write took effect is not known, so nothing later can be checked.
    sure_until = min((one["due"] for one in entries["write"] if "error" in one), default=math.inf)
    kept = defaultdict(list)
    for job in entries["job"]:
        if "value" in job and job["due"] + job["wait"] < sure_until:
            kept[job["job"]].append(job)
    chosen = []
    for jobs in kept.values():
        troubled = sorted((job for job in jobs if met_fault(entries, job)), key=itemgetter("wait"))
        others = [job for job in jobs if job not in troubled[-each:]]
        chosen += troubled[-each:] + random.Random(0).sample(others, min(each, len(others)))
    return chosen


def met_fault(entries: Entries, job: Entry) -> bool:
    return any(-job["wait"] < job["due"] - fault["time"] < AFTERMATH for fault in entries["fault"])


def verify(entries: Entries, each: int) -> bool:
    jobs = choose(entries, each)
    wrong = 0
    for job, expected in zip(jobs, exact_answers(entries, jobs), strict=True):
        if not identical(job["value"], expected):
            wrong += 1
            print(
                f"WRONG: {job['job']}(**{job['params']}) at snapshot {job['snapshot']} gave "
                f"{job['value']!r:.300}\n  but should give {expected!r:.300}"
            )
    print(
        f"{len(jobs) - wrong} of {len(jobs)} answers are exact, of "
        f"{len({job['job'] for job in jobs})} kinds; "
        f"{sum(met_fault(entries, job) for job in jobs)} ran during or just after a fault"
    )
    return bool(jobs) and not wrong
