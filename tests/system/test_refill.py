"""Putting a backup's records back into keys that were given up undoes nothing that came since."""

import contextlib
import datetime
import os
import shutil
import threading
import time
from pathlib import Path

import pytest
from local_cluster import wait_until

import chunkwise

COLUMNS = {"account": "int", "serial": "int", "value": "int"}
KEYS = [(account, serial) for account in range(100) for serial in range(10)]


def record(key, value):
    return {"account": key[0], "serial": key[1], "value": value}


def contents(table):
    return {(each.account, each.serial): each.value for each in table.scan()}


def first_account(rows):
    return {(row.account, row.serial): 5 for row in rows if row.account == 0}


def backed_up(start_cluster, place, size=1):
    cluster = start_cluster(1, flush_interval="100ms", snapshot_retention="1s", workers=1)
    table = cluster.connect().create_table("t", COLUMNS, ["account", "serial"])
    sample = [{"account": account, "serial": 0} for account in range(100)]
    assert (table.presplit(sample, total_bytes=size) > 1) == (size > 1)
    table.load([record(key, 100) for key in KEYS])
    table.purge()  # The log then has none of them.
    cluster.command("backup", place)
    return cluster, table


def lose_segments(cluster):
    cluster.command("down")
    shutil.rmtree(Path(cluster.nodes[0]["dir"]) / "segments")
    cluster.up()


def give_up_and_restore(cluster, place):
    wait_until(lambda: cluster.status()["ranges_lost"])
    assert "Kept" in cluster.command("give-up-ranges", "t", "--accept-loss").stdout
    cluster.command("restore", place, "--table", "t", "--as", "old")


@pytest.fixture
def emptied(start_cluster, tmp_path):
    """A table whose keys have all been given up, beside its backup as `old`."""
    cluster, table = backed_up(start_cluster, tmp_path, size=1 << 28)
    lose_segments(cluster)
    give_up_and_restore(cluster, tmp_path)
    return cluster, table


def refill(cluster, source="old", check=True):
    return cluster.command("refill", "t", "--from", source, check=check)


def test_no_kind_of_change_is_undone_however_long_ago_it_was(emptied):
    cluster, table = emptied
    expected = dict.fromkeys(KEYS, 100)
    table.write([record((1, 0), 0), record((2, 1), 0), record((99, 0), 100)])
    table.load([record((1, 1), 0)])
    table.delete([(2, 0), (2, 1)])
    cluster.command("delete", "t", "--prefix", 3)
    expected |= {(1, 0): 0, (1, 1): 0}
    for key in (2, 0), (2, 1), *((3, serial) for serial in range(10)):
        del expected[key]
    # The snapshots of those changes expire, and their files are merged.
    for serial in range(30):
        table.write([record((200 + account, serial), 1) for account in range(100)])
        expected |= {(200 + account, serial): 1 for account in range(100)}
        time.sleep(0.15)
    cluster.kill(0)
    cluster.up()
    table.add_column("note", "str")
    table.update([record((4, 0), 7)])  # It meets no record.
    assert "put 985 records of old back" in refill(cluster).stdout
    assert contents(table) == expected
    table.delete([(5, 0)])
    assert "put 0 records" in refill(cluster).stdout


def test_changes_while_it_runs_stay(emptied):
    cluster, table = emptied
    expected = dict.fromkeys(KEYS, 100)
    is_done = threading.Event()

    def change():
        for number, key in enumerate(KEYS):
            if is_done.is_set():
                return
            if key[1] == 9 and key[0] % 2:
                table.delete(prefix=key[0])
                expected.update({(key[0], serial): None for serial in range(10)})
            elif number % 2:
                table.delete([key])
                expected[key] = None
            else:
                table.write([record(key, number)])
                expected[key] = number

    changer = threading.Thread(target=change)
    changer.start()
    refill(cluster)
    is_done.set()
    changer.join()
    assert contents(table) == {key: value for key, value in expected.items() if value is not None}


def test_a_purge_erases_the_deleted_keys_and_so_ends_refilling(emptied):
    cluster, table = emptied
    erased = 0x5EC2E7_5EC2E7
    table.write([record((1, 0), 0)])
    table.delete([(erased, 0)])

    def files_with_it():
        files = Path(cluster.nodes[0]["dir"]).glob("segments/*")
        return [file for file in files if erased.to_bytes(6, "big") in file.read_bytes()]

    time.sleep(2)
    table.purge()
    assert not files_with_it()
    assert "no keys that can be refilled" in refill(cluster, check=False).stderr
    assert contents(table) == {(1, 0): 0}


