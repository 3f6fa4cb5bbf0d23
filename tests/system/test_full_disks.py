"""A cluster whose disks are all full can still drop a table, and then goes on."""

import contextlib
import http.client
import json
import os
import shutil
import subprocess
import time
from pathlib import Path

import chunkwise
import pytest
from chunkwise.command import find_program
from ledgers import connect_through
from local_cluster import wait_until
from test_backups_after_purges import checksum


@contextlib.contextmanager
def small_disk(folder, size):
    if subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", folder]).returncode:
        pytest.skip("this user cannot mount a small file system")
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", folder], check=True)


@contextlib.contextmanager
def on_small_disks(cluster, tmp_path, size):
    cluster.command("down")
    with contextlib.ExitStack() as mounts:
        for number, node in enumerate(cluster.nodes):
            copy = shutil.copytree(node["dir"], tmp_path / str(number))
            mounts.enter_context(small_disk(node["dir"], size))
            shutil.copytree(copy, node["dir"], dirs_exist_ok=True)
        cluster.up()
        yield cluster
        cluster.command("down")


@pytest.fixture
def cluster(start_cluster, tmp_path):
    """Each node's folder is a file system of 24 MiB."""
    cluster = start_cluster(3, flush_interval="2s", snapshot_retention="1s")
    with on_small_disks(cluster, tmp_path, "24m"):
        yield cluster


def write_megabytes(table, count, timeout):
    for batch in range(2 * count):
        rows = [{"id": batch * 100 + i, "s": os.urandom(5000)} for i in range(100)]
        table.write(rows, timeout=timeout)


@pytest.mark.parametrize("filled_by", ["writes", "another program"])
def test_drop_frees_space(cluster, filled_by):
    db = cluster.connect()
    large = db.create_table("large", {"id": "int", "s": "bytes"}, "id")
    kept = db.create_table("kept", {"id": "int"}, "id")
    kept.write([{"id": 1}])
    if filled_by == "writes":
        with pytest.raises((chunkwise.Unavailable, chunkwise.OutcomeUnknown)):
            write_megabytes(large, 30, timeout=3)
    else:
        write_megabytes(large, 6, timeout=60)
        kept.write([{"id": 1}])
        for node in cluster.nodes:
            with pytest.raises(OSError, match="No space"):
                Path(node["dir"], "foreign").write_bytes(bytes(24 << 20))
        # More than the end of the log's last page can hold.
        for number in range(40):
            db.create_table(f"empty_{number}", {"id": "int"}, "id")

    db.drop_table("large")
    kept.write([{"id": 2}], timeout=60)
    assert [kept.get(key) is not None for key in (1, 2, 3)] == [True, True, False]


def test_a_disk_that_loads_have_filled_counts_as_failing(cluster):
    db = cluster.connect()
    table = db.create_table("large", {"id": "int", "s": "bytes"}, "id")

    def failing():
        return [node.get("disk_failing", False) for node in cluster.status()["nodes"]]

    with pytest.raises(chunkwise.Unavailable):
        for load in range(30):
            rows = [{"id": load * 400 + i, "s": os.urandom(5000)} for i in range(400)]
            table.load(rows, timeout=3)
    wait_until(lambda: any(failing()), what="a failing disk")
    time.sleep(3)
    assert any(failing())
    db.drop_table("large")
    wait_until(lambda: not any(failing()), what="sound disks")


def test_a_restore_that_does_not_fit_is_refused_and_gives_its_room_back(start_cluster, tmp_path):
    source = start_cluster(1, node_memory_bytes="256M")
    table = source.connect().create_table("large", {"id": "int", "s": "bytes"}, "id")
    write_megabytes(table, 70, timeout=60)
    source.command("backup", tmp_path / "place")
    with on_small_disks(start_cluster(3), tmp_path, "64m") as cluster:
        kept = cluster.connect().create_table("kept", {"id": "int", "s": "bytes"}, "id")
        assert (
            "no room for writes"
            in cluster.command("restore", tmp_path / "place", check=False).stderr
        )
        write_megabytes(kept, 5, timeout=60)


