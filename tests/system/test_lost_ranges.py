"""A range that has lost every copy is reported, takes no writes, and can be given up."""

import json
import re
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from local_cluster import wait_until
from test_http import Api

import chunkwise

KEYS = "from the start to the end"


def total(records):
    return sum(r.n for r in records)


def one_record(records):
    return {7: 7}


def ranges_by_node(db):
    return {node["address"]: node["ranges"] for node in db.status()["nodes"]}


@pytest.fixture
def scene(start_cluster):
    """A table of one range, with its writes flushed, on nodes that the log can do without."""
    cluster = start_cluster(7, flush_interval="200ms")
    db = cluster.connect()
    wait_until(lambda: len(db.status()["log"]["voters"]) == 5, what="five voters")
    voters = set(db.status()["log"]["voters"])
    holders = voters
    while len(holders & voters) > 2:
        before = ranges_by_node(db)
        table = db.create_table(f"t{len(db.tables())}", {"n": "int", "value": "int"}, "n")
        holders = {node for node, count in ranges_by_node(db).items() if count > before[node]}
    for other in db.tables():
        if other.name != table.name:
            db.drop_table(other.name)
    written = table.write([{"n": 1, "value": 1}]).snapshot
    wait_until(lambda: db.status()["trim_epoch"] >= written, what="a trim")
    counts = ranges_by_node(db)
    holders = [number for number, node in enumerate(cluster.nodes) if counts[node["address"]]]
    return cluster, db, table, holders


def test_a_lost_range_is_reported_refused_and_given_up(scene, tmp_path):
    cluster, db, table, holders = scene
    source = db.create_table("source", {"n": "int"}, "n")
    old = db.status()["epoch"]
    cluster.kill(*holders)
    for node in holders:
        shutil.rmtree(cluster.nodes[node]["dir"])
    cluster.up()
    for node in range(cluster.size):
        wait_until(lambda: cluster.metrics(node)["ranges_lost"] == 1, what="the alert")
    assert f"of {table.name}, {KEYS}" in db.status()["ranges_lost"][0]
    assert "Lost, with no copy in reach" in cluster.command("status").stdout
    api = Api(cluster)
    with closing(api.connection):
        assert json.loads(api.send("GET", "/health")[1]) == {"ranges_lost": 1}
        export = f"/v1/tables/{table.name}/export?timeout=2"
        described = json.loads(api.send("GET", f"/v1/tables/{table.name}")[1])
        backup_error = api.failure("POST", export, {"id": described["id"]})[2]

    rows = [{"n": 5, "value": 5}]
    uses = [
        lambda: table.write(rows, timeout=4),
        lambda: table.delete([1], timeout=4),
        lambda: table.load(rows, timeout=4),
        lambda: table.get(1, timeout=4),
        lambda: table.submit(total, timeout=4).result(),
        lambda: source.save(
            one_record, to=table.name, mode="append", columns=["n", "value"], timeout=4
        ),
    ]
    with ThreadPoolExecutor(len(uses)) as pool:
        errors = [future.exception() for future in [pool.submit(use) for use in uses]]
    assert [type(error) for error in errors] == [chunkwise.Unavailable] * len(uses)
    for error in [*errors, backup_error]:
        assert re.search(f"{table.name}, {KEYS} is lost.*give-up-ranges {table.name}", str(error))

    listed = cluster.command("give-up-ranges", table.name).stdout
    assert KEYS in listed and "Nothing was changed" in listed and db.status()["ranges_lost"]

    path = f"/v1/tables/{table.name}/give-up-ranges"
    attempt = {"chunkwise_attempt": "7.1", "chunkwise_began": str(db.status()["epoch"])}
    writer = f"Bearer {db.users.add('writer')}"
    db.users.grant("writer", "write", table.name)
    api = Api(cluster)
    with closing(api.connection):
        assert api.failure("POST", path, {})[1] == "InvalidInput"
        assert api.failure("POST", path, {"accept_loss": True}, authorization=writer)[0] == 403
        first = api.post(path, {"accept_loss": True}, **attempt)
        assert (first["emptied"], first["lost"]) == ([KEYS], [])
        table.load(rows)
        assert api.post(path, {"accept_loss": True}, **attempt) == first
    again = cluster.command("give-up-ranges", table.name, "--accept-loss").stdout
    assert "Nothing was changed" in again

    assert table.run(total) == 5 and db.status()["ranges_lost"] == []
    with pytest.raises(chunkwise.SnapshotExpired, match=f"{KEYS} were lost"):
        table.submit(total, snapshot=old, timeout=60).result()
    cluster.command("backup", tmp_path / "backup")
    wait_until(lambda: "give-up-ranges" in cluster.command("audit").stdout, what="the event")


def test_a_silent_node_must_be_declared_gone_and_its_copy_never_returns(scene):
    cluster, db, table, holders = scene
    silent, wiped = holders[-1], holders[:-1]
    address = cluster.nodes[silent]["address"]
    cluster.pause(silent)
    cluster.kill(*wiped)
    for node in wiped:
        shutil.rmtree(cluster.nodes[node]["dir"])
    cluster.command("up", "--timeout", 2, check=False)
    wait_until(lambda: db.status()["ranges_lost"], what="the alert")

    give_up = ["give-up-ranges", table.name, "--accept-loss"]
    refused = cluster.command(*give_up, check=False)
    assert refused.returncode != 0 and f"--gone {address}" in refused.stdout
    assert "no node at x:1" in cluster.command(*give_up, "--gone", "x:1", check=False).stderr
    assert db.status()["ranges_lost"]
    assert (
        f"Emptied the keys of {table.name} {KEYS}"
        in cluster.command(*give_up, "--gone", address).stdout
    )

    table.write([{"n": 5, "value": 5}])
    cluster.resume(silent)
    with chunkwise.connect(address, token=cluster.token) as through_it:
        assert through_it.table(table.name).run(total) == 5
    wait_until(lambda: db.status()["ranges_short_of_copies"] == 0, what="three copies")
