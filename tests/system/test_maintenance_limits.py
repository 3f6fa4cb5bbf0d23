"""Whatever piles up for a node in maintenance, it is left behind before that passes a limit."""

import os

from local_cluster import wait_until
from test_maintenance import SMALL, kill, ranges, take_out


def stop_one(cluster, columns):
    """Gives a table, and a function that says whether the trim has gone on without the node."""
    table = cluster.connect().create_table("t", columns, "k")
    wait_until(lambda: cluster.status()["ranges_short_of_copies"] == 0)
    address = cluster.nodes[2]["address"]
    assert take_out(cluster, address).returncode == 0
    kill(cluster, address)
    assert ranges(cluster)[address]
    stopped = cluster.status()["epoch"]

    def is_left_behind():
        status = cluster.status()
        left = [node["address"] for node in status["nodes"] if node["left_behind"]]
        return left == [address] and status["trim_epoch"] > stopped

    return table, is_left_behind


def test_loads_count(start_cluster):
    cluster = start_cluster(3, replace_after="3s", max_untrimmed_bytes="16M", **SMALL)
    table, is_left_behind = stop_one(cluster, {"k": "int", "v": "bytes"})
    for _ in range(4):
        table.load([{"k": k, "v": os.urandom(10_000)} for k in range(400)])
    wait_until(is_left_behind)
    wait_until(lambda: cluster.status()["holding_writes"] == [])


def test_what_the_log_says_of_small_writes_counts(start_cluster):
    cluster = start_cluster(3, replace_after="3s", **SMALL)
    table, is_left_behind = stop_one(cluster, {"k": "str"})
    for _ in range(900):
        table.write([{"k": "x" * 4000}])
    wait_until(is_left_behind)


def test_a_change_that_waits_for_the_trim_counts(start_cluster):
    cluster = start_cluster(3, replace_after="3s", **SMALL | {"node_memory_bytes": "256M"})
    _, is_left_behind = stop_one(cluster, {"k": "int"})
    columns = {"k": "int"} | {f"c{n}".ljust(128, "x"): "int?" for n in range(900)}
    wide = cluster.connect().create_table("wide", columns, "k")
    for number in range(60):
        wide.add_column(f"late{number}", "int?")
    assert is_left_behind()
