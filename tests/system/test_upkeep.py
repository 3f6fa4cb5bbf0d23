"""Backup and restore, retention, new columns and rolling restarts, on real processes."""

import json
import socket
import struct
import threading
import time
import urllib.error
import urllib.request
from datetime import datetime, timezone
from decimal import Decimal

import pytest
from local_cluster import wait_until


def call(cluster, method, path, body=None, node=0, headers=()):
    """Returns the reply's JSON and headers, of an error too."""
    request = urllib.request.Request(
        f"http://{cluster.nodes[node]['address']}{path}",
        None if body is None else json.dumps(body).encode(),
        {"Authorization": f"Bearer {cluster.token}", **dict(headers)},
        method=method,
    )
    try:
        reply = urllib.request.urlopen(request, timeout=60)
    except urllib.error.HTTPError as error:
        reply = error
    with reply:
        return json.load(reply), reply.headers


def total(records):
    return sum(record.value for record in records)


def test_a_backup_under_writes_restores_one_snapshot_into_another_cluster(start_cluster, tmp_path):
    old = start_cluster(4, range_bytes="256K")
    db = old.connect()
    columns = {"id": "int", "value": "int", "text": "str?", "at": "timestamp", "sum": "decimal"}
    table = db.create_table("mixed", columns, ["id"])
    db.create_table("empty", {"id": "bytes"}, ["id"])
    now = datetime.now(timezone.utc)

    def rows(keys, value):
        return [
            {
                "id": i,
                "value": value,
                "text": f"é{i}" if i % 3 else None,
                "at": now,
                "sum": Decimal("1.50"),
            }
            for i in keys
        ]

    table.write(rows(range(40_000), 0))
    wait_until(lambda: call(old, "GET", "/v1/tables/mixed")[0]["ranges"] > 4)
    call(old, "POST", "/v1/users", {"name": "ann"})
    call(old, "POST", "/v1/users/ann/grant", {"table": "mixed", "right": "write"})
    stop = threading.Event()

    def keep_writing():
        while not stop.is_set():
            table.write(rows(range(0, 40_000, 1000), time.monotonic_ns()))

    writer = threading.Thread(target=keep_writing)
    writer.start()
    try:
        snapshot = int(old.command("backup", tmp_path / "b").stdout.split()[-1])
    finally:
        stop.set()
        writer.join()

    new = start_cluster(3)
    page = max((tmp_path / "b").glob("*.zst"), key=lambda file: file.stat().st_size)
    sound = page.read_bytes()
    page.write_bytes(sound[:-1])
    assert f"{page} is damaged" in new.command("restore", tmp_path / "b", check=False).stderr
    assert new.status()["tables"] == []
    page.write_bytes(sound)
    assert "restored 40000 records into mixed" in new.command("restore", tmp_path / "b").stdout
    restored = new.connect()
    assert list(restored.table("mixed").scan()) == list(table.scan(snapshot=snapshot))
    assert list(restored.table("empty").scan()) == []
    (user,) = call(new, "GET", "/v1/users")[0]["users"]
    assert (user["name"], user["rights"], user["tokens"]) == ("ann", {"mixed": "write"}, [])
    assert "already a table" in new.command("restore", tmp_path / "b", check=False).stderr
    assert len(new.status()["tables"]) == 2


def test_old_records_expire_at_one_snapshot(shared_cluster, table):
    now = int(time.time())
    times = [now - 7200, now - 60, None]
    events = table({"id": "int", "ts": "int?", "value": "int"}, ["id"])
    ack = events.write([{"id": i, "ts": times[i % 3], "value": 10 ** (i % 3)} for i in range(3000)])
    path = f"/v1/tables/{events.name}"
    rule = {"column": "ts", "keep_seconds": 3600}
    assert "'unit'" in str(call(shared_cluster, "POST", f"{path}/retention", rule)[0])
    call(shared_cluster, "POST", f"{path}/retention", {**rule, "unit": "s"})
    expiry = wait_until(
        lambda: call(shared_cluster, "GET", path)[0]["retention"].get("last_expiry")
    )
    assert events.run(total) == 110_000
    assert events.get(0) is None
    for snapshot in (ack.snapshot, expiry["snapshot"] - 1):
        assert events.submit(total, snapshot=snapshot).result() == 111_000
    assert call(shared_cluster, "DELETE", f"{path}/retention")[0]["retention"] is None
    events.write([{"id": 0, "ts": times[0], "value": 1}])
    assert events.run(total) == 110_001


def test_a_new_column_is_none_in_older_records(shared_cluster, db, table):
    def notes(records):
        return [(record.id, record.note) for record in records]

    old = table({"id": "int"}, ["id"], [{"id": 1}])
    path = f"/v1/tables/{old.name}/columns"
    assert "must allow None" in str(
        call(shared_cluster, "POST", path, {"name": "note", "type": "str"})[0]
    )
    call(shared_cluster, "POST", path, {"name": "note", "type": "str?"})
    old.write([{"id": 2}])
    db.table(old.name).write([{"id": 3, "note": "new"}])
    assert db.table(old.name).run(notes) == [(1, None), (2, None), (3, "new")]


@pytest.mark.parametrize("later", [0, 10**6])
def test_a_client_that_only_writes_notices_lost_history(shared_cluster, table, later):
    events = table({"id": "int"}, ["id"])
    path = f"/v1/tables/{events.name}/write"
    ack, headers = call(shared_cluster, "POST", path, [{"id": 1}])
    epoch, digest = map(int, headers["Chunkwise-Seen"].split("."))
    assert epoch >= ack["snapshot"]
    seen = {"Chunkwise-Seen": headers["Chunkwise-Seen"]}
    assert "snapshot" in call(shared_cluster, "POST", path, [{"id": 2}], 1, seen)[0]
    other = {"Chunkwise-Seen": f"{epoch + later}.{digest ^ (1 << 40)}"}
    assert "has lost history" in str(call(shared_cluster, "POST", path, [{"id": 3}], 1, other)[0])
    assert [record["id"] for record in events.scan()] == [1, 2]


def test_a_node_may_stop_only_while_the_others_are_whole(start_cluster):
    cluster = start_cluster(3)
    cluster.connect().create_table("t", {"id": "int"}, ["id"]).write([{"id": 1}])

    def can_stop(node):
        asked = {"address": cluster.nodes[node]["address"]}
        return call(cluster, "POST", "/v1/can-stop", asked)[0].get("safe")

    wait_until(lambda: can_stop(1))
    cluster.kill(2)
    wait_until(lambda: can_stop(1) is False)
    assert can_stop(2)
    cluster.up()
    wait_until(lambda: can_stop(1))


def test_a_peer_with_no_protocol_in_common_is_refused_by_name(shared_cluster):
    name = b"newer:7000"
    greeting = struct.pack("<IIQI", 99, 98, 0, len(name)) + name + struct.pack("<I", 0)
    host, port = shared_cluster.nodes[0]["address"].split(":")
    with socket.create_connection((host, int(port)), timeout=30) as peer:
        peer.sendall(b"\x01" + struct.pack("<H", len(greeting)) + greeting)
        while peer.recv(4096):
            pass
    refusal = "newer:7000 speaks versions 98 to 99"
    wait_until(
        lambda: any(refusal in log.read_text() for log in shared_cluster.folder.rglob("*.log"))
    )