def test_a_user_without_rights_cannot_fill_every_disk(cluster):
    db = cluster.connect()
    kept = db.create_table("kept", {"id": "int", "s": "bytes"}, "id")
    with chunkwise.connect(cluster.folder, token=db.users.add("ann")) as ann:
        with pytest.raises(chunkwise.Error):
            write_megabytes(ann.create_table("own", {"id": "int", "s": "bytes"}, "id"), 100, 3)
    write_megabytes(kept, 3, 3)


def test_a_user_without_rights_cannot_fill_every_disk_with_loads(cluster):
    db = cluster.connect()
    kept = db.create_table("kept", {"id": "int", "s": "bytes"}, "id")
    with chunkwise.connect(cluster.folder, token=db.users.add("ann")) as ann:
        with pytest.raises(chunkwise.LimitExceeded, match="the tables that ann has made"):
            for load in range(30):
                rows = [{"id": i, "s": os.urandom(5000)} for i in range(200)]
                ann.load(f"own_{load}", rows, "id")
    write_megabytes(kept, 2, 10)


@pytest.mark.parametrize("options", [[], ["--table=own"]])
def test_a_restored_table_counts_for_its_maker(cluster, start_cluster, tmp_path, options):
    old, db = start_cluster(1), cluster.connect()
    with chunkwise.connect(old.folder, token=old.connect().users.add("ann")) as ann:
        ann.create_table("own", {"id": "int", "s": "bytes"}, "id")
    old.command("backup", tmp_path / "backup")
    token = db.users.add("ann") if options else None
    cluster.command("restore", tmp_path / "backup", *options)
    if options:
        db.users.grant("ann", "write", "own")
    with chunkwise.connect(cluster.folder, token=token or db.users.add_token("ann")) as ann:
        with pytest.raises(chunkwise.LimitExceeded, match="the tables that ann has made"):
            for load in range(30):
                rows = [{"id": 200 * load + i, "s": os.urandom(5000)} for i in range(200)]
                ann.table("own").load(rows, timeout=60)


def test_a_user_without_rights_cannot_fill_every_disk_with_deletes(cluster):
    with chunkwise.connect(cluster.folder, token=cluster.connect().users.add("ann")) as ann:
        table = ann.create_table("own", {"key": "bytes"}, "key")
        with pytest.raises(chunkwise.Error, match="the tables that ann has made"):
            for _ in range(300):
                table.delete([os.urandom(2000) for _ in range(100)], timeout=5)


@pytest.mark.bursts(checks_its_own_stalls=True)
def test_a_user_s_deletes_leave_room_for_an_administrator(start_cluster, tmp_path):
    with on_small_disks(start_cluster(1), tmp_path, "400m") as cluster:
        db = cluster.connect()
        kept = db.create_table("kept", {"id": "int", "s": "bytes"}, "id")
        with chunkwise.connect(cluster.folder, token=db.users.add("ann")) as ann:
            table = ann.create_table("own", {"key": "bytes"}, "key")
            for _ in range(400):
                with contextlib.suppress(chunkwise.Error):
                    table.delete([os.urandom(1000) for _ in range(2000)], timeout=2)
                kept.write([{"id": 1, "s": os.urandom(100_000)}], timeout=5)


def test_one_full_disk_is_not_seen_by_an_analyst(cluster):
    with chunkwise.connect(cluster.folder, token=cluster.connect().users.add("ann")) as ann:
        table = ann.create_table("own", {"id": "int", "s": "bytes"}, "id")
        table.load([{"id": -i, "s": os.urandom(5000)} for i in range(400)])
        with pytest.raises(OSError, match="No space"):
            Path(cluster.nodes[2]["dir"], "foreign").write_bytes(bytes(24 << 20))
        for number in range(1, 31):
            table.write([{"id": number, "s": b""}], timeout=60)
            time.sleep(0.1)
        assert len(list(table.scan(["id"]))) == 430


