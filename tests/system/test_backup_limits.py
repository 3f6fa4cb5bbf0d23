"""Whatever a backup wrote can be restored."""

import contextlib
import fcntl
import http.client
import json
import os
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from faulty_link import FaultyLink, connect_to
from ledgers import FIXED_RANGES, probe, transport_to

from chunkwise.batches import pack_batch
from chunkwise.command import run_program
from chunkwise.loading import load_pages
from chunkwise.transport import Request

pytestmark = pytest.mark.bursts

MIB = 1 << 20
TEXTS = [f"merchant {n} ".ljust(1 << 16, ".") for n in range(3)]
REPEATS = 2_500  # So 156 MiB written out, which is more than one batch may have.


def repeating():
    return ({"id": n, "about": TEXTS[n % 3]} for n in range(REPEATS))


def summary(records):
    return [(record.id, len(record.about), record.about[:10]) for record in records]


SUMMARY = [(n, 1 << 16, f"merchant {n % 3}") for n in range(REPEATS)]


def post(cluster, path, body, **query):
    body = body if isinstance(body, bytes) else json.dumps(body).encode()
    with contextlib.closing(transport_to(cluster, 0)) as transport:
        transport.call(Request("POST", path, body, query), 120, 120)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1, node_memory_bytes="3G")


def restored(cluster, name, folder):
    cluster.command("backup", folder / "backup")
    db = cluster.connect()
    db.drop_table(name)
    cluster.command("restore", folder / "backup")
    return db.table(name)


def test_repeated_text_is_restored_from_pages_that_load_as_they_are(cluster, tmp_path):
    db = cluster.connect()
    db.create_table("t", {"id": "int", "about": "str"}, "id").load(repeating())
    assert restored(cluster, "t", tmp_path).run(summary) == SUMMARY

    copy = db.create_table("copy", {"id": "int", "about": "str"}, "id")
    pages = sorted((tmp_path / "backup").glob("*.zst"))
    for number, page in enumerate(pages):
        post(cluster, "/v1/tables/copy/import", page.read_bytes(), load=7, page=number)
    post(cluster, "/v1/tables/copy/commit", b"", load=7, pages=len(pages))
    assert copy.run(summary) == SUMMARY


def test_an_earlier_release_s_page_of_repeated_text_is_restored(cluster):
    cluster.command("restore", Path(__file__).parent / "stored_backups" / "0.2-repeated-text")
    assert cluster.connect().table("t").run(summary) == SUMMARY


def test_the_largest_record_is_restored_after_others_and_with_an_added_column(cluster, tmp_path):
    names = [f"c{n}" for n in range(8)]
    table = cluster.connect().create_table("t", {"k": "int"} | dict.fromkeys(names, "bytes?"), "k")
    table.write([{"k": n, "c0": os.urandom(MIB)} for n in range(20)])
    largest = {name: os.urandom(16 * MIB - 5) for name in names}  # With its key and codes, 128 MiB.
    table.write([{"k": 100} | largest], timeout=120)
    table.add_column("later", "decimal?")
    table = restored(cluster, "t", tmp_path)
    assert [record.k for record in table.scan(["k"])] == [*range(20), 100]
    record = table.get(100)
    assert all(record[name] == largest[name] for name in names) and record.later is None


@pytest.mark.bursts(stall_limit=1)
def test_a_table_with_more_cuts_than_a_request_takes_is_restored(cluster, tmp_path):
    table = cluster.connect().create_table("t", {"k": "str"}, "k")
    keys = [{"k": f"{n:06}".ljust(4000, "x")} for n in range(3300)]
    post(cluster, "/v1/tables/t/presplit", keys, ranges=3300)
    table.write(keys[::300])
    assert [dict(record.items()) for record in restored(cluster, "t", tmp_path).scan()] == keys[
        ::300
    ]


def test_a_backup_does_not_share_its_folder(cluster, tmp_path):
    other_backup = os.open(tmp_path, os.O_RDONLY)
    try:
        fcntl.flock(other_backup, fcntl.LOCK_EX)
        refused = cluster.command("backup", tmp_path, check=False)
    finally:
        os.close(other_backup)
    assert refused.returncode != 0 and "another backup is writing" in refused.stderr
    assert not list(tmp_path.iterdir())


