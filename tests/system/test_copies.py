"""Copies that are counted are on disk, and in different racks."""

import http.client
import json
import shutil

import chunkwise
from local_cluster import wait_until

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
