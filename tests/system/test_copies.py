"""Copies that are counted are on disk, and in different racks."""

import contextlib
import http.client
import json
import shutil
from pathlib import Path

import pytest
from ledgers import connect_through
from local_cluster import wait_until
from test_log_faults import started

import chunkwise

SMALL = {"node_memory_bytes": "512M", "workers": 1}
COUNT = chunkwise.Source("def f(t): return sum(1 for r in t if r.id >= 0)", "f")


def post(cluster, path, body=None):
    connection = http.client.HTTPConnection(cluster.nodes[0]["address"], timeout=90)
    connection.request("POST", path, json.dumps(body), {"Authorization": f"Bearer {cluster.token}"})
    response = connection.getresponse()
    return response.status, json.loads(response.read())


def grow(cluster, count, **settings):
    cluster.size += count
    cluster.settings.update(settings)
    cluster.up()


def test_a_load_that_was_staged_before_growth_survives_the_first_disk(start_cluster):
    cluster = start_cluster(1, flush_interval="1h", **SMALL)
    table = cluster.connect().create_table("t", {"id": "int"}, "id")
    table.write([{"id": 0}])
    assert post(cluster, "/v1/tables/t/stage?load=7&page=0", [{"id": 1}])[0] == 200
    grow(cluster, 2)
    wait_until(lambda: cluster.status()["ranges_short_of_copies"] == 0, what="three copies")
    cluster.kill(0)
    shutil.rmtree(cluster.nodes[0]["dir"])
    cluster.up()
    assert post(cluster, "/v1/tables/t/commit?load=7&pages=1")[0] == 200
    assert table.submit(COUNT, timeout=20).result() == 2


def test_a_rack_that_is_a_cell_of_its_own_shares_ranges_and_can_be_lost(start_cluster):
    cluster = start_cluster(2, cell_size=6, replace_after="1h", failure_domain="A", **SMALL)
    for rack in "BCD":
        grow(cluster, 2, failure_domain=rack)
    table = cluster.connect().create_table("t", {"id": "int"}, "id")
    rows = [{"id": number} for number in range(800)]
    assert post(cluster, "/v1/tables/t/presplit?ranges=16", rows) == (200, {"ranges": 16})
    table.write(rows)
    lost = [node for node in cluster.status()["nodes"] if node["domain"] == "D"]
    assert [(node["cell"], node["ranges"] > 0) for node in lost] == [(2, True)] * 2
    cluster.kill(6, 7)
    assert table.submit(COUNT, timeout=30).result() == 800


def test_the_largest_of_three_racks_can_be_lost(start_cluster):
    cluster = start_cluster(3, failure_domain="A", **SMALL)
    for rack in "BC":
        grow(cluster, 1, failure_domain=rack)
    table = cluster.connect().create_table("t", {"id": "int"}, "id")
    table.write([{"id": 1}])
    wait_until(lambda: cluster.status()["ranges_short_of_copies"] == 0, what="three racks")
    cluster.kill(0, 1, 2)
    assert table.submit(COUNT, timeout=30).result() == 1


def test_the_last_node_of_a_rack_is_drained_while_writes_go_on(start_cluster):
    cluster = start_cluster(2, failure_domain="A", **SMALL)
    for rack in "BC":
        grow(cluster, 1, failure_domain=rack)
    cluster.connect().create_table("t", {"id": "int"}, "id")
    table = connect_through(cluster, 0).table("t")
    written = []

    def has_left():
        written.append(table.write([{"id": len(written)}]))
        return len(cluster.status()["nodes"]) == 3

    assert not has_left()
    cluster.command("drain", cluster.nodes[3]["address"])
    wait_until(has_left, 30, "the node's leaving")
    cluster.kill(3)
    assert table.run(COUNT) == len(written)


def write_to_three_new_nodes(cluster, rows):
    grow(cluster, 3)
    # A write goes to its own node and to the next two by id.
    fourth = cluster.status()["nodes"][3]["address"]
    table = connect_through(cluster, [n["address"] for n in cluster.nodes].index(fourth)).table("t")

    def intake_of_holders():
        files = [file for node in cluster.nodes[:3] for file in Path(node["dir"]).glob("intake/*")]
        return sum(file.stat().st_size for file in files)

    def write_to_new_nodes_alone():
        before = intake_of_holders()
        table.write(rows)
        return intake_of_holders() == before

    wait_until(write_to_new_nodes_alone, what="a write that only the new nodes hold")


def get_from_the_first_three_nodes(cluster, key):
    cluster.kill_all()
    with contextlib.ExitStack() as running:
        for node in range(3):
            running.enter_context(started(cluster, node))
        wait_until(lambda: "is serving" in cluster.command("status", check=False).stdout)
        return connect_through(cluster, 0).table("t").get(key, timeout=10)


@pytest.mark.parametrize("ranges", [6, 600])
def test_a_missing_write_stops_no_range_between_its_keys(start_cluster, ranges):
    cluster = start_cluster(3, flush_interval="1h", merge_after="1h", **SMALL)
    cluster.stall_limit = 1  # This is about what can be read.
    cluster.connect().create_table("t", {"id": "int"}, "id")
    rows = [{"id": number} for number in range(ranges)]
    assert post(cluster, f"/v1/tables/t/presplit?ranges={ranges}", rows)[1] == {"ranges": ranges}
    cluster.connect().table("t").write(rows)
    write_to_three_new_nodes(cluster, rows[::2])
    assert get_from_the_first_three_nodes(cluster, 1) is not None


def test_a_missing_write_stops_no_range_that_has_split_since(start_cluster):
    cluster = start_cluster(3, flush_interval="1h", merge_after="1h", range_bytes="64K", **SMALL)
    cluster.connect().create_table("t", {"id": "int"}, "id")
    rows = [{"id": number} for number in (0, 100_000, 200_000)]
    assert post(cluster, "/v1/tables/t/presplit?ranges=3", rows)[1] == {"ranges": 3}
    cluster.connect().table("t").write(rows)
    write_to_three_new_nodes(cluster, rows[::2])
    connect_through(cluster, 0).table("t").write([{"id": 100_001 + n} for n in range(10_000)])
    wait_until(lambda: cluster.status()["tables"][0]["ranges"] > 3, what="a split")
    assert get_from_the_first_three_nodes(cluster, 100_000) is not None
