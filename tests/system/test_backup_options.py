"""Restoring beside a live table, backups at a tag and with a key, and files that decay."""

import contextlib
import json
import subprocess

import pytest
import s3_servers
from ledgers import FIXED_RANGES
from local_cluster import LocalCluster
from test_backups import PLACE, contents, listed, make_table, rows, s3  # noqa: F401


@pytest.fixture(scope="module")
def running(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("cluster"), 1, FIXED_RANGES).running() as cluster:
        yield cluster


@pytest.fixture
def cluster(running):
    db = running.connect()
    for table in db.tables():
        db.drop_table(table.name)
    return running


def restored(cluster, place, *words):
    cluster.command("restore", place, "--table=t", "--as=copy", *words)
    with contextlib.closing(cluster.connect()) as db:
        found = contents(db, "copy")
        db.drop_table("copy")
        return found


def complaint(cluster, *words):
    done = cluster.command(*words, check=False)
    assert done.returncode != 0
    return done.stderr


def test_a_table_is_restored_beside_the_live_one(cluster, tmp_path):
    db = cluster.connect()
    table = make_table(db, ranges=2, per_account=2)
    before = contents(db)
    cluster.command("backup", tmp_path)
    table.delete([(0, 0)])
    assert restored(cluster, tmp_path) == before and contents(db) == before[1:]
    assert "needs one --table" in complaint(cluster, "restore", tmp_path, "--as=copy")
    for name in "t", "", "no/name":
        complaint(cluster, "restore", tmp_path, "--table=t", "--as", name)
    assert [each.name for each in db.tables()] == ["t"] and contents(db) == before[1:]


def test_a_backup_at_a_tag_is_not_taken_for_the_newest(cluster, s3):  # noqa: F811
    db = cluster.connect()
    table = make_table(db, ranges=2, per_account=2)
    then = contents(db)
    cluster.command("tag", "q4")
    table.delete([(0, 0)])
    table.write(rows([5], [9]))
    make_table(db, "later", ranges=1, per_account=1)
    cluster.command("backup", PLACE)
    assert "later" not in cluster.command("backup", PLACE, "--tag=q4").stdout
    assert "there is no tag" in complaint(cluster, "backup", PLACE, "--tag=q5")
    cluster.command("backups", "remove", PLACE, "--keep=1")
    assert [each["tag"] for each in listed(cluster, PLACE)] == ["", "q4"]
    assert restored(cluster, PLACE) == contents(db)
    assert restored(cluster, PLACE, "--backup=2") == then
    cluster.command("backups", "remove", PLACE, "1")
    cluster.command("backup", PLACE)  # It builds on the tag's.
    assert restored(cluster, PLACE) == contents(db)


@pytest.mark.parametrize("way", [[], ["--through-client"]], ids=["by nodes", "by command"])
def test_an_encrypted_place_needs_its_key(cluster, tmp_path, way):
    db = cluster.connect()
    table = make_table(db, ranges=2, per_account=2)
    place, plain = tmp_path / "place", tmp_path / "plain"
    for name, text in ("key", "k" * 32 + "\n"), ("other", "o" * 32), ("short", "s" * 31):
        (tmp_path / name).write_text(text)
    key, other, short = (f"--key-file={tmp_path / name}" for name in ("key", "other", "short"))
    cluster.command("backup", place, key, *way)
    table.write(rows([5], [9]))
    assert not cluster.command("backup", place, key, *way).stderr
    cluster.command("backup", plain)
    zstd = bytes.fromhex("28b52ffd")
    assert all(zstd in file.read_bytes()[:64] for file in plain.glob("1-*"))
    assert not any(zstd in file.read_bytes()[:64] for file in place.glob("[12]-*"))
    assert json.loads((place / "catalog.json").read_text())["format"] == 3

    files = sorted(place.iterdir())
    for command in ["backup", place], ["restore", place], ["backups", "remove", place, "1"]:
        assert "give their --key-file" in complaint(cluster, *command)
        assert "another key" in complaint(cluster, *command, other)
        assert "fewer than 32" in complaint(cluster, *command, short)
    assert "not encrypted" in complaint(cluster, "backup", plain, key)
    assert sorted(place.iterdir()) == files and len(listed(cluster, place)) == 2
    cluster.command("backups", "remove", place, "1", key)
    assert restored(cluster, place, key, *way) == contents(db)

    page = next(place.glob("1-*.zst"))
    page.write_bytes(page.read_bytes()[:-1] + bytes([page.read_bytes()[-1] ^ 1]))
    assert "is damaged" in complaint(cluster, "restore", place, "--table=t", "--as=u", key, *way)
    assert "is damaged" in cluster.command("backup", place, key, *way).stderr
    assert restored(cluster, place, key, *way) == contents(db)


