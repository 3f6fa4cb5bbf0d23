"""The audit matches on an event's own fields, and names every table that a job touches."""

import contextlib
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from audit_events import less_running
from detached import ask
from ledgers import connect_through
from local_cluster import wait_until
from test_purge_faults import folder_of

import chunkwise


def ids(rows, **tables):
    return {r.id: len(tables) for r in rows}


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(1, node_memory_bytes="1G")
    for name in "cards", "source", "ann":
        cluster.connect().create_table(name, {"id": "int"}, "id").write([{"id": 1}])
    return cluster


def test_a_parameter_s_name_neither_hides_a_job_nor_shows_it_to_another(cluster):
    db = cluster.connect()
    jobs = [
        db.table("cards").submit(ids, {parameter: db.table(name)})
        for parameter, name in [("action", "source"), ("user", "ann")]
    ]
    assert [job.result() for job in jobs] == [{1: 1}] * 2
    assert {job.id for job in jobs} <= {event.get("id") for event in db.audit()}
    with chunkwise.connect(cluster.folder, token=db.users.add("ann")) as ann:
        assert ann.audit() == []


def test_second_tables_and_saved_ones_are_named(cluster):
    db = cluster.connect()
    db.table("cards").save(ids, {"other": db.table("ann")}, to="scores")
    for name in "cards", "ann", "scores":
        assert [event.saved_to for event in db.audit(table=name) if "id" in event.keys()][
            0
        ] == "scores"
    assert not [event for event in db.audit(table="source") if "id" in event.keys()]
    assert "cards, ann to scores" in cluster.command("audit", "--table", "scores").stdout


def test_a_save_s_digest_follows_from_its_records_alone(cluster):
    def scores(rows, step, last):
        return {n: last if n == 0 else f"{n:200}" for n in range(30_000)[::step]}

    db = cluster.connect()
    saves = {"up": (1, "x"), "down": (-1, "x"), "none": (1, None), "empty": (1, "")}
    events = {}
    for name, (step, last) in saves.items():
        given = {"step": step, "last": last}
        db.table("cards").save(scores, given, to=name, mode="append", columns=["n", "text"])
        (events[name],) = (e for e in less_running(db.audit(table=name)) if "id" in e.keys())
    assert events["up"].result_sha256 == events["down"].result_sha256
    assert len({event.result_sha256 for event in events.values()}) == 3
    assert (events["up"].mode, events["up"].columns) == ("append", "n,text")


def test_a_node_that_is_alone_in_its_cell_has_copies(start_cluster):
    cluster = start_cluster(4, cell_size=3)
    cells = {node["address"]: node["cell"] for node in cluster.status()["nodes"]}
    (lone,) = (
        number
        for number, node in enumerate(cluster.nodes)
        if list(cells.values()).count(cells[node["address"]]) == 1
    )
    job = connect_through(cluster, lone).create_table("t", {"id": "int"}, "id").submit(ids)
    assert job.result() == {}
    copies = [Path(node["dir"], "audit/copies.jsonl") for node in cluster.nodes]
    wait_until(
        lambda: sum(file.exists() and job.id in file.read_text() for file in copies) == 2, 20
    )


# Beside each audit file, it keeps what a power cut would leave of it.
KEEP_WHAT_IS_SYNCED = r"""
#include <filesystem>
#include <sys/syscall.h>
#include <unistd.h>
extern "C" int fdatasync(int file) {
  namespace fs = std::filesystem;
  const fs::path path = fs::read_symlink("/proc/self/fd/" + std::to_string(file));
  if (path.extension() == ".jsonl")
    fs::copy(path, path.string() + ".synced", fs::copy_options::overwrite_existing);
  return syscall(SYS_fdatasync, file);
}
"""


def test_events_and_their_copies_outlive_a_power_cut(start_cluster, tmp_path, monkeypatch):
    build = ["clang++-19", "-shared", "-fPIC", "-xc++", "-", "-o", tmp_path / "sync.so"]
    subprocess.run(build, input=KEEP_WHAT_IS_SYNCED, text=True, check=True)
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(tmp_path / "sync.so"))
        cluster = start_cluster(2)
    connect_through(cluster, 0).create_table("ledger", {"id": "int"}, "id")
    for node, name in zip(cluster.nodes, ["events", "copies"], strict=True):
        synced = Path(node["dir"], "audit", f"{name}.jsonl.synced")
        wait_until(lambda file=synced: file.exists() and "ledger" in file.read_text(), 20)


@pytest.mark.parametrize("size", [3, 6])
def test_an_event_whose_next_nodes_have_just_stopped_gets_its_copies(start_cluster, size):
    cluster = start_cluster(size, node_memory_bytes="500M")
    wait_until(lambda: len(cluster.status()["log"]["voters"]) == min(size, 5))
    addresses = [node["address"] for node in cluster.nodes]
    server, *others = (addresses.index(node["address"]) for node in cluster.status()["nodes"])
    db = connect_through(cluster, server)
    table = db.create_table("t", {"id": "int"}, "id")
    cluster.kill(*others[: size // 3])
    db.drop_table(table.name)
    files = [Path(node["dir"], "audit/copies.jsonl") for node in cluster.nodes]

    def copies():
        return sum(file.exists() and "DELETE" in file.read_text() for file in files)

    wait_until(lambda: copies() >= size // 3, 20)
    cluster.up()
    wait_until(lambda: copies() >= 2, 20)


def test_the_events_of_a_lone_node_get_copies_when_others_join(cluster):
    events = Path(cluster.nodes[0]["dir"], "audit/events.jsonl")
    wait_until(lambda: events.exists() and "cards" in events.read_text())
    cluster.command("up", "--nodes", "3")
    files = [Path(node["dir"], "audit/copies.jsonl") for node in cluster.nodes]
    wait_until(lambda: any(file.exists() and "cards" in file.read_text() for file in files), 10)


@pytest.mark.parametrize("path", ["/v1/audit", "/v1/usage", "/v1/vitals"])
def test_a_node_that_has_not_joined_gives_no_empty_listing(start_cluster, path):
    cluster = start_cluster()
    cluster.kill(2)
    shutil.rmtree(folder_of(cluster, 2))

    def reply():
        with contextlib.suppress(OSError):
            return ask(cluster, 2, "GET", path)

    with ThreadPoolExecutor() as pool:
        cluster.pause(0)
        cluster.pause(1)
        try:
            pool.submit(cluster.up)
            early = wait_until(reply)
        finally:
            cluster.resume(0)
            cluster.resume(1)
    assert "has not joined" in str(early)