def test_a_backup_begins_again_if_a_table_is_dropped_under_it(cluster, tmp_path):
    db = cluster.connect()
    archive, day = (db.create_table(name, {"n": "int"}, "n") for name in ("archive", "day"))
    day.write([{"n": 1}])
    link = FaultyLink(cluster, cluster.nodes[0]["address"])
    with ThreadPoolExecutor(1) as pool, contextlib.closing(link):
        link.catch(b"/day/save-layer")
        backing_up = pool.submit(link.command, "backup", tmp_path / "backup")
        caught = link.caught()
        archive.write([{"n": 1}])
        db.drop_table("day")
        caught.cut()
        assert "day was dropped meanwhile" in backing_up.result()
    db.drop_table("archive")
    cluster.command("restore", tmp_path / "backup")
    assert {t.name: [r.n for r in t.scan()] for t in db.tables()} == {"archive": [1]}
    assert len(list((tmp_path / "backup").glob("*.zst"))) == 1


def test_a_table_of_very_many_pages_is_restored_in_several_loads(start_cluster, tmp_path):
    cluster = start_cluster(1, **FIXED_RANGES)
    table = cluster.connect().create_table("t", {"n": "int"}, "n")
    post(cluster, "/v1/tables/t/presplit", [[n] for n in range(2_001)], ranges=2_001)
    numbers = list(range(2_001))
    table.write([{"n": n} for n in numbers])
    assert [record.n for record in restored(cluster, "t", tmp_path).scan()] == numbers
    assert probe(cluster, "ingest.load_committed") == 2


