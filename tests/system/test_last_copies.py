"""No node deletes or overwrites what may be the last copy, or takes writes that no copy can."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from ledgers import connect_through
from local_cluster import wait_until

import chunkwise

SMALL = {"node_memory_bytes": "400M", "workers": 1, "flush_interval": "200ms"}
RECORDS = 100


def write_and_flush(db, table, ids):
    ack = table.write({"id": i} for i in ids)
    wait_until(lambda: db.status()["trim_epoch"] >= ack.snapshot, what="the flush")


def folder_of(cluster, node):
    return Path(cluster.nodes[node]["dir"])


@pytest.fixture
def stopped_node(start_cluster):
    cluster = start_cluster(1, scrub_interval="200ms", **SMALL)
    db = cluster.connect()
    write_and_flush(db, db.create_table("t", {"id": "int"}, "id"), range(RECORDS))
    cluster.kill(0)
    return cluster


def count(cluster, name="t"):
    return len(list(cluster.connect().table(name).scan(timeout=40)))


@pytest.mark.parametrize("damage", ["bit", "empty", "gone"])
def test_one_damaged_manifest_loses_nothing(stopped_node, damage):
    manifest = folder_of(stopped_node, 0) / "manifest"
    data = bytearray(manifest.read_bytes())
    data[len(data) // 2] ^= 1
    manifest.write_bytes(data if damage == "bit" else b"")
    if damage == "gone":
        manifest.unlink()
    stopped_node.up()
    assert count(stopped_node) == RECORDS


def test_a_manifest_that_is_put_back_under_a_running_node_is_used(stopped_node, tmp_path):
    folder = folder_of(stopped_node, 0)
    for file in folder.glob("manifest*"):
        file.rename(tmp_path / file.name)
    stopped_node.up()
    wait_until(lambda: stopped_node.status()["ranges_lost"])
    (tmp_path / "manifest").rename(folder / "manifest")
    assert count(stopped_node) == RECORDS


def test_a_commit_log_that_is_put_back_under_a_running_node_is_kept(stopped_node, tmp_path):
    log = folder_of(stopped_node, 0) / "commit-log"
    away = log.rename(tmp_path / "away")
    stopped_node.command("up", "--timeout", 1, check=False)
    wait_until(log.exists, what="an empty log")
    size = away.stat().st_size
    away.rename(log)
    wait_until(lambda: not stopped_node.is_running(0) or log.stat().st_size < size)
    assert log.stat().st_size >= size
    stopped_node.up()
    assert count(stopped_node) == RECORDS


@pytest.fixture
def holders(start_cluster):
    """A cluster, its table, and that table's three nodes, which the commit log can do without."""
    cluster = start_cluster(7, replace_after="1h", **SMALL)
    db = cluster.connect()
    wait_until(lambda: len(db.status()["log"]["voters"]) == 5)
    addresses = [node["address"] for node in cluster.nodes]
    held = voters = set(db.status()["log"]["voters"])
    while len(held & voters) > 2 or db.status()["log"]["leader"] in held:
        before = {node["address"]: node["ranges"] for node in db.status()["nodes"]}
        name = db.create_table(f"t{len(db.tables())}", {"id": "int"}, "id").name
        held = {n["address"] for n in db.status()["nodes"] if n["ranges"] > before[n["address"]]}
    write_and_flush(db, db.table(name), range(RECORDS))
    with chunkwise.connect(list(set(addresses) - held), token=cluster.token) as others:
        yield cluster, others.table(name), [addresses.index(address) for address in held]


def wipe(cluster, nodes):
    cluster.kill(*nodes)
    for node in nodes:
        shutil.rmtree(folder_of(cluster, node))


def test_the_last_copy_is_taken_from_a_disk_at_another_address(holders):
    cluster, table, nodes = holders
    cluster.size += 1
    cluster.up()
    spare = cluster.size - 1
    wipe(cluster, [spare])
    cluster.kill(*nodes)
    shutil.copytree(folder_of(cluster, nodes[0]), folder_of(cluster, spare))
    wipe(cluster, nodes)
    cluster.up()
    assert count(cluster, table.name) == RECORDS
    segments = folder_of(cluster, spare) / "segments"
    wait_until(lambda: not any(segments.iterdir()), what="the leftover's removal")


def test_older_records_are_given_up_only_when_asked(holders, tmp_path):
    cluster, table, nodes = holders
    cluster.kill(nodes[0])
    shutil.copytree(folder_of(cluster, nodes[0]), tmp_path / "image")
    cluster.up()
    write_and_flush(cluster.connect(), table, [RECORDS])
    wipe(cluster, nodes)
    shutil.copytree(tmp_path / "image", folder_of(cluster, nodes[0]))
    cluster.up()
    give_up = ["give-up-ranges", table.name, "--accept-loss"]
    left = cluster.command(*give_up, check=False).stdout
    assert "--discard-older" in left and "Emptied" not in left
    assert "Emptied" in cluster.command(*give_up, "--discard-older").stdout


def test_a_range_stays_closed_when_its_holders_return_empty(holders):
    cluster, table, nodes = holders
    wipe(cluster, nodes)

    def is_refused(reason):
        try:
            table.write([{"id": 0}], timeout=1)
        except chunkwise.Unavailable as error:
            return reason in str(error)
        assert reason != "is lost", "a write was acknowledged"

    other = min(set(range(cluster.size)) - set(nodes))
    with connect_through(cluster, other) as db, ThreadPoolExecutor() as pool:
        table = db.table(table.name)
        wait_until(lambda: is_refused("no reachable majority"))
        starting = pool.submit(cluster.up)
        wait_until(lambda: is_refused("is lost"))
        starting.result()


def test_a_range_takes_no_write_before_its_loss_is_noticed(holders):
    cluster, table, nodes = holders
    with connect_through(cluster, min(set(range(cluster.size)) - set(nodes))) as db:
        table = db.table(table.name)
        wipe(cluster, nodes)
        with pytest.raises(chunkwise.Unavailable):
            table.write([{"id": 0}], timeout=5)


def test_a_load_that_is_not_yet_flushed_is_found_on_disks_at_other_addresses(start_cluster):
    cluster = start_cluster(7, replace_after="1h", **SMALL | {"flush_interval": "1h"})
    db = cluster.connect()
    wait_until(lambda: len(db.status()["log"]["voters"]) == 5)
    names = [f"t{i}" for i in range(14)]
    for name in names:
        db.create_table(name, {"id": "int"}, "id").load({"id": i} for i in range(RECORDS))
    voters = db.status()["log"]["voters"]
    for node in range(7):
        cluster.kill(node)
    for votes in True, False:
        folders = [Path(n["dir"]) for n in cluster.nodes if (n["address"] in voters) == votes]
        moved = [folder.rename(folder.with_suffix(".moved")) for folder in folders]
        for folder, place in zip(moved, folders[1:] + folders[:1]):
            folder.rename(place)
    cluster.up()
    assert [count(cluster, name) for name in names] == [RECORDS] * len(names)