def test_a_user_over_the_share_may_delete_and_repeat_a_batch(cluster):
    token = cluster.connect().users.add("ann")

    def post(action, body, query=""):
        with contextlib.closing(http.client.HTTPConnection(cluster.nodes[0]["address"])) as link:
            headers = {"Authorization": f"Bearer {token}"}
            link.request("POST", f"/v1/tables/own/{action}?{query}", json.dumps(body), headers)
            return json.load(link.getresponse())

    with chunkwise.connect(cluster.folder, token=token) as ann:
        table = ann.create_table("own", {"id": "int", "s": "bytes?"}, "id")
        first = post("write", [{"id": -1}], "writer=5&sequence=1")
        table.load([{"id": i, "s": os.urandom(5000)} for i in range(400)])
    node = cluster.nodes[0]["dir"]
    with open(Path(node, "foreign"), "wb") as foreign:
        os.posix_fallocate(foreign.fileno(), 0, shutil.disk_usage(node).free - (1700 << 10))
    assert "the tables that ann has made" in post("write", [{"id": -2}])["error"]["message"]
    assert post("write", [{"id": -1}], "writer=5&sequence=1") == first
    assert post("delete", [[-1]]).get("records") == 1


def test_a_node_whose_disk_is_full_loses_no_audit_event(cluster):
    db = connect_through(cluster, 2)
    table = db.create_table("t", {"id": "int"}, "id")
    db.audit()
    folders = [Path(node["dir"]) for node in cluster.nodes]
    subprocess.run(["cp", "/dev/zero", folders[2] / "junk"], stderr=subprocess.DEVNULL)
    wanted = set()
    for number in range(6):
        job = table.submit(chunkwise.Source(f"def f(t): return {number}  # {'x' * 5000}", "f"))
        assert job.result() == number
        wanted.add(job.id)
        db.audit()

    def jobs_in(file):
        lines = file.read_text().splitlines() if file.exists() else []
        return {json.loads(line).get("id") for line in lines if line.endswith("}")}

    for folder in folders[:2]:
        wait_until(lambda: wanted <= jobs_in(folder / "audit/copies.jsonl"), 20, "the copies")
    (folders[2] / "junk").unlink()
    wait_until(lambda: wanted <= jobs_in(folders[2] / "audit/events.jsonl"), 20, "its own record")


def test_the_audit_record_leaves_the_commit_log_its_room(cluster):
    db = cluster.connect()
    table = db.create_table("t", {"id": "int"}, "id")
    table.write([{"id": 1}])
    wait_until(lambda: db.status()["ranges_short_of_copies"] == 0)
    folders = [node["dir"] for node in cluster.nodes]
    for folder in folders:
        with open(Path(folder, "foreign"), "wb") as foreign:
            os.posix_fallocate(foreign.fileno(), 0, shutil.disk_usage(folder).free - (3 << 20))
    for number in range(12):
        job = chunkwise.Source(f"def f(t): return {number}  # {'x' * 300_000}", "f")
        assert table.run(job) == number
        db.audit()
    time.sleep(1)  # For the copies.
    assert min(shutil.disk_usage(folder).free for folder in folders) > 1 << 20
    db.drop_table("t")


@pytest.mark.parametrize("which", ["1", "--keep=1", "leftovers", "--keep=1 with no backup.json"])
def test_backups_can_be_removed_from_a_full_volume(start_cluster, tmp_path, which):
    cluster, place = start_cluster(1), tmp_path / "backups"
    db = cluster.connect()
    table = db.create_table("t", {"id": "int", "s": "bytes"}, "id")
    place.mkdir()
    with small_disk(place, "3m"):
        for _ in range(2):
            write_megabytes(table, 1, timeout=60)
            cluster.command("backup", place)
        if "backup.json" in which:
            (place / "backup.json").unlink()
        filler = f"3-{'0' * 24}.zst" if which == "leftovers" else "another program's"
        with pytest.raises(OSError, match="No space"):
            (place / filler).write_bytes(bytes(3 << 20))
        words = [] if which == "leftovers" else which.split()[:1]
        subprocess.run([find_program(), "backups", "remove", place, *words], check=True)
        assert shutil.disk_usage(place).free > 900_000 and (place / "backup.json").exists()
        records = list(table.scan())
        db.drop_table("t")
        cluster.command("restore", place)
    assert list(db.table("t").scan()) == records