def test_a_save_that_replaces_the_table_is_not_undone(emptied):
    cluster, table = emptied
    cluster.connect().table("old").save(
        first_account, to="t", mode="replace", columns=list(COLUMNS)
    )
    assert "no keys that can be refilled" in refill(cluster, check=False).stderr
    assert len(table) == 10


def test_a_table_that_does_not_fit_is_refused(emptied):
    cluster, table = emptied
    db = cluster.connect()
    db.create_table("texts", COLUMNS | {"value": "str"}, ["account", "serial"])
    db.create_table("turned", COLUMNS, ["serial", "account"])
    for source, why in ("texts", "'value'"), ("turned", "keys differ"), ("t", "another name"):
        assert why in refill(cluster, source, check=False).stderr
    assert len(table) == 0


def test_a_write_that_has_expired_is_not_undone(emptied):
    cluster, table = emptied
    table.add_column("closed", "timestamp")
    now = datetime.datetime.now(datetime.timezone.utc)
    table.write([record((1, 0), 0) | {"closed": now}])
    table.set_retention("closed", datetime.timedelta(seconds=5))
    wait_until(lambda: len(table) == 0, 120)
    for _ in range(30):  # So that its file is merged.
        table.write([record((0, -serial), 1) for serial in range(1, 100)])
        time.sleep(0.15)
    refill(cluster)
    assert table.get((1, 0)) is None and table.get((1, 1))


def test_a_rule_that_ended_before_the_loss_takes_no_record(start_cluster, tmp_path):
    cluster = start_cluster(1, flush_interval="100ms", workers=1)
    table = cluster.connect().create_table("t", {"id": "int", "at": "timestamp"}, "id")
    now = datetime.datetime.now(datetime.timezone.utc)
    records = [{"id": age, "at": now - datetime.timedelta(days=age, hours=1)} for age in range(20)]
    table.load(records)
    table.set_retention("at", datetime.timedelta(days=10))
    wait_until(lambda: len(table) == 10, 120)
    table.clear_retention()
    table.load(records)
    table.purge()
    cluster.command("backup", tmp_path)
    lose_segments(cluster)
    give_up_and_refill(cluster, tmp_path)
    assert len(table) == 20


def test_keys_that_can_no_longer_be_refilled_are_named(emptied):
    cluster, table = emptied
    table.write([record((0, 0), 0)])  # Only its range then has a file to lose.
    table.purge()
    lose_segments(cluster)
    wait_until(lambda: any(" of t," in each for each in cluster.status()["ranges_lost"]))
    cluster.command("give-up-ranges", "t", "--accept-loss")
    cluster.connect().create_table("source", COLUMNS, ["account", "serial"]).write(
        [record((1, 0), 1), record((99, 0), 1)]
    )
    assert "to the end were given up too" in refill(cluster, "source", check=False).stderr
    assert contents(table) == {(1, 0): 1}


def destroy_files_of_running_node(start_cluster, place):
    cluster, table = backed_up(start_cluster, place)
    for file in Path(cluster.nodes[0]["dir"]).glob("segments/*"):
        os.truncate(file, 0)
    return cluster, table


def give_up_and_refill(cluster, place):
    give_up_and_restore(cluster, place)
    refill(cluster)


def test_what_a_node_takes_after_its_files_are_destroyed_is_kept(start_cluster, tmp_path):
    cluster, table = destroy_files_of_running_node(start_cluster, tmp_path)
    expected = dict.fromkeys(KEYS, 100)
    with contextlib.suppress(chunkwise.Unavailable):
        table.delete([(1, 0)], timeout=5)
        del expected[1, 0]
        table.write([record((2, 0), 0)], timeout=5)
        expected[2, 0] = 0
        table.load([record((3, 0), 0)], timeout=5)
        expected[3, 0] = 0
    give_up_and_refill(cluster, tmp_path)
    assert contents(table) == expected


@pytest.mark.known_issue("loss-2180", raises=AssertionError)
def test_an_update_after_the_files_are_destroyed_is_refused_or_kept(start_cluster, tmp_path):
    # The node may happen to look at its files just then.
    for place in tmp_path / "first", tmp_path / "second", tmp_path / "third":
        cluster, table = destroy_files_of_running_node(start_cluster, place)
        with contextlib.suppress(chunkwise.Unavailable):
            table.update([record((1, 0), 0)], timeout=5)
            give_up_and_refill(cluster, place)
            assert contents(table)[1, 0] == 0
