"""The benchmark for separate machines, on local processes. Its checker is itself checked here."""

import os
import random
import subprocess
import sys
import time
from pathlib import Path

from fleet import logbook, verify
from fleet.drive import plain
from rig.dataset import Dataset
from rig.ingest import WriteLog
from rig.reference import Snapshot, columns_read_by, identical
from rig.traffic import JOBS, draw_params
from wide import catalog

PLAN = """
batch_records = 50
phases = [
  { name = "open", seconds = 3, arrivals = 5, writes = 200, hot_writes = 300 },
  { name = "closed", seconds = 5, in_flight = 3, writes = 200, fault = "pause leader" },
]
defaults = { calm = 2, down = 1 }
"""
WIDE_PLAN = """
batch_records = 50
phases = [{ name = "alone", each_alone = true }, { name = "closed", in_flight = 2 }]
defaults = { seconds = 2, writes = 100, mix = "everyday", batches = ["tuning"], jobs = JOBS }
"""


def fleet(command, **options):
    flags = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
    root = Path(__file__).parents[2]
    environment = {**os.environ, "PYTHONPATH": f"{root / 'python'}:{root / 'bench'}"}
    line = [sys.executable, "-m", "fleet", command, *flags]
    return subprocess.Popen(line, env=environment, stdout=subprocess.PIPE, text=True)


def finish(*processes):
    printed = [process.communicate()[0] for process in processes]
    assert not any(process.returncode for process in processes), printed
    return "".join(printed)


def test_exact_answers_agrees_with_cpython():
    dataset = Dataset(records=70_000, seed=3)
    log = WriteLog(batch_records=400, snapshots=[[2, 4, 6, 8], [3, 4, 7]])
    entries = {
        "run": [dict(records=dataset.records, seed=3, hot_account=True, batch_records=400)],
        "writer": [dict(writer=writer, one_account=False, first=0) for writer in range(2)],
        "write": [
            dict(writer=writer, due=snapshot, snapshot=snapshot)
            for writer, snapshots in enumerate(log.snapshots)
            for snapshot in snapshots
        ],
    }
    rng = random.Random(3)
    jobs = [
        dict(job=job, params=draw_params(job, rng, dataset), snapshot=snapshot)
        for job in JOBS
        for snapshot in (4, 8)
    ]
    for job, answer in zip(jobs, verify.exact_answers(entries, jobs), strict=True):
        function = JOBS[job["job"]]
        records = Snapshot(dataset, log, job["snapshot"], columns_read_by(function))
        assert identical(plain(function(records, **job["params"])), answer), job


def test_a_plan_runs_and_its_answers_are_checked(start_cluster, tmp_path):
    cluster = start_cluster(3)
    nodes = cluster.nodes
    (tmp_path / "plan").write_text(PLAN)
    table = dict(address=nodes[0]["address"], credentials=cluster.folder, records=140_000, seed=5)
    finish(fleet("create", **table))
    finish(*(fleet("stage", part=part, parts=2, **table) for part in range(2)))
    finish(fleet("commit", **table))

    logs = tmp_path / "logs"
    run = dict(plan=tmp_path / "plan", start=time.time() + 2, logs=logs)
    parts = [
        fleet("drive", part=part, parts=2, nodes=3, users=4, **run, **table) for part in range(2)
    ]
    for part, node in enumerate(nodes):
        pid_file = tmp_path / f"pid{part}"
        pid_file.write_text(str(node["pid"]))
        own = dict(address=node["address"], pid_file=pid_file, dir=tmp_path, restart="false")
        parts.append(fleet("tend", part=part, parts=3, credentials=cluster.folder, **own, **run))
    finish(*parts)

    report = finish(fleet("report", logs=logs, phases="closed"))
    assert "pause leader" in report and "open: leader" in report and "\n0 of " in report, report
    assert "one account took 900 records" in report, report
    entries = logbook.read(logs)
    assert verify.verify(entries, each=2)
    for write in entries["write"]:
        write["snapshot"] += 10**6
    assert not verify.verify(entries, each=2)


def test_a_plan_of_the_wide_set_runs_and_its_answers_are_checked(start_cluster, tmp_path):
    cluster = start_cluster(3)
    names = [job.name for job in catalog.jobs_of("tuning").values() if job.weights[0]][:3]
    (tmp_path / "plan").write_text(WIDE_PLAN.replace("JOBS", repr(names)))
    table = dict(address=cluster.nodes[0]["address"], credentials=cluster.folder)
    table.update(kind="payments", records=20_000, seed=5)
    finish(fleet("create", **table))
    finish(fleet("stage", part=0, parts=1, **table))
    finish(fleet("commit", **table))
    run = dict(plan=tmp_path / "plan", start=time.time() + 2, logs=tmp_path / "logs")
    finish(fleet("drive", part=0, parts=1, nodes=3, users=2, **run, **table))

    report = finish(fleet("report", logs=tmp_path / "logs", phases="alone"))
    assert "small state" in report and names[0] in report and "\n0 of " in report, report
    assert verify.verify(logbook.read(tmp_path / "logs"), each=1)
