"""The benchmark for separate machines, on local processes. Its checker is itself checked here."""

import itertools
import os
import random
import subprocess
import sys
import time
from pathlib import Path

import chunkwise
import pytest
from fleet import logbook, tails, verify
from fleet.drive import plain
from rig.dataset import Dataset
from rig.ingest import WriteLog
from rig.reference import Snapshot, columns_read_by, identical
from rig.target import Target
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


def test_the_rounds_of_a_job_are_fetched_with_their_times(start_cluster):
    cluster = start_cluster(3)
    table, _ = Dataset(records=50_000, seed=5).load(cluster.connect())
    source = "def f(rows): return [sum(1 for t in rows if t.mcc > n) for n in (1, 5000)]"
    due = time.time()
    job = table.submit(chunkwise.Source(source, "f"))
    job.result()
    wait = time.time() - due
    node = Target(cluster.folder, [cluster.nodes[0]["address"]]).transport()
    rounds = [one["shares"] for one in tails.fetch_rounds(node, job.id, due)]
    assert len(rounds) == sum(each["rounds"] for each in job.receipt["passes"]) >= 2
    for _, arrived, started, answered, _, _ in itertools.chain(*rounds):
        assert 0 < arrived <= started < answered < 1e6 * wait


def test_a_rounds_tail_is_put_down_to_its_cause():
    usual = [tails.Share(node, 1, 1, 2, 1, 100) for node in range(10)]
    odd_ones = {
        "came late": tails.Share(10, 4, 4, 5, 1, 100),
        "queued": tails.Share(10, 1, 4, 5, 1, 100),
        "shared its core": tails.Share(10, 1, 1, 5, 1, 100),
        "more records": tails.Share(10, 1, 1, 5, 4, 400),
        "slower records": tails.Share(10, 1, 1, 5, 4, 100),
    }
    for cause, odd in odd_ones.items():
        expected = {**dict.fromkeys(odd_ones, 0), cause: 3}
        assert tails.lateness([*usual, odd]) == pytest.approx(expected)
    assert tails.timeline(7, [[*usual, odd]]) == {
        "to the first round": 1,
        "until half finish": 1,
        "until 90%": 0,
        "until the last": 3,
        "after the last round": 2,
    }