def as_another_host():
    prefix = ["unshare", "--uts", "sh", "-c", 'hostname elsewhere && exec "$@"', "sh"]
    if subprocess.run([*prefix, "true"]).returncode:
        pytest.skip("this user cannot take another host name")
    return prefix


def fill_by_a_killed_backup(cluster, table, place):
    catalog = place / "catalog.json"
    table.write([{"id": 0, "s": os.urandom(200_000)}])
    words = [find_program(), "backup", place, "--dir", cluster.folder]
    with subprocess.Popen(words) as backup:  # Its node keeps trying for room.
        wait_until(
            lambda: catalog.exists() and json.loads(catalog.read_text())["contents"]["writer"]
        )
        backup.kill()
    cluster.kill_all()
    cluster.up()
    for partial in place.glob("*.partial~"):
        partial.unlink()
    with pytest.raises(OSError, match="No space"):
        (place / f"2-{0:024}.zst").write_bytes(bytes(200_000))


@pytest.mark.parametrize("case", ["no inodes", "another host"])
def test_a_failed_backup_is_removed_from_the_volume_that_it_filled(start_cluster, tmp_path, case):
    prefix = as_another_host() if case == "another host" else []
    cluster, place = start_cluster(1), tmp_path / "backups"
    db = cluster.connect()
    table = db.create_table("t", {"id": "int", "s": "bytes"}, "id")
    table.write([{"id": -1, "s": b""}])
    place.mkdir()
    with small_disk(place, "128k,nr_inodes=100"):
        cluster.command("backup", place)
        if case == "no inodes":
            with pytest.raises(OSError, match="No space"):
                for number in range(100):
                    (place / f"2-{number:024}.zst").touch()
        else:
            fill_by_a_killed_backup(cluster, table, place)
        subprocess.run([*prefix, find_program(), "backups", "remove", place], check=True)
        assert not list(place.glob(f"2-{0:020}*")) and (place / "backup.json").exists()
        db.drop_table("t")
        cluster.command("restore", place)
    assert [record["id"] for record in db.table("t").scan()] == [-1]


def test_another_host_clears_a_volume_that_the_first_backup_filled(start_cluster, tmp_path):
    prefix, cluster, place = as_another_host(), start_cluster(1), tmp_path / "backups"
    table = cluster.connect().create_table("t", {"id": "int", "s": "bytes"}, "id")
    place.mkdir()
    with small_disk(place, "128k"):
        fill_by_a_killed_backup(cluster, table, place)
        subprocess.run([*prefix, find_program(), "backups", "remove", place], check=True)
        assert not (place / f"2-{0:024}.zst").exists()


def name_writer_as_0_4_does(place):
    """It has no permit."""
    for permit in place.glob("catalog.json.permit-*"):
        permit.unlink()
    catalog = json.loads((place / "catalog.json").read_text())
    catalog["contents"]["writer"] = f"{os.uname().nodename} {0:016}"
    catalog["checksum"] = checksum(json.dumps(catalog["contents"], separators=",:").encode())
    (place / "catalog.json").write_text(json.dumps(catalog))


@pytest.mark.known_issue("hang-830", raises=AssertionError)
def test_a_volume_that_the_first_backup_of_0_4_filled_is_cleared(start_cluster, tmp_path):
    cluster, place = start_cluster(1), tmp_path / "backups"
    table = cluster.connect().create_table("t", {"id": "int", "s": "bytes"}, "id")
    place.mkdir()
    with small_disk(place, "128k"):
        fill_by_a_killed_backup(cluster, table, place)
        name_writer_as_0_4_does(place)
        words = [find_program(), "backups", "remove", place]
        removal = subprocess.run(words, capture_output=True, text=True)
        assert removal.returncode == 0, removal.stderr
        assert not (place / f"2-{0:024}.zst").exists()
