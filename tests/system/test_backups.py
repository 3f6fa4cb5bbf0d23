"""Backups that the nodes write and read themselves: what they add, and what they outlast."""

import contextlib
import itertools
import json
import math
import random
import re
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import pytest
import s3_servers
from faulty_link import FaultyLink
from ledgers import FIXED_RANGES, probe, range_count
from local_cluster import wait_until

import chunkwise
from chunkwise.command import find_program
from chunkwise.transport import Request, Transport

PLACE = "s3://backups/day=1/é & ~x"


@pytest.fixture
def s3(monkeypatch):
    with s3_servers.StandIn() as server:
        s3_servers.use_endpoint(monkeypatch, server.endpoint)
        yield server
        server.shutdown()


def rows(accounts, numbers):
    return [
        {"account": a, "n": n, "note": random.Random(f"{a} {n}").randbytes(50).hex()}
        for a in accounts
        for n in numbers
    ]


def make_table(db, name="t", ranges=8, per_account=10):
    table = db.create_table(name, {"account": "int", "n": "int", "note": "str"}, ("account", "n"))
    if ranges > 1:
        table.presplit([{"account": i * 400 // ranges, "n": 0} for i in range(ranges)], 1 << 60)
    table.write(rows(range(400), range(per_account)))
    return table


def contents(db, name="t"):
    return [repr(tuple(record.values())) for record in db.table(name).scan()]


def check_restore(cluster, place, *words, expected=None):
    db = cluster.connect()
    expected = contents(db) if expected is None else expected
    db.drop_table("t")
    cluster.command("restore", place, "--table=t", *words)
    assert contents(db) == expected


def added_by(done):
    return int(re.search(r"added (\d+) bytes", done.stdout)[1])


def listed(cluster, place):
    return json.loads(cluster.command("backups", "list", place, "--json").stdout)


@contextlib.contextmanager
def started(cluster, *words):
    line = [find_program(), *words, "--dir", cluster.folder]
    with subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as run:
        try:
            yield run
        finally:
            run.kill()


def output_of(run, status=0):
    text = run.communicate(timeout=120)[0]
    assert run.returncode == status, text
    return text


class Gate:
    """Lets so many pages pass, and holds the rest until it is opened."""

    def __init__(self, s3, method, passing):
        self.reached, self.opened, count = threading.Event(), threading.Event(), itertools.count()

        def hold(asked, key):
            if asked == method and key.endswith(".zst") and next(count) >= passing:
                self.reached.set()
                self.opened.wait(120)

        s3.fault = hold

    def wait(self):
        assert self.reached.wait(60)


@pytest.mark.skipif(not s3_servers.WEED.exists(), reason="`./dev clients` installs SeaweedFS")
def test_a_real_server_takes_backups_that_restore_into_another_cluster(
    start_cluster, tmp_path, monkeypatch
):
    with s3_servers.seaweedfs(tmp_path) as endpoint:
        s3_servers.use_endpoint(monkeypatch, endpoint)
        old, new = start_cluster(3, **FIXED_RANGES), start_cluster(1)
        db = old.connect()
        table = make_table(db)
        old.command("backup", PLACE)
        table.write(rows(range(400), [10]))
        table.delete([(a, 3) for a in range(400)])
        old.command("backup", PLACE)
        old.command("backups", "remove", PLACE, 1)
        new.command("restore", PLACE)
        assert contents(new.connect()) == contents(db)
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
        assert "SignatureDoesNotMatch" in old.command("backup", PLACE, check=False).stderr


def test_growth_of_a_hundredth_sends_under_a_twentieth_after_splits_and_merges(start_cluster, s3):
    cluster = start_cluster(3, **FIXED_RANGES)
    db = cluster.connect()
    table = make_table(db, ranges=1, per_account=100)
    cluster.command("backup", PLACE)
    whole = s3.bytes_put
    cluster.command("down")
    cluster.settings.update(range_bytes="1M", snapshot_retention="1s", flush_interval="200ms")
    cluster.up()
    table.write(rows(range(400), [100]))
    wait_until(lambda: range_count(db) > 3)
    cluster.command("backup", PLACE)
    assert s3.bytes_put - whole < whole / 20
    check_restore(cluster, PLACE)


@pytest.mark.parametrize("kind", ["folder", "s3"])
def test_no_record_passes_through_the_command(start_cluster, s3, tmp_path, kind):
    cluster = start_cluster(4, **FIXED_RANGES)
    db = cluster.connect()
    make_table(db)
    expected, requests = contents(db), []
    with contextlib.closing(FaultyLink(cluster, cluster.nodes[0]["address"])) as link:
        link.answer = requests.append
        link.command("backup", PLACE if kind == "s3" else tmp_path)
        db.drop_table("t")
        link.command("restore", PLACE if kind == "s3" else tmp_path)
    assert contents(db) == expected
    assert not [each for each in requests if b"/export?" in each or len(each) > 2000]
    assert probe(cluster, "backup.layer_saved") == probe(cluster, "backup.page_restored") == 8


def test_every_backup_of_a_changing_table_restores_as_others_are_removed(start_cluster, tmp_path):
    cluster = start_cluster(1, range_bytes="48K", snapshot_retention="1s", flush_interval="100ms")
    db, draw = cluster.connect(), random.Random(1)
    columns = {"v": "float?", "k": "str", "d": "decimal", "b": "bytes?", "f": "bool?"}
    table = db.create_table("t", columns, ("d", "k"))
    choices = {"v": [None, 0.0, -0.0, math.nan], "b": [None, b"", b"\0"], "f": [None, False, True]}

    def key():
        return {"d": Decimal(draw.choice(["1.5", "1.50", "2"])), "k": str(draw.randrange(1500))}

    def write(count):
        table.write([key() | {c: draw.choice(v) for c, v in choices.items()} for _ in range(count)])

    write(3000)
    states = {}
    for number in range(1, 31):
        if number == 5:
            table.add_column("later", "int?")
            choices["later"] = [None, 0]
        write(3000 if number == 25 else draw.choice([1, 30]))
        table.update([key() | {"v": float(number)} for _ in range(5)])
        table.delete([key() for _ in range(40_000 if number == 27 else 10)])
        cluster.command("backup", tmp_path, *["--through-client"][: number % 3 == 0])
        states[number] = contents(db)
    (tmp_path / "notes.txt").write_text("not a backup's")
    for removed in [], [1, 2, 3, 20, 29], ["--keep=2"]:
        cluster.command("backups", "remove", tmp_path, *removed)
        left = [entry["backup"] for entry in listed(cluster, tmp_path)]
        for number in left[:: -3 if len(left) > 2 else 1]:
            check_restore(cluster, tmp_path, f"--backup={number}", expected=states[number])
    assert left == [28, 30] and (tmp_path / "notes.txt").exists()
    assert {int(file.name.split("-")[0]) for file in tmp_path.glob("*.zst")} <= {27, 28, 29, 30}
    refused = cluster.command("restore", tmp_path, "--backup=3", check=False)
    assert "has no backup 3" in refused.stderr


def test_backups_of_chosen_tables_do_not_push_out_the_others(start_cluster, tmp_path):
    cluster = start_cluster(1)
    for name in "tu":
        make_table(cluster.connect(), name, ranges=1)
    assert "no table 'v'" in cluster.command("backup", tmp_path, "--table=v", check=False).stderr
    whole = added_by(cluster.command("backup", tmp_path))
    assert added_by(cluster.command("backup", tmp_path, "--table=t")) == 0
    assert added_by(cluster.command("backup", tmp_path, "--table=t", "--full")) == whole / 2
    cluster.command("backups", "remove", tmp_path, "--keep=1")
    left = [(entry["backup"], entry["records"]) for entry in listed(cluster, tmp_path)]
    assert left == [(1, 8000), (3, 4000)]
    assert added_by(cluster.command("backup", tmp_path)) == 0


@pytest.mark.parametrize("is_made_anew", [False, True])
def test_keep_spares_the_last_backups_of_a_dropped_table(start_cluster, tmp_path, is_made_anew):
    cluster = start_cluster(1)
    db = cluster.connect()
    make_table(db, ranges=1)
    expected = contents(db)
    for number in range(1, 7):
        if number == 4:
            db.drop_table("t")
            make_table(db, "t" if is_made_anew else "u", ranges=1, per_account=1)
        cluster.command("backup", tmp_path)
        done = cluster.command("backups", "remove", tmp_path, "--keep=2")
    assert [entry["backup"] for entry in listed(cluster, tmp_path)] == [2, 3, 5, 6]
    assert "removed backup 4\n" in done.stdout and "backup 3 stays for t," in done.stderr
    db.drop_table("t" if is_made_anew else "u")
    cluster.command("restore", tmp_path, "--backup=3")
    assert contents(db) == expected


@pytest.mark.parametrize("way", [[], ["--through-client"]], ids=["by nodes", "by command"])
def test_a_backup_finds_one_bad_bit_in_any_file_that_it_builds_on(start_cluster, tmp_path, way):
    cluster = start_cluster(1, **FIXED_RANGES)
    db = cluster.connect()
    table = make_table(db, ranges=2, per_account=3)
    cluster.command("backup", tmp_path / "sound")
    db.drop_table("t")
    table = make_table(db, ranges=5, per_account=3)  # So that each old layer spans ranges.
    table.delete([(0, 0)])
    table.write(rows([399], [5]))
    cluster.command("backup", tmp_path / "sound")
    files = [file for file in (tmp_path / "sound").iterdir() if file.suffix in (".zst", ".keys")]
    assert len(files) == 7
    for file in files:
        place = shutil.copytree(tmp_path / "sound", tmp_path / file.name)
        data = bytearray(file.read_bytes())
        data[len(data) // 2] ^= 1
        (place / file.name).write_bytes(data)
        assert "is damaged" in cluster.command("backup", place, *way).stderr
        check_restore(cluster, place)


def test_a_backup_does_not_build_on_files_that_are_lost(start_cluster, tmp_path):
    cluster = start_cluster(1, **FIXED_RANGES)
    make_table(cluster.connect())
    cluster.command("backup", tmp_path)
    for pattern in "1-*.zst", "2-*.keys", "3-*.list":
        file = next(tmp_path.glob(pattern))
        if file.suffix == ".zst":
            file.unlink()
        else:
            file.write_bytes(file.read_bytes()[::-1])
        assert "damaged" in cluster.command("backup", tmp_path).stderr
        check_restore(cluster, tmp_path)
    (tmp_path / "catalog.json").write_text("{")
    assert "catalog.json is damaged" in cluster.command("backup", tmp_path, check=False).stderr
    (tmp_path / "backup.json").replace(tmp_path / "catalog.json")
    assert added_by(cluster.command("backup", tmp_path)) == 0


@pytest.mark.parametrize(
    "storage, suffixes",
    [
        ("GLACIER", ".zst"),
        ("DEEP_ARCHIVE", (".zst", ".keys", ".list")),
        ("INTELLIGENT_TIERING", ".zst"),
        ("INTELLIGENT_TIERING", (".zst", ".keys", ".list")),
    ],
)
def test_archived_files_are_saved_anew_and_can_be_removed(start_cluster, s3, storage, suffixes):
    cluster = start_cluster(1, **FIXED_RANGES)
    make_table(cluster.connect(), ranges=2)
    cluster.command("backup", PLACE)
    s3.archived = {key: storage for key in s3.objects if key.endswith(suffixes)}
    warnings = cluster.command("backup", PLACE).stderr
    check_restore(cluster, PLACE)
    assert "is archived" in warnings
    cluster.command("backups", "remove", PLACE, "--keep=1")
    assert not s3.archived.keys() & s3.objects.keys()


def test_only_tiered_files_are_asked_for_their_tier(start_cluster, s3):
    cluster, asked = start_cluster(1, **FIXED_RANGES), []
    make_table(cluster.connect(), ranges=2)
    s3.fault = lambda method, key: asked.append(key) if method == "HEAD" else None
    cluster.command("backup", PLACE)
    assert added_by(cluster.command("backup", PLACE)) == 0 and not asked
    s3.storage = "INTELLIGENT_TIERING"
    assert added_by(cluster.command("backup", PLACE)) == 0
    assert sorted(key.rpartition(".")[2] for key in asked) == ["keys", "keys", "list", "zst", "zst"]
    s3.fault = lambda method, key: 403 if method == "HEAD" else None
    assert "cannot HEAD" in cluster.command("backup", PLACE, check=False).stderr


def test_a_malformed_listing_is_asked_for_again(start_cluster, s3):
    cluster = start_cluster(1, **FIXED_RANGES)
    make_table(cluster.connect(), ranges=2)
    cluster.command("backup", PLACE)
    endless = b"<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"
    replies = [b"<ListBucketRes", None, b"", None, endless]
    s3.fault = lambda method, key: replies.pop() if replies and not key else None
    assert added_by(cluster.command("backup", PLACE)) == 0 and not replies


def test_a_folder_that_the_nodes_cannot_see_is_filled_through_the_command(
    start_cluster, tmp_path, monkeypatch
):
    (nodes_own := tmp_path / "node/b").mkdir(parents=True)
    monkeypatch.chdir(nodes_own.parent)
    cluster = start_cluster(3)
    make_table(cluster.connect())
    cluster.command("backup", nodes_own)
    before, saved = sorted(nodes_own.iterdir()), probe(cluster, "backup.layer_saved")
    monkeypatch.chdir(tmp_path)
    place = "/proc/self/cwd/b"  # Which is another folder for the nodes.
    assert "pass through this command" in cluster.command("backup", place).stderr
    check_restore(cluster, place)
    assert sorted(nodes_own.iterdir()) == before and probe(cluster, "backup.layer_saved") == saved


def test_requests_that_fail_or_lose_their_replies_are_made_again(start_cluster, s3, monkeypatch):
    monkeypatch.setenv("AWS_SESSION_TOKEN", "session/token=" * 100)
    cluster = start_cluster(1, **FIXED_RANGES)
    make_table(cluster.connect(), ranges=2)
    faults, seen = itertools.cycle(["lose", 503, "lose", 500, 400, 409]), set()

    def fail_once(method, key):
        if (method, key) not in seen:
            seen.add((method, key))
            return "lose" if key.endswith("catalog.json") else next(faults)
        if key.endswith(".list"):
            seen.discard(("PUT", key.rpartition("/")[0] + "/catalog.json"))

    s3.fault = fail_once
    cluster.command("backup", PLACE)
    assert [entry["backup"] for entry in listed(cluster, PLACE)] == [1]
    check_restore(cluster, PLACE)


def test_only_administrators_name_a_place_and_its_keys_are_kept_nowhere(
    start_cluster, s3, monkeypatch
):
    cluster = start_cluster(1, log_level="debug")
    db = cluster.connect()
    make_table(db)
    token = db.users.add("ann")
    db.users.grant("ann", "admin", "t")
    body = json.dumps({"place": {"url": PLACE, "secret": s3_servers.SECRET}}).encode()
    with contextlib.closing(Transport(lambda: [cluster.nodes[0]["address"]], token, None)) as ann:
        for action in "save-layer", "restore-page":
            with pytest.raises(chunkwise.Denied):
                ann.call(Request("POST", f"/v1/tables/t/{action}", body), 30, 30)

    def refusal(place=PLACE):
        return cluster.command("backup", place, check=False).stderr

    s3.fault = lambda method, key: 403 if key.endswith(".zst") else None
    assert "AccessDenied" in refusal()
    s3.fault = lambda method, key: 403 if method == "DELETE" else None
    cluster.command("backup", PLACE)
    assert "NoSuchBucket" in refusal("s3://other/x")
    assert "a folder, or s3://" in refusal("gs://backups/x")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
    assert "SignatureDoesNotMatch" in refusal() and s3_servers.KEY_ID not in refusal()
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    assert "needs AWS_ACCESS_KEY_ID" in refusal()
    assert "s3://backups/day=1" in cluster.command("audit", "--json").stdout
    cluster.command("down")
    stored = b"".join(file.read_bytes() for file in cluster.folder.rglob("*") if file.is_file())
    assert s3_servers.SECRET.encode() not in stored and s3_servers.KEY_ID.encode() not in stored


def test_a_paused_backup_is_taken_over_and_does_no_harm_when_it_wakes(start_cluster, s3):
    cluster = start_cluster(1, **FIXED_RANGES)
    table = make_table(cluster.connect())
    gate = Gate(s3, "PUT", passing=6)
    with started(cluster, "backup", PLACE) as first:
        gate.wait()
        assert "another backup is writing" in cluster.command("backup", PLACE, check=False).stderr
        wait_until(
            lambda: any(e["added_bytes"] > s3.bytes_put * 0.9 for e in listed(cluster, PLACE))
        )
        first.send_signal(signal.SIGSTOP)
        assert probe(cluster, "backup.layer_saved") <= 6
        gate.opened.set()
        wait_until(lambda: probe(cluster, "backup.layer_saved") == 8)
        sent = s3.bytes_put
        table.delete([(a, 0) for a in range(0, 400, 10)])
        cluster.command("backup", PLACE)
        assert s3.bytes_put - sent < sent / 2
        cluster.command("backups", "remove", PLACE)
        first.send_signal(signal.SIGCONT)
        assert "another command took" in output_of(first, status=1)
    assert [entry["finished"] for entry in listed(cluster, PLACE)] == [True]
    check_restore(cluster, PLACE)


def test_a_full_backup_keeps_no_deleted_record_that_a_killed_one_had_saved(start_cluster, s3):
    cluster = start_cluster(1, **FIXED_RANGES)
    table = make_table(cluster.connect())
    gate = Gate(s3, "PUT", passing=7)
    with started(cluster, "backup", PLACE):
        gate.wait()
        wait_until(lambda: sum(name.endswith(".keys") for name in list(s3.objects)) == 7)
        layers = sum(len(s3.objects[n]) for n in list(s3.objects) if n.endswith((".zst", ".keys")))
        wait_until(lambda: any(e["added_bytes"] == layers for e in listed(cluster, PLACE)))
    early = {name for name in list(s3.objects) if name.endswith(".zst")}
    gate.opened.set()
    erased = rows([0, 399], [0])
    table.delete([(row["account"], row["n"]) for row in erased])
    cluster.command("backup", PLACE, "--full")
    cluster.command("backups", "remove", PLACE)
    pages = {name: page for name, page in s3.objects.items() if name.endswith(".zst")}
    text = subprocess.check_output(["zstd", "-dc"], input=b"".join(pages.values()))
    assert table.get((0, 1)).note.encode() in text
    assert not any(row["note"].encode() in text for row in erased)
    assert len(early & pages.keys()) >= 5
    check_restore(cluster, PLACE)


def test_a_killed_restore_goes_on_where_it_stopped(start_cluster, s3):
    cluster = start_cluster(1, **FIXED_RANGES)
    db = cluster.connect()
    for name in "tu":
        make_table(db, name)
    expected = contents(db)
    cluster.command("backup", PLACE)
    for name in "tu":
        db.drop_table(name)
    gate = Gate(s3, "GET", passing=13)
    with started(cluster, "restore", PLACE):
        wait_until(lambda: probe(cluster, "backup.page_restored") == 13)
    assert db.tables() == []
    s3.fault = lambda method, key: None
    assert "going on" in cluster.command("restore", PLACE).stdout
    assert probe(cluster, "backup.page_restored") == 16
    gate.opened.set()
    assert contents(db) == contents(db, "u") == expected


@pytest.mark.parametrize("command, fault", [("backup", "pause"), ("restore", "kill")])
def test_a_node_may_be_lost_meanwhile(start_cluster, s3, command, fault):
    cluster = start_cluster(4, **FIXED_RANGES)
    db = cluster.connect()
    table = make_table(db, ranges=20)
    expected = contents(db)
    if command == "restore":
        cluster.command("backup", PLACE)
        db.drop_table("t")
    gate = Gate(s3, "PUT" if command == "backup" else "GET", passing=4)
    with started(cluster, command, PLACE) as run:
        gate.wait()
        if command == "backup":
            table.write(rows(range(400), [99]))
        getattr(cluster, fault)(0)
        gate.opened.set()
        output_of(run)
    cluster.resume(0)
    if command == "backup":
        check_restore(cluster, PLACE, expected=expected)
    assert contents(db) == expected


def test_after_a_drop_only_the_tables_that_changed_are_read_again(start_cluster, tmp_path):
    cluster = start_cluster(1, **FIXED_RANGES)
    db = cluster.connect()
    tables = {name: make_table(db, name, ranges=1) for name in ("t", "still", "day")}
    aged = db.create_table("aged", {"at": "int"}, "at")
    aged.write([{"at": int(time.time()) - 7200}])
    link = FaultyLink(cluster, cluster.nodes[0]["address"])
    with ThreadPoolExecutor(1) as pool, contextlib.closing(link):
        link.catch(b"/day/save-layer")
        backing_up = pool.submit(link.command, "backup", tmp_path)
        caught = link.caught()
        wait_until(lambda: probe(cluster, "backup.layer_saved") == 3)
        tables["t"].write(rows([1], [77]))
        cluster.command("retention", "aged", "--keep=1h", "--column=at", "--unit=s")
        wait_until(lambda: not contents(db, "aged"))
        db.drop_table("day")
        caught.cut()
        assert "saved 0 records of aged" in backing_up.result()
    assert probe(cluster, "backup.layer_saved") == 5
    check_restore(cluster, tmp_path)


def test_a_paced_backup_outlasts_its_snapshots_retention_and_its_ranges(start_cluster, tmp_path):
    settings = {"snapshot_retention": "2s", "flush_interval": "200ms", "range_bytes": "256K"}
    cluster = start_cluster(4, backup_bytes_per_second="32K", **settings)
    db = cluster.connect()
    table = make_table(db, ranges=40, per_account=15)
    expected, began = contents(db), time.monotonic()
    with started(cluster, "backup", tmp_path) as run:
        wait_until(lambda: probe(cluster, "backup.layer_saved"))
        cluster.command("drain", cluster.nodes[3]["address"])
        table.write(rows(range(400), range(15, 150)))
        table.delete([(a, n) for a in range(400) for n in range(15)])
        output_of(run)
    assert time.monotonic() - began > 4
    other = start_cluster(1)
    other.command("restore", tmp_path)
    assert contents(other.connect()) == expected
