"""What status, health checks and metrics say of bad disks, dead nodes and drained ones."""

import json
import os
import signal
from pathlib import Path

import pytest
from local_cluster import wait_until
from test_monitoring import fetch
from test_upkeep import call

SMALL = {"node_memory_bytes": "512M", "workers": 1}
JOBS = "def quick(t): return len(t)\ndef endless(t):\n    while True: pass\n"


def listed(cluster, node):
    return json.loads(fetch(cluster.nodes[node]["address"], "/v1/nodes", cluster.token)[1])["nodes"]


def test_a_hung_disk_is_shown_and_loses_its_ranges(start_cluster):
    cluster = start_cluster(4, disk_timeout="3s", **SMALL)
    table = cluster.connect().create_table("t", {"id": "int"}, "id")
    hung = cluster.nodes[1]
    # Opening a pipe for writing waits for a reader.
    Path(hung["dir"], "intake").mkdir(exist_ok=True)
    os.mkfifo(Path(hung["dir"], "intake", "0000000001"))

    def state():
        table.write([{"id": 1}])
        return next(n for n in cluster.status()["nodes"] if n["address"] == hung["address"])

    wait_until(lambda: state().get("disk_failing"), what="a failing disk")
    wait_until(lambda: state()["ranges"] == 0, what="its ranges' leaving")
    assert "bad disk" in cluster.command("status").stdout
    wait_until(lambda: fetch(hung["address"], "/ready")[0] == 503, what="a node that is not ready")
    wait_until(lambda: cluster.metrics(1)["disk_failing"] == 1, what="its own gauge")
    wait_until(lambda: cluster.metrics(0)["disks_failing"] == 1, what="the cluster's gauge")
    wait_until(lambda: hung["address"] not in listed(cluster, 0), what="its leaving the list")


@pytest.mark.parametrize(
    "nodes, settings", [(3, {}), (7, {"cell_size": 3, "direct_nodes": 0})], ids=["small", "cells"]
)
def test_dead_nodes_are_shown_without_a_leader(start_cluster, nodes, settings):
    cluster = start_cluster(nodes, **settings, **SMALL)
    db = cluster.connect()
    db.create_table("t", {"id": "int"}, "id").write([{"id": 1}])
    scraper = db.users.add("prometheus")
    address = cluster.nodes[-1]["address"]
    wait_until(lambda: fetch(address, "/metrics", scraper)[0] == 200, what="a known token")
    cluster.kill(*range(nodes - 1))

    wait_until(lambda: [n["up"] for n in cluster.status()["nodes"]].count(True) == 1, what="deaths")
    assert len(cluster.status()["ranges_without_majority"]) == 1
    assert listed(cluster, -1) == [address]
    status, text = fetch(address, "/metrics", scraper)
    assert status == 200 and "requests_total" not in text
    for line in (f"nodes_down {nodes - 1}", "ranges_without_majority 1", "log_leader 0"):
        assert f"chunkwise_{line}\n" in text


def test_a_drained_node_stays_for_its_jobs_and_results(start_cluster, tmp_path):
    cluster = start_cluster(4, **SMALL)
    cluster.connect().create_table("t", {"id": "int"}, "id").write([{"id": 1}])
    drained = cluster.nodes[3]["address"]
    (tmp_path / "jobs.py").write_text(JOBS)

    def detach(function):
        job = f"{tmp_path}/jobs.py:{function}"
        where = ["--address", drained]
        return cluster.command("run", job, "--table", "t", "--detach", *where, check=False)

    def run_there():
        job = {"sources": [{"module": "m", "filename": "m.py", "text": JOBS}], "function": "quick"}
        return call(cluster, "POST", "/v1/tables/t/jobs", job, node=3)[0]

    def is_listed():
        return drained in [node["address"] for node in cluster.status()["nodes"]]

    done, running = (detach(function).stdout.strip() for function in ("quick", "endless"))
    cluster.command("drain", drained)
    wait_until(lambda: fetch(drained, "/ready")[0] == 503, what="draining")
    wait_until(lambda: "is leaving the cluster" in str(run_there()), what="a refusal")
    assert running in cluster.command("jobs").stdout
    cluster.command("cancel", running)
    assert "cancel" in cluster.command("result", running, check=False).stderr
    assert "It leaves once its jobs have ended" in cluster.command("status").stdout
    assert cluster.command("result", done).stdout.strip() == "1"
    wait_until(lambda: not is_listed(), what="the node's removal")


