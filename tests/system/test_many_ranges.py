"""The largest presplit, beside other tables and within the nodes' memory."""

import base64
import contextlib
import itertools
import json
import statistics
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from ledgers import FIXED_RANGES, transport_to
from local_cluster import wait_until
from test_node_memory import staying_within_budget

import chunkwise
from chunkwise.transport import Request

pytestmark = pytest.mark.bursts(checks_its_own_stalls=True)

MOST = 100_000


def presplit(cluster, table, ranges, node=0):
    keys = json.dumps([[n] for n in range(ranges)]).encode()
    with contextlib.closing(transport_to(cluster, node)) as transport:
        path = f"/v1/tables/{table.name}/presplit"
        transport.call(Request("POST", path, keys, {"ranges": ranges}), 60, 60)


def check_stalls(cluster):
    """Such turns wait for memory, and take up to three times as long on a busy machine. The usual
    limit is checked in test_open_limits.py."""
    cluster.stall_limit = 0.1
    cluster.check_stalls()


def manifest_size_with(ranges, cluster, table):
    """Writes until the node has made and saved most of that many replicas."""
    manifest = Path(cluster.nodes[0]["dir"]) / "manifest"

    def size():
        table.write([{"n": 6}])
        return manifest.stat().st_size if manifest.exists() else 0

    wait_until(lambda: size() > 60 * ranges)
    return size()


def test_the_largest_presplit_holds_no_event_loop(start_cluster):
    cluster = start_cluster(1, **FIXED_RANGES)
    table = cluster.connect().create_table("t", {"n": "int"}, "n")
    assert table.presplit([{"n": n} for n in range(MOST)], total_bytes=1 << 60) == MOST
    table.write([{"n": 1}], timeout=20)
    check_stalls(cluster)


@pytest.mark.known_issue("hang-10", race=True)
def test_the_largest_presplit_keeps_to_the_usual_limit_of_a_turn(start_cluster):
    cluster = start_cluster(1, **FIXED_RANGES)
    table = cluster.connect().create_table("t", {"n": "int"}, "n")
    try:
        table.presplit([{"n": n} for n in range(MOST)], total_bytes=1 << 60)
        table.write([{"n": 1}], timeout=20)
        cluster.check_stalls()
    finally:
        cluster.kill_all()


def test_a_new_table_does_not_widen_every_other_again(start_cluster):
    cluster = start_cluster(1, flush_interval="1s", **FIXED_RANGES)
    db = cluster.connect()
    for number in range(1000):
        table = db.create_table(f"t{number}", {"n": "int"}, "n")
        table.add_column("late", "int?")
    presplit(cluster, db.create_table("large", {"n": "int"}, "n"), 40_000)
    manifest_size_with(40_000, cluster, table)
    db.create_table("new", {"n": "int"}, "n").write([{"n": 1}])
    check_stalls(cluster)


def test_a_presplit_in_steps_spreads_evenly_and_leaves_a_written_table_alone(start_cluster):
    cluster = start_cluster(4, **FIXED_RANGES)
    table = cluster.connect().create_table("t", {"n": "int"}, "n")
    for ranges in 12_000, 20_000:
        assert table.presplit([{"n": n} for n in range(ranges)], total_bytes=1 << 60) == ranges
    table.write([{"n": n} for n in range(0, 20_000, 100)])
    assert table.presplit([{"n": n} for n in range(30_000)], total_bytes=1 << 60) == 20_000
    assert all(abs(node["ranges"] - 15_000) < 100 for node in cluster.status()["nodes"])
    assert table.run(len) == 200


def test_the_ranges_of_a_wide_table_share_its_columns(start_cluster):
    cluster = start_cluster(1, flush_interval="1s", node_memory_bytes="1G", **FIXED_RANGES)
    columns = {"n": "int"} | {f"c{n}": "int?" for n in range(500)}
    table = cluster.connect().create_table("t", columns, "n")
    presplit(cluster, table, 20_000)
    table.write([{"n": n, "c7": n} for n in (5, 19_999)])
    assert manifest_size_with(20_000, cluster, table) < 20_000 * 200
    table.add_column("late", "str?")
    table.write([{"n": 6, "late": "x"}])
    cluster.command("down")
    cluster.up()
    records = cluster.connect().table("t").scan(["n", "c7", "late"])
    expected = [(5, 5, None), (6, None, "x"), (19_999, 19_999, None)]
    assert [(r.n, r.c7, r.late) for r in records] == expected


def test_a_write_does_not_visit_the_ranges_of_other_tables(start_cluster):
    cluster = start_cluster(1, flush_interval="1s", **FIXED_RANGES)
    db = cluster.connect()
    small = db.create_table("small", {"n": "int"}, "n")
    loop = Path(f"/proc/{cluster.nodes[0]['pid']}/schedstat")

    def seconds_per_write():
        """Of the event loop's processor time."""
        times = []
        for n in range(41):
            times.append(int(loop.read_text().split()[0]) / 1e9)
            small.write([{"n": n}])
            assert small.get(n).n == n
        return statistics.median(b - a for a, b in itertools.pairwise(times))

    alone = seconds_per_write()
    presplit(cluster, db.create_table("large", {"n": "int"}, "n"), MOST)
    manifest_size_with(MOST, cluster, small)
    wait_until(lambda: seconds_per_write() < 2 * alone + 0.002, 20)


