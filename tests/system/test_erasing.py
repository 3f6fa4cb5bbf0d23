"""Deletes by prefix, and purges."""

import contextlib
import shutil
import subprocess
import threading
from collections import defaultdict

import pytest
from local_cluster import wait_until
from test_http import Api

import chunkwise

COLUMNS = {"customer": "str", "n": "int", "email": "str"}
KEY = ("customer", "n")
# A node's segments cannot be removed while its folder has a file named `stuck`.
STUCK_SEGMENTS = r"""
#include <fcntl.h>
#include <string>
#include <unistd.h>
extern "C" int unlink(const char* name) {
  const std::string path = name;
  const size_t at = path.find("/segments/");
  if (at != path.npos && access((path.substr(0, at) + "/stuck").c_str(), F_OK) == 0) return 0;
  return unlinkat(AT_FDCWD, name, 0);
}
"""


def rows(customers, count=3):
    return [
        {"customer": name, "n": n, "email": f"{name}@example.org"}
        for name in customers
        for n in range(count)
    ]


def files_with(folder, text):
    found = []
    for path in filter(lambda path: path.is_file(), folder.rglob("*")):
        with contextlib.suppress(FileNotFoundError):
            found += [path] if path.name != "reserve" and text.encode() in path.read_bytes() else []
    return found


def segments_with(folder, text):
    """Only those that have been written to their end."""
    return [path for path in files_with(folder / "segments", text) if not path.suffix]


def emails(records):
    return sorted({r.email for r in records})


def test_a_prefix_takes_whole_values(shared_cluster, db, table):
    people = table(COLUMNS, KEY, rows(["an", "ann", "anna", "12"]))
    ack = people.delete(prefix="ann")
    assert ack.records == 3
    assert len(list(people.scan(snapshot=ack.snapshot - 1))) == 12
    assert people.delete(prefix=("ann",)).records == 0
    assert people.delete(prefix=("an", 1)).records == 1
    said = shared_cluster.command("delete", people.name, "--prefix", "12", "--prefix", "2").stdout
    assert said.startswith("deleted 1 records")
    left = [("12", 0), ("12", 1), ("an", 0), ("an", 2), ("anna", 0), ("anna", 1), ("anna", 2)]
    assert [(r.customer, r.n) for r in people.scan()] == left
    events = [e for e in db.audit(table=people.name) if e.action.endswith("delete-prefix")]
    assert [e.records for e in events] == [1, 1, 0, 3] and "ann" not in str(events)


def test_a_bad_prefix_deletes_nothing(shared_cluster, table):
    people = table(COLUMNS, KEY, rows(["ann"]))
    for prefix in (), (1,), ("ann", 1, 2), ("ann", None), {"n": 1}, None:
        with pytest.raises(chunkwise.InvalidInput):
            people.delete(prefix=prefix)
    with pytest.raises(chunkwise.InvalidInput, match="not both"):
        people.delete([("ann", 1)], prefix="ann")
    target = f"/v1/tables/{people.name}/delete-prefix"
    for prefix in [], ["ann", 1, 2], ["ann", "x"], [None], "ann", None:
        assert Api(shared_cluster).failure("POST", target, {"prefix": prefix})[1] == "InvalidInput"
    assert len(list(people.scan())) == 3


def test_a_delete_by_prefix_takes_all_that_came_before_it_and_nothing_later(table):
    people = table(COLUMNS, KEY, rows(["ann", "bob"], 20_000))
    written, stop = {}, threading.Event()

    def write():
        while not stop.is_set():
            n = -1 - len(written)
            written[n] = people.write([{"customer": "ann", "n": n, "email": ""}]).snapshot

    writer = threading.Thread(target=write)
    writer.start()
    ack = people.delete(prefix="ann")
    stop.set()
    writer.join()
    left = {r.n for r in people.scan(prefix="ann")}
    assert {n for n in written if written[n] > ack.snapshot} <= left
    assert left <= {n for n in written if written[n] >= ack.snapshot}
    assert ack.records == 20_000 + len(written) - len(left)
    assert len(list(people.scan(prefix="bob"))) == 20_000