@pytest.mark.parametrize("steps", ["result restart", "restart result"])
def test_a_drained_node_does_not_stay_for_a_result_that_was_picked_up(
    start_cluster, tmp_path, steps
):
    cluster = start_cluster(4, **SMALL)
    db = cluster.connect()
    db.create_table("t", {"id": "int"}, "id").write([{"id": 1}])
    drained = cluster.nodes[3]["address"]
    (tmp_path / "jobs.py").write_text(JOBS)
    line = ["run", f"{tmp_path}/jobs.py:quick", "--table", "t", "--detach", "--address", drained]
    job = cluster.command(*line).stdout.strip()
    wait_until(lambda: [each["state"] for each in db.jobs()] == ["done"], what="the job's end")
    for step in steps.split():
        cluster.command(step, *[job] * (step == "result"))
    cluster.command("drain", drained)
    wait_until(lambda: len(cluster.status()["nodes"]) == 3, what="the node's removal")


@pytest.mark.parametrize(
    "steps",
    [
        "result restart restart",
        "restart restart result",
        "stop-first result up",
        "stop-first up stop-backup result up",
    ],
)
def test_no_node_stays_for_a_result_that_was_picked_up_from_another(start_cluster, tmp_path, steps):
    cluster = start_cluster(5, **SMALL)
    cluster.connect().create_table("t", {"id": "int"}, "id").write([{"id": 1}])
    addresses = [node["address"] for node in cluster.nodes]
    (tmp_path / "jobs.py").write_text(JOBS)
    line = ["run", f"{tmp_path}/jobs.py:quick", "--table", "t", "--detach"]
    job = cluster.command(*line, "--address", addresses[4]).stdout.strip()

    def backup():
        up = next(node for node in range(5) if cluster.is_running(node))
        described = json.loads(fetch(addresses[up], f"/v1/jobs/{job}", cluster.token)[1])
        return described.get("state") == "done" and described["backup"]

    wait_until(backup, what="the result's copy")
    holders = {"first": 4, "backup": addresses.index(backup())}
    drained = [addresses[node] for node in holders.values()]
    for step in steps.split():
        if step.startswith("stop-"):
            node = holders[step.removeprefix("stop-")]
            os.kill(cluster.nodes[node]["pid"], signal.SIGTERM)
            wait_until(lambda: not cluster.is_running(node), what="the node's end")
            wait_until(lambda: backup() not in (None, False, addresses[node]), what="a new copy")
        else:
            cluster.command(step, *[job] * (step == "result"))
    for address in drained:
        cluster.command("drain", address)
    wait_until(lambda: len(cluster.status()["nodes"]) == 3, what="the nodes' removal")


def test_a_node_hears_of_a_pick_up_that_its_new_backup_node_missed_too(start_cluster, tmp_path):
    cluster = start_cluster(6, **SMALL)
    cluster.connect().create_table("t", {"id": "int"}, "id").write([{"id": 1}])
    addresses = [node["address"] for node in cluster.nodes]
    (tmp_path / "jobs.py").write_text(JOBS)

    def submit(function, address):
        line = ["run", f"{tmp_path}/jobs.py:{function}", "--table", "t", "--detach"]
        return cluster.command(*line, "--address", address).stdout.strip()

    def backup():
        described = json.loads(fetch(addresses[0], f"/v1/jobs/{job}", cluster.token)[1])
        address = described.get("state") == "done" and described["backup"]
        return address != addresses[5] and address

    job = submit("quick", addresses[5])
    holders = {wait_until(backup, what="the result's copy")}
    os.kill(cluster.nodes[5]["pid"], signal.SIGTERM)
    wait_until(lambda: not cluster.is_running(5), what="the node's end")
    holders.add(wait_until(backup, what="a new copy"))
    cluster.command("result", job)

    # The two that know of the pick-up take no copy while they drain, and these jobs keep them here.
    for address in holders:
        submit("endless", address)
        cluster.command("drain", address)
    cluster.command("up")
    cluster.command("drain", addresses[5])
    wait_until(
        lambda: all(node["address"] != addresses[5] for node in cluster.status()["nodes"]),
        what="the node's removal",
    )