def test_a_backup_at_a_tag_says_which_tables_it_lacks(cluster, tmp_path):
    db = cluster.connect()
    for name in "t", "ledger":
        make_table(db, name, ranges=1, per_account=1)
    token = db.users.add("ann")
    cluster.command("grant", "ann", "read", "t")
    cluster.command("tag", "anns", "--token", token)
    cluster.command("tag", "whole")
    make_table(db, "later", ranges=1, per_account=1)
    assert "does not keep ledger," in cluster.command("backup", tmp_path, "--tag=anns").stderr
    assert not cluster.command("backup", tmp_path, "--tag=anns", "--table=t").stderr
    assert not cluster.command("backup", tmp_path, "--tag=whole").stderr
    assert [each["tables"] for each in listed(cluster, tmp_path)] == ["some", "some", "tagged"]


def test_a_catalog_with_a_tag_has_a_format_that_0_5_refuses(cluster, tmp_path):
    def formats_after(*words):
        cluster.command(*words)
        files = tmp_path / "catalog.json", tmp_path / "backup.json"
        return {json.loads(file.read_text())["format"] for file in files}

    make_table(cluster.connect(), ranges=1, per_account=1)
    cluster.command("tag", "archive")
    assert formats_after("backup", tmp_path) == {2}
    assert formats_after("backup", tmp_path, "--tag=archive") == {3}
    assert formats_after("backup", tmp_path) == {3}
    assert formats_after("backups", "remove", tmp_path, "2") == {2}


@pytest.fixture
def rot(s3, monkeypatch):  # noqa: F811
    """Flips a bit of one of a backup's pages. The server still lists the ETag of the put."""
    stored, etag = {}, s3_servers.etag
    monkeypatch.setattr(s3_servers, "etag", lambda body: stored.get(body) or etag(body))

    def flip(backup):
        key = next(key for key in s3.objects if f"/{backup}-" in key and key.endswith(".zst"))
        page = s3.objects[key]
        s3.objects[key] = page[:-1] + bytes([page[-1] ^ 1])
        stored[s3.objects[key]] = etag(page)

    return flip


@pytest.mark.parametrize("way", [[], ["--through-client"]], ids=["by nodes", "by command"])
@pytest.mark.parametrize("news", [[], [9]], ids=["idle", "written"])
def test_a_backup_builds_on_no_page_that_has_rotted_behind_its_etag(cluster, rot, way, news):
    db = cluster.connect()
    table = make_table(db, ranges=2, per_account=2)
    for _ in range(2):
        cluster.command("backup", PLACE, *way)
    rot(1)
    for n in news:
        table.write(rows([5], [n]))
    assert "backup 1 is damaged" in cluster.command("backup", PLACE, *way).stderr
    assert restored(cluster, PLACE) == contents(db)


@pytest.mark.parametrize("second", [[], ["--full"]], ids=["increment", "full"])
def test_the_last_whole_backup_is_not_removed_for_a_damaged_one(cluster, rot, second):
    db = cluster.connect()
    table = make_table(db, ranges=2, per_account=2)
    first = contents(db)
    cluster.command("backup", PLACE)
    table.write(rows([5], [9]))
    cluster.command("backup", PLACE, *second)
    cluster.command("backup", PLACE)
    rot(2)
    assert "nothing was removed" in complaint(cluster, "backups", "remove", PLACE, "--keep=1")
    assert restored(cluster, PLACE, "--backup=1") == first
    cluster.command("backup", PLACE)
    cluster.command("backups", "remove", PLACE, "--keep=1")
    assert [each["backup"] for each in listed(cluster, PLACE)] == [4]
    assert restored(cluster, PLACE) == contents(db)


def test_a_removal_reads_no_page_that_the_removed_backups_need_too(cluster, s3):  # noqa: F811
    table = make_table(cluster.connect(), ranges=2, per_account=2)
    cluster.command("backup", PLACE)
    table.write(rows([5], [9]))
    cluster.command("backup", PLACE)
    read = []
    s3.fault = lambda method, key: read.append(key) if method == "GET" else None
    cluster.command("backups", "remove", PLACE, "--keep=1")
    assert {key.rpartition("/")[2][:2] for key in read if key.endswith(".zst")} == {"2-"}


# A file with the sticky bit cannot be read.
BAD_SECTORS = """
#include <dlfcn.h>
#include <errno.h>
#include <sys/stat.h>
#include <unistd.h>
ssize_t pread(int file, void* bytes, size_t size, off_t at) {
  struct stat status;
  if (fstat(file, &status) == 0 && status.st_mode & S_ISVTX) return errno = EIO, -1;
  return ((typeof(&pread))dlsym(RTLD_NEXT, "pread"))(file, bytes, size, at);
}
"""


def test_a_backup_does_without_files_that_cannot_be_read(start_cluster, tmp_path, monkeypatch):
    build = ["clang-19", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "sectors.so"]
    subprocess.run(build, input=BAD_SECTORS, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(tmp_path / "sectors.so"))
    cluster, place = start_cluster(1), tmp_path / "place"
    db = cluster.connect()
    make_table(db, ranges=1, per_account=1)
    cluster.command("backup", place)
    for number, kind in enumerate(["list", "zst", "keys"], 1):
        next(place.glob(f"{number}-*.{kind}")).chmod(0o1600)
        assert "warning" in cluster.command("backup", place).stderr
        assert restored(cluster, place) == contents(db)