def test_a_purge_leaves_no_trace_in_any_file(start_cluster):
    cluster = start_cluster(4)
    db = cluster.connect()
    people, other = (db.create_table(name, COLUMNS, KEY) for name in ("people", "other"))
    people.load(rows(["aaron_gone", "bob", "replaced"]))
    people.write(rows(["carol", "zelda_gone"]))
    before = other.write(rows(["dave"])).snapshot
    kept = people.submit(emails)
    kept.result()
    db.tag("early")
    people.delete(prefix="aaron_gone")
    people.delete([("zelda_gone", n) for n in range(3)])
    people.update([row | {"email": "new"} for row in rows(["replaced"])])
    with pytest.raises(chunkwise.InvalidInput, match="'early'"):
        people.purge()
    assert people.get(("aaron_gone", 0), snapshot=before) and files_with(cluster.folder, "_gone")

    db.untag("early")
    db.tag("late")
    intake = set(cluster.folder.glob("*/intake/*"))
    assert people.purge() == []
    assert not files_with(cluster.folder, "_gone") and not files_with(cluster.folder, "replaced@")
    assert not intake & set(cluster.folder.glob("*/intake/*"))  # They are compressed.
    for snapshot in None, "late":
        found = people.submit(emails, snapshot=snapshot).result()
        assert found == ["bob@example.org", "carol@example.org", "new"]
    with pytest.raises(chunkwise.SnapshotExpired, match="purged"):
        people.get(("bob", 0), snapshot=before)
    assert other.get(("dave", 0), snapshot=before)
    with pytest.raises(chunkwise.InvalidInput, match="no job"):
        db.job(kept.id)
    assert "purged people" in cluster.command("purge", "people").stdout


def test_a_node_that_was_away_or_has_an_old_disk_purges_before_it_serves(start_cluster, tmp_path):
    cluster = start_cluster(flush_interval="200ms", replace_after="3s")
    people = cluster.connect().create_table("people", COLUMNS, KEY)
    people.write(rows(["bob", "mia_gone", "tom"]))
    folder = cluster.folder / cluster.nodes[2]["dir"]
    wait_until(lambda: files_with(folder / "segments", "mia_gone"))
    cluster.kill(2)
    shutil.copytree(folder, tmp_path / "old", ignore=shutil.ignore_patterns("reserve"))
    people.delete(prefix="mia_gone")
    assert people.purge() == [cluster.nodes[2]["address"]]
    assert files_with(cluster.folder, "mia_gone") == files_with(folder, "mia_gone") != []
    cluster.up()
    assert not files_with(cluster.folder, "mia_gone")

    wait_until(lambda: cluster.status()["ranges_short_of_copies"] == 0)
    cluster.kill(2)
    shutil.rmtree(folder)
    shutil.copytree(tmp_path / "old", folder)
    cluster.up()
    assert not files_with(cluster.folder, "mia_gone")
    assert people.run(emails) == ["bob@example.org", "tom@example.org"]


@pytest.mark.parametrize("absence", ["kill", "pause"])
def test_a_purge_reaches_the_log_of_a_node_that_has_lost_its_vote(start_cluster, absence):
    cluster = start_cluster(4, replace_after="3s")
    people = cluster.connect().create_table("people", COLUMNS, KEY)
    addresses = [node["address"] for node in cluster.nodes]
    voter = addresses.index(cluster.status()["log"]["voters"][-1])
    log = cluster.folder / cluster.nodes[voter]["dir"] / "commit-log"
    people.write(rows(["bob", "mia_gone"]))
    wait_until(lambda: b"mia_gone" in log.read_bytes())
    people.delete(prefix="mia_gone")
    getattr(cluster, absence)(voter)
    wait_until(lambda: addresses[voter] not in cluster.status()["log"]["voters"])
    cluster.resume(voter)
    cluster.up()
    people.purge()
    assert not files_with(cluster.folder, "mia_gone")

    other = addresses.index(cluster.status()["log"]["voters"][0])
    cluster.kill(other)
    wait_until(lambda: addresses[voter] in cluster.status()["log"]["voters"])
    assert people.run(emails) == ["bob@example.org"]


