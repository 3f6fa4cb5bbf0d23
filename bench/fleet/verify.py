"""Checks saved answers against a reference that knows only the seed and the writes.

That is exact_answers for the fixed mix, and CPython for the wide set.
"""

import base64
import json
import math
import os
import pickle
import random
import subprocess
from collections import defaultdict
from collections.abc import Sequence
from operator import itemgetter
from typing import Any

from rig.dataset import BUILD, Dataset
from rig.ingest import WriteLog
from rig.reference import identical, wrong_answers
from rig.users import describe_users

from .logbook import Entries, Entry
from .report import AFTERMATH


def _snapshots_by_writer(entries: Entries) -> dict[int, list[int]]:
    """`entries` must hold every write that the table has had."""
    if any(writer["first"] for writer in entries["writer"]):
        raise SystemExit("only the first run that wrote to a table can be verified")
    snapshots = defaultdict(list)
    for write in sorted(entries["write"], key=itemgetter("due")):
        if "error" not in write:
            snapshots[write["writer"]].append(write["snapshot"])
    return snapshots


def exact_answers(entries: Entries, jobs: Sequence[Entry]) -> list[Any]:
    (run,) = entries["run"]
    snapshots = _snapshots_by_writer(entries)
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


def _wrong_of_fixed_mix(entries: Entries, jobs: Sequence[Entry]) -> list[str]:
    return [
        f"{job['job']}(**{job['params']}) at snapshot {job['snapshot']} gave "
        f"{job['value']!r:.300}\n  but should give {expected!r:.300}"
        for job, expected in zip(jobs, exact_answers(entries, jobs), strict=True)
        if not identical(job["value"], expected)
    ]


def _wrong_of_wide_set(entries: Entries, jobs: Sequence[Entry]) -> list[str]:
    (run,) = entries["run"]
    if any(writer["one_account"] for writer in entries["writer"]):
        raise SystemExit("the wide set cannot be verified after writes to one account")
    dataset = Dataset(run["records"], run["seed"], run["hot_account"], kind=run["table_kind"])
    snapshots = _snapshots_by_writer(entries)
    log = WriteLog(run["batch_records"], [snapshots[n] for n in range(len(entries["writer"]))])
    runs = [pickle.loads(base64.b64decode(job["value"])) for job in jobs]
    return wrong_answers(dataset, log, runs, len(os.sched_getaffinity(0)))


def verify(entries: Entries, each: int, names: str = "") -> bool:
    jobs = [job for job in choose(entries, each) if not names or job["job"] in names.split(",")]
    is_fixed = entries["run"][0]["table_kind"] == "txns"
    faults = (_wrong_of_fixed_mix if is_fixed else _wrong_of_wide_set)(entries, jobs)
    for fault in faults:
        print(f"WRONG: {fault}")
    wrong = len(faults)
    print(
        f"{len(entries['job']):,} jobs from {describe_users(entries['run'][0]['users'])}; "
        f"{len(jobs) - wrong} of {len(jobs)} checked answers are exact, of "
        f"{len({job['job'] for job in jobs})} kinds; "
        f"{sum(met_fault(entries, job) for job in jobs)} ran during or just after a fault"
    )
    return bool(jobs) and not wrong