def test_presplits_make_no_more_ranges_than_fit_the_memory(start_cluster):
    cluster = start_cluster(1, node_memory_bytes="256M", **FIXED_RANGES)
    db = cluster.connect()
    first, second, third = (db.create_table(name, {"n": "int"}, "n") for name in "abc")
    presplit(cluster, first, 40_000)
    with pytest.raises(chunkwise.LimitExceeded, match=r"node_memory_bytes \(256 MiB\).*not 40000"):
        presplit(cluster, second, 40_000)
    assert 10_000 < second.presplit([{"n": n} for n in range(40_000)], 1 << 60) < 15_000
    third.load([{"n": n} for n in range(1000)])
    assert third.run(len) == 1000


def test_long_keys_leave_room_for_fewer_ranges(start_cluster):
    cluster = start_cluster(1, node_memory_bytes="256M", **FIXED_RANGES)
    db = cluster.connect()
    first, second = (db.create_table(name, {"k": "str"}, "k") for name in "ab")
    sample = [{"k": f"{n:08}" + "x" * 2000} for n in range(4000)]
    assert first.presplit(sample, 1 << 60) == 4000
    assert 1000 < second.presplit(sample, 1 << 60) < 1500


def test_a_restore_makes_no_more_cuts_than_fit_the_memory(start_cluster):
    cluster = start_cluster(1, node_memory_bytes="256M", **FIXED_RANGES)
    db = cluster.connect()
    cuts = [base64.urlsafe_b64encode(b"%08d\0" % n).decode() for n in range(40_000)]
    with contextlib.closing(transport_to(cluster, 0)) as transport:
        for name in "ab":
            db.create_table(name, {"k": "str"}, "k")
            body = json.dumps({"cuts": cuts}).encode()
            transport.call(Request("POST", f"/v1/tables/{name}/cut", body), 60, 60)
    assert 50_000 < cluster.status()["nodes"][0]["ranges"] < 55_000


def test_presplits_stop_before_the_layout_outgrows_a_message(start_cluster):
    cluster = start_cluster(1, node_memory_bytes="4G", **FIXED_RANGES)
    cluster.connect().create_table("t", {"k": "str"}, "k")
    keys = json.dumps([[f"{n:08}" + "x" * 4000] for n in range(17_000)]).encode()
    request = Request("POST", "/v1/tables/t/presplit", keys, {"ranges": 17_000})
    with contextlib.closing(transport_to(cluster, 0)) as transport:
        with pytest.raises(chunkwise.LimitExceeded, match=r"room for 16\d\d\d ranges"):
            transport.call(request, 60, 60)


def test_presplits_through_several_nodes_share_one_limit(start_cluster):
    cluster = start_cluster(3, node_memory_bytes="256M", **FIXED_RANGES)
    tables = [cluster.connect().create_table(name, {"n": "int"}, "n") for name in "ab"]
    with ThreadPoolExecutor() as pool:
        calls = [pool.submit(presplit, cluster, tables[n], 30_000, n) for n in range(2)]
    cluster.kill_all()
    assert any(call.exception() for call in calls)


@pytest.mark.parametrize("wanted", [{"ranges": 4000}, {"bytes": 1 << 60}], ids=["number", "size"])
def test_presplits_that_crowd_one_another_out_give_their_ranges_back(start_cluster, wanted):
    cluster = start_cluster(3, node_memory_bytes="256M", **FIXED_RANGES)
    db = cluster.connect()
    tables = [db.create_table(name, {"k": "str"}, "k") for name in "abc"]
    keys = json.dumps([[f"{n:08}" + "x" * 2000] for n in range(4000)]).encode()

    def ranges_made_through(node):
        request = Request("POST", f"/v1/tables/{tables[node].name}/presplit", keys, wanted)
        with contextlib.closing(transport_to(cluster, node)) as transport:
            try:
                return json.loads(transport.call(request, 60, 60)[0])["ranges"]
            except chunkwise.LimitExceeded:
                assert "ranges" in wanted
                return 1

    with ThreadPoolExecutor() as pool:
        made = dict(zip("abc", pool.map(ranges_made_through, range(3))))
    assert sum(made.values()) < 5500
    assert {table["name"]: table["ranges"] for table in db.status()["tables"]} == made
    for table in tables:
        table.write([{"k": "0"}, {"k": "1"}])
        assert [record.k for record in table.scan()] == ["0", "1"]


@pytest.mark.known_issue("hang-677", race=True)
def test_presplits_with_long_keys_that_fill_their_room_stay_within_the_budget(start_cluster):
    cluster = start_cluster(3, node_memory_bytes="512M", workers=1, **FIXED_RANGES)
    db = cluster.connect()
    tables = [db.create_table(f"t{number}", {"k": "str"}, "k") for number in range(60)]
    keys = json.dumps([[f"{n:05}".ljust(2000, "x")] for n in range(1000)]).encode()

    def cut(number):
        request = Request("POST", f"/v1/tables/t{number}/presplit", keys, {"ranges": 1000})
        with contextlib.closing(transport_to(cluster, number % 3)) as transport:
            with contextlib.suppress(chunkwise.LimitExceeded):
                transport.call(request, 120, 120)

    with staying_within_budget(cluster, 512), ThreadPoolExecutor(len(tables)) as pool:
        list(pool.map(cut, range(len(tables))))