def let_segments_stick(tmp_path, monkeypatch):
    build = ["clang++-19", "-shared", "-fPIC", "-xc++", "-", "-o", tmp_path / "stuck.so"]
    subprocess.run(build, input=STUCK_SEGMENTS, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(tmp_path / "stuck.so"), prepend=" ")


@pytest.mark.parametrize("absence", ["kill", "pause"])
def test_a_node_whose_missed_purge_is_stuck_serves_only_other_tables(
    start_cluster, tmp_path, monkeypatch, absence
):
    let_segments_stick(tmp_path, monkeypatch)
    cluster = start_cluster(flush_interval="200ms", replace_after="3s")
    people, other = (cluster.connect().create_table(n, COLUMNS, KEY) for n in ("people", "other"))
    other.write(rows(["dave"]))
    other.purge()
    people.write(rows(["bob", "mia_gone"]))
    folder = cluster.folder / cluster.nodes[2]["dir"]
    wait_until(lambda: files_with(folder / "segments", "mia_gone"))
    (folder / "stuck").touch()
    getattr(cluster, absence)(2)
    people.delete(prefix="mia_gone")
    assert people.purge() == [cluster.nodes[2]["address"]]
    cluster.resume(2)
    cluster.command("up", "--timeout=20")

    api = Api(cluster, 2)
    with contextlib.closing(api.connection):
        for action, body in ("scan", {}), ("write", rows(["zoe"])):
            _, code, message = api.failure("POST", f"/v1/tables/people/{action}", body)
            assert code == "Unavailable" and "a purge of 'people' that it had missed" in message
        api.post("/v1/tables/other/write", rows(["eve"]))
        assert len(api.rows("/v1/tables/other")) == 6
        assert api.send("GET", "/ready")[0].status == 200
        assert api.address.encode() in api.send("GET", "/v1/tables/people/purge")[1]
        assert [people.run(emails) for _ in range(3)] == [["bob@example.org"]] * 3

        (folder / "stuck").unlink()
        for file in files_with(folder / "segments", "mia_gone"):
            file.unlink(missing_ok=True)
        wait_until(lambda: api.send("POST", "/v1/tables/people/scan", {})[0].status == 200)
    assert not files_with(cluster.folder, "mia_gone")


def test_a_purge_ends_a_job_that_has_spilled_old_records(start_cluster):
    def never_ends(records):
        lines = defaultdict(list)
        for r in records:
            lines[r.n * 7919 % 40_000].append(r.email + str(r.n).ljust(1000, "."))
        while len(lines):
            pass

    cluster = start_cluster(workers=1, job_memory_bytes=64 << 20)
    people = cluster.connect().create_table("people", COLUMNS, KEY)
    people.load(rows(["mia_gone"], 200_000))
    job = people.submit(never_ends)
    wait_until(lambda: any(cluster.folder.glob("*/scratch/*")))
    assert people.delete(prefix="mia_gone").records == 200_000
    people.purge()
    assert not any(cluster.folder.glob("*/scratch/*")) and not files_with(cluster.folder, "_gone@")
    with pytest.raises(chunkwise.SnapshotExpired):
        job.result()


def test_erasing_needs_rights(shared_cluster, db, table):
    people = table(COLUMNS, KEY, rows(["ann"]))
    with chunkwise.connect(shared_cluster.folder, token=db.users.add("eraser")) as theirs:
        db.users.grant("eraser", "read", people.name)
        with pytest.raises(chunkwise.Denied):
            theirs.table(people.name).delete(prefix="ann")
        db.users.grant("eraser", "write", people.name)
        assert theirs.table(people.name).delete(prefix="ann").records == 3
        with pytest.raises(chunkwise.Denied):
            theirs.table(people.name).purge()
