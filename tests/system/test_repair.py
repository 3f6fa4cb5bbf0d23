"""Placement on real processes: spreading, repair, joining and draining, with writes going on."""

import shutil

import chunkwise
import pytest
from live_writes import COLUMNS, LiveWrites, connect_without, ids, rows
from local_cluster import wait_until

RECORDS = 20_000
SMALL_RANGES = {"range_bytes": 64 << 10}


def ranges_by_node(cluster):
    """None for a node that the cluster does not list."""
    counts = {node["address"]: node["ranges"] for node in cluster.status()["nodes"]}
    return [counts.get(node["address"]) for node in cluster.nodes]


def is_even(counts):
    return min(counts) >= 10 and max(counts) <= 1.35 * sum(counts) / len(counts)


def has_three_copies_without(cluster, lost):
    status = cluster.status()
    held = [n["ranges"] for n in status["nodes"] if n["address"] != cluster.nodes[lost]["address"]]
    return sum(held) == 3 * status["tables"][0]["ranges"]


def filled(cluster, count=RECORDS):
    table = cluster.connect().create_table("t", COLUMNS, ["id"])
    table.write(rows(0, count))
    return table


def count_and_ends(records):
    count, first, last = 0, None, None
    for record in records:
        count += 1
        if first is None:
            first = record.id
        last = record.id
    return count, first, last


def cut_off_two_holders(cluster):
    holders = [node for node, count in enumerate(ranges_by_node(cluster)) if count]
    assert len(holders) == 3
    for node in holders[:2]:
        cluster.pause(node)
    return holders[:2]


def test_one_range_ends_up_evenly_on_five_nodes(start_cluster):
    cluster = start_cluster(5, **SMALL_RANGES)
    table = filled(cluster)
    wait_until(lambda: is_even(ranges_by_node(cluster)), what="an even spread")
    assert ids(table) == list(range(RECORDS))


def test_status_counts_the_ranges_that_are_short_of_copies(start_cluster):
    cluster = start_cluster(3)
    filled(cluster)

    def short():
        return cluster.status()["ranges_short_of_copies"]

    wait_until(lambda: short() == 0, what="three copies")
    cluster.kill(2)
    wait_until(lambda: short() == 1, what="a missing copy")
    shutil.rmtree(cluster.nodes[2]["dir"])
    cluster.up()
    wait_until(lambda: short() == 0, what="a restored copy")
    wait_until(lambda: "Ranges short of 3 copies: 0." in cluster.command("status").stdout)


def test_one_hot_account_is_split(start_cluster):
    cluster = start_cluster(3, **SMALL_RANGES)
    table = cluster.connect().create_table("t", {"account": "int", **COLUMNS}, ["account", "id"])
    table.write([{"account": 7, **row} for row in rows(0, RECORDS)])
    wait_until(lambda: cluster.status()["tables"][0]["ranges"] >= 20, what="splits")
    assert ids(table) == list(range(RECORDS))


def test_a_lost_node_is_replaced_in_its_ranges_and_in_the_log(start_cluster):
    cluster = start_cluster(6, replace_after="2s", **SMALL_RANGES)
    table = filled(cluster)
    wait_until(lambda: is_even(ranges_by_node(cluster)), what="an even spread")
    leader = cluster.status()["log"]["leader"]
    lost = [node["address"] for node in cluster.nodes].index(leader)
    others = {node["address"] for node in cluster.nodes} - {leader}
    with LiveWrites(cluster, "t", RECORDS) as writes:
        cluster.kill(lost)
        wait_until(lambda: has_three_copies_without(cluster, lost), what="repair")
        wait_until(lambda: set(cluster.status()["log"]["voters"]) == others, what="a new voter")
    cluster.kill((lost + 1) % 6)
    assert ids(table) == list(range(RECORDS)) + writes.written


def test_a_quick_restart_moves_nothing(start_cluster):
    cluster = start_cluster(5)
    filled(cluster, 100)
    before = ranges_by_node(cluster)
    holder = before.index(1)
    cluster.kill(holder)
    wait_until(lambda: not all(node["up"] for node in cluster.status()["nodes"]))
    cluster.up()
    wait_until(lambda: all(node["up"] for node in cluster.status()["nodes"]))
    assert ranges_by_node(cluster) == before


def test_two_replicas_cut_off_are_replaced_from_the_third(start_cluster):
    cluster = start_cluster(5, replace_after="2s")
    table = filled(cluster, 1000)
    cut_off = cut_off_two_holders(cluster)
    wait_until(lambda: not any(ranges_by_node(cluster)[n] for n in cut_off), what="repair")
    table.write(rows(1000, 1))
    assert table.run(count_and_ends) == (1001, 0, 1000)
    for node in cut_off:
        cluster.resume(node)
    assert ids(table) == list(range(1001))


def test_two_replicas_cut_off_give_the_named_error_until_they_return(start_cluster):
    cluster = start_cluster(5, replace_after="1h")
    table = filled(cluster, 1000)
    cut_off = cut_off_two_holders(cluster)
    for node in set(range(5)) - set(cut_off):
        with connect_without(cluster, set(range(5)) - {node}) as db:
            wait_until(lambda: db.status()["ranges_without_majority"])
    with pytest.raises(chunkwise.Unavailable, match="range 1 of t"):
        table.submit(count_and_ends, {}, timeout=3).result()
    with connect_without(cluster, cut_off) as db:
        with pytest.raises(chunkwise.Unavailable, match="range 1 of t"):
            db.table("t").submit(count_and_ends, {}, timeout=3).result()
        with pytest.raises(chunkwise.Unavailable, match="range 1 of t"):
            db.table("t").write(rows(1000, 1), timeout=3)
    for node in cut_off:
        cluster.resume(node)
    assert table.run(count_and_ends) == (1000, 0, 999)


def test_two_replicas_cut_off_with_no_spare_node_give_an_error(start_cluster):
    cluster = start_cluster(3, replace_after="1s")
    table = filled(cluster, 1000)
    cut_off = cut_off_two_holders(cluster)
    with pytest.raises(chunkwise.Unavailable, match="commit log"):
        table.submit(count_and_ends, {}, timeout=8).result()
    for node in cut_off:
        cluster.resume(node)
    assert table.run(count_and_ends) == (1000, 0, 999)


def test_nodes_join_and_every_first_node_is_drained(start_cluster):
    cluster = start_cluster(3, **SMALL_RANGES)
    filled(cluster)
    with LiveWrites(cluster, "t", RECORDS) as writes:
        cluster.size = 6
        cluster.up()
        wait_until(lambda: is_even(ranges_by_node(cluster)), what="an even spread")
        for node in cluster.nodes[:3]:
            cluster.command("drain", node["address"])
        wait_until(lambda: ranges_by_node(cluster)[:3] == [None] * 3, what="their leaving")
    cluster.kill(0, 1, 2, 3)
    assert ids(cluster.connect().table("t")) == list(range(RECORDS)) + writes.written
