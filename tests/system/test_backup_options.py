"""Restoring beside a live table, backups at a tag and with a key, and what a backup downloads."""

import contextlib
import json

import pytest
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


def test_a_backup_downloads_only_what_may_have_changed(cluster, s3):  # noqa: F811
    db = cluster.connect()
    table = make_table(db, ranges=2, per_account=2)

    def kinds_downloaded():
        kinds = set()
        s3.fault = lambda method, key: kinds.add(key.rpartition(".")[2] * (method == "GET"))
        cluster.command("backup", PLACE)
        s3.fault = lambda method, key: None
        assert restored(cluster, PLACE) == contents(db)
        return kinds & {"keys", "zst"}

    assert kinds_downloaded() == kinds_downloaded() == kinds_downloaded() == set()
    table.delete([(0, 0)])
    assert kinds_downloaded() == {"keys"}
    table.load(rows([7], [9]))
    assert kinds_downloaded() == {"keys"}
    table.add_column("more", "int?")
    assert kinds_downloaded() == {"keys"}
    assert kinds_downloaded() == set()
    page = next(key for key in s3.objects if key.endswith(".zst"))
    s3.objects[page] = s3.objects[page][::-1]
    assert "zst" in kinds_downloaded()