def test_a_page_may_take_longer_to_arrive_than_the_default_timeout(start_cluster, tmp_path):
    cluster = start_cluster(1, node_memory_bytes="3G", **FIXED_RANGES)
    db = cluster.connect()
    rows = [{"id": n, "data": os.urandom(MIB)} for n in range(20)]
    db.create_table("t", {"id": "int", "data": "bytes"}, "id").write(rows)
    cluster.command("backup", tmp_path / "backup")
    db.drop_table("t")

    def pump(source, sink, bytes_a_second):
        with contextlib.suppress(OSError), source:
            while data := source.recv(1 << 16):
                time.sleep(len(data) / bytes_a_second)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    def serve():
        with contextlib.suppress(OSError):
            while True:
                near, far = server.accept()[0], connect_to(cluster.nodes[0]["address"])
                for ends in (near, far, 20 * MIB / 32), (far, near, 1e9):
                    threading.Thread(target=pump, args=ends, daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as server:
        threading.Thread(target=serve, daemon=True).start()
        address = f"--address=127.0.0.1:{server.getsockname()[1]}"
        run_program(
            "restore",
            tmp_path / "backup",
            "--through-client",
            address,
            f"--credentials={cluster.folder}",
        )
    assert list(db.table("t").scan()) == rows


def test_an_old_backup_keeps_its_snapshot_through_a_stall(start_cluster):
    cluster = start_cluster(1, snapshot_retention="8s")
    table = cluster.connect().create_table("t", {"n": "int"}, "n")
    snapshot = table.write([{"n": 1}]).snapshot

    def export():
        post(cluster, "/v1/tables/t/export", {"id": table_id}, snapshot=snapshot)

    def read_a_newer_snapshot():
        newer = table.write([{"n": 1}]).snapshot
        table.write([{"n": 1}])
        table.get(1, snapshot=newer)

    with contextlib.closing(transport_to(cluster, 0)) as transport:
        table_id = transport.get_json("/v1/tables/t")["id"]
    began = time.monotonic()
    while (age := time.monotonic() - began) < 14:
        if age < 10:
            export()
        read_a_newer_snapshot()
        time.sleep(0.1)
    export()


@pytest.mark.parametrize("action", ["export", "scan"])
def test_a_page_that_creeps_out_keeps_its_snapshot(start_cluster, action):
    cluster = start_cluster(1, snapshot_retention="2s")
    db = cluster.connect()
    table = db.create_table("t", {"n": "int", "data": "bytes"}, "n")
    snapshot = table.write([{"n": n, "data": os.urandom(MIB)} for n in range(21)]).snapshot
    with contextlib.closing(transport_to(cluster, 0)) as transport:
        table_id = transport.get_json("/v1/tables/t")["id"]
    body = json.dumps({"id": table_id} if action == "export" else {"limit": 20})
    with contextlib.closing(http.client.HTTPConnection(cluster.nodes[0]["address"])) as link:
        path = f"/v1/tables/t/{action}?snapshot={snapshot}"
        link.request("POST", path, body, {"Authorization": f"Bearer {cluster.token}"})
        page = link.getresponse()
        for _ in range(32):
            assert page.read(4096)
            table.write([{"n": -1, "data": b""}])
            time.sleep(0.25)
        page.read()
    assert table.get(0, snapshot=snapshot) is not None


WAYS = pytest.mark.parametrize("way", [[], ["--through-client"]], ids=["by nodes", "by command"])


def sums(records):
    return sum(r.id for r in records), [(r.id, r.c0) for r in records if r.c0 is not None]


@WAYS
def test_a_backup_of_0_4_is_restored_after_new_columns_and_with_a_grown_record(cluster, way):
    """stored_backups/README.md says how it was made."""
    cluster.command("restore", Path(__file__).parent / "stored_backups" / "0.4-grown", *way)
    db = cluster.connect()
    widened = db.table("widened")
    assert len(widened.columns) == 302 and len(widened) == 49_999
    assert widened.run(sums) == (sum(range(50_000)) - 7, [(3, 0.5)])
    grown = dict(db.table("grown").get(1))
    assert grown == {"id": 1} | {f"c{n}": bytes([n]) * (15 * MIB) for n in range(9)}


@pytest.mark.bursts(stall_limit=1)
def test_a_record_that_has_grown_past_any_message_is_restored(cluster, tmp_path):
    fields = {f"c{n}": os.urandom(16 * MIB) for n in range(17)}
    table = cluster.connect().create_table("t", dict.fromkeys(fields, "bytes") | {"k": "str"}, "k")
    table.write([dict.fromkeys(fields, b"small") | {"k": k} for k in "abc"])
    pages = [pack_batch({"k": "str", c: "bytes"}, [{"k": "b", c: v}]) for c, v in fields.items()]
    load_pages(table._transport, "/v1/tables/t", table.id, pages, 120, update=1)
    table = restored(cluster, "t", tmp_path)
    for name, value in fields.items():
        assert [r[name] for r in table.scan([name], timeout=120)] == [b"small", value, b"small"]


def test_a_backup_is_refused_where_a_node_would_remove_it(cluster, tmp_path):
    scratch = Path(cluster.nodes[0]["dir"], "scratch")
    scratch.mkdir(exist_ok=True)
    (tmp_path / "link").symlink_to(scratch)
    for place in scratch / "a" / "b", tmp_path / "link" / "b":
        assert "belongs to a node" in cluster.command("backup", place, check=False).stderr


def test_a_user_without_a_token_is_left_alone_too(start_cluster, tmp_path):
    old, new = start_cluster(1), start_cluster(1)
    for each in old, new:
        each.command("user", "add", "ann")
    old.command("grant", "ann", "read", "*")
    old.command("backup", tmp_path)
    new.command("token", "revoke", "ann", "all")
    assert "ann is left alone" in new.command("restore", tmp_path).stderr
    assert [user.rights for user in new.connect().users.list()] == [{}]


def test_a_backup_of_a_table_that_was_made_anew_reads_its_old_layers_in_turn(
    start_cluster, tmp_path
):
    def page(number):
        return {"url": f"{number:09}" + "/x" * 1000}

    cluster, records = start_cluster(1, node_memory_bytes="256M", range_bytes="3M"), 250_000
    db = cluster.connect()
    table = db.create_table("pages", {"url": "str"}, "url")
    table.presplit([page(n) for n in range(0, records, 100)], records * 2020)
    for first in range(0, records, 1000):
        table.write(map(page, range(first, first + 1000)))
    cluster.command("backup", tmp_path / "backups")
    db.drop_table("pages")
    db.create_table("pages", {"url": "str"}, "url").write([page(7)])
    cluster.command("restart")  # So that the peak is this backup's.
    cluster.command("backup", tmp_path / "backups")
    status = Path(f"/proc/{cluster.nodes[0]['pid']}/status").read_text()
    assert int(status.split("VmHWM:")[1].split()[0]) << 10 < 1.5 * 256 * MIB
    db.drop_table("pages")
    cluster.command("restore", tmp_path / "backups")
    assert [dict(record) for record in db.table("pages").scan()] == [page(7)]
