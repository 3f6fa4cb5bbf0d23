"""A user who has been granted nothing cannot use up what others need."""

import base64
import contextlib
import os
import re
import select
import shutil

import pytest
from ledgers import FIXED_RANGES, probe
from local_cluster import wait_until
from test_audit_bounds import ENDLESS, new_user
from test_full_disks import on_small_disks
from test_http import Api
from test_node_memory import staying_within_budget

import chunkwise


def test_a_users_presplits_leave_half_of_the_room_for_ranges(start_cluster):
    cluster = start_cluster(1, node_memory_bytes="256M")
    cluster.connect().create_table("ours", {"k": "str"}, "k")
    new_user(cluster, "bob").create_table("bobs", {"k": "str"}, "k")
    keys = [[f"{number:05}{'x' * 1000}"] for number in range(12_000)]

    def room(table):
        refusal = Api(cluster).failure("POST", f"/v1/tables/{table}/presplit?ranges=12000", keys)
        return int(re.search(r"room for (\d+) ranges", refusal[2])[1])

    assert room("bobs") == pytest.approx(room("ours") / 2, abs=2)


@pytest.mark.bursts
def test_a_users_wide_tables_leave_room_for_others(start_cluster):
    cluster = start_cluster(1, node_memory_bytes="256M")
    ann, bob = new_user(cluster, "ann"), new_user(cluster, "bob")
    columns = {"id": "int"} | {f"c{n}".ljust(128, "x"): "int?" for n in range(1000)}
    refusal = pytest.raises(
        chunkwise.LimitExceeded, match="node_memory_bytes .* more columns .* bob"
    )
    with staying_within_budget(cluster, 256), refusal:
        for number in range(160):
            bob.create_table(f"t{number}", columns, "id")
    bob.create_table("t0", columns, "id", exist_ok=True).write([{"id": 1}])
    ann.create_table("anns", columns, "id")
    for number in 1, 2:
        bob.drop_table(f"t{number}")
    bob.create_table("again", columns, "id")


@pytest.mark.bursts
def test_a_small_node_takes_the_ordinary_tables_that_fit_it(start_cluster):
    cluster = start_cluster(1, node_memory_bytes="256M")
    ann = new_user(cluster, "ann")
    columns = {"id": "int"} | {f"feature_{n}": "float" for n in range(1000)}
    with staying_within_budget(cluster, 256):
        for number in range(500):
            ann.create_table(f"t{number}", columns, "id")


@pytest.mark.bursts
@pytest.mark.parametrize("repeats", [False, True])
def test_a_users_staged_pages_stop_short_of_the_nodes_memory(start_cluster, repeats):
    cluster = start_cluster(1, node_memory_bytes="256M", **FIXED_RANGES)
    token = cluster.connect().users.add("bob")
    page = [{"k": f"{number:03}".ljust(4000, "x")} for number in range(100)]
    with chunkwise.connect(cluster.folder, token=token) as bob:
        assert bob.create_table("own", {"k": "str"}, "k").presplit(page, 1 << 60) == 100
    api = Api(cluster)
    targets = (f"/v1/tables/own/stage?load=1&page={0 if repeats else n}" for n in range(40))
    answers = (
        api.send("POST", target, page, authorization=f"Bearer {token}") for target in targets
    )
    refusal = next(text for response, text in answers if response.status != 200)
    assert (b"recent loads into" if repeats else b"in one user's share") in refusal
    assert (
        new_user(cluster, "ann").create_table("anns", {"k": "str"}, "k").load(page).records == 100
    )


@pytest.mark.bursts
def test_an_idle_load_gives_its_room_to_its_rerun(start_cluster):
    cluster = start_cluster(
        1, node_memory_bytes="256M", load_timeout="2min", snapshot_retention="8s", **FIXED_RANGES
    )
    api, as_bob = Api(cluster), {"authorization": f"Bearer {cluster.connect().users.add('bob')}"}
    page = [{"k": f"{number:03}".ljust(4000, "x")} for number in range(100)]
    api.post("/v1/tables", {"name": "own", "columns": {"k": "str"}, "key": ["k"]}, **as_bob)
    api.post("/v1/tables/own/presplit?ranges=100", [[row["k"]] for row in page], **as_bob)

    def stage(load, number):
        return api.send("POST", f"/v1/tables/own/stage?load={load}&page={number}", page, **as_bob)

    assert any(b"in one user's share" in stage(1, number)[1] for number in range(40))
    response, text = stage(2, 0)
    assert response.status == 200, text


WIDE = {"k": "int"} | {f"c{n}".ljust(128, "x"): "int?" for n in range(1000)}
LONG_KEYS = [[f"{number:03}".ljust(4000, "x")] for number in range(100)]


def large_change_of_bob(cluster, kind, timeout, node=0):
    api = Api(cluster, node)
    as_bob = {"authorization": f"Bearer {cluster.connect().users.add('bob')}"}
    api.post("/v1/tables", {"name": "own", "columns": {"k": "str"}, "key": ["k"]}, **as_bob)

    def change():
        if kind == "presplit":
            return api.send(
                "POST", f"/v1/tables/own/presplit?ranges=100&timeout={timeout}", LONG_KEYS, **as_bob
            )
        api.send("DELETE", "/v1/tables/wide", **as_bob)
        table = {"name": "wide", "columns": WIDE, "key": ["k"]}
        return api.send("POST", f"/v1/tables?timeout={timeout}", table, **as_bob)

    return change


def check_large_changes_get_through(cluster, node):
    change = large_change_of_bob(cluster, "presplit", timeout=30, node=node)
    for _ in range(24):
        response, text = change()
        assert response.status == 200, text


@pytest.mark.bursts
@pytest.mark.parametrize("kind", ["presplit", "create"])
def test_a_users_large_changes_wait_for_the_log_to_be_trimmed(start_cluster, kind):
    cluster = start_cluster(
        3, node_memory_bytes="256M", rehome_after="1h", flush_interval="1s", **FIXED_RANGES
    )
    cluster.connect().create_table("ours", {"id": "int"}, "id").write([{"id": 1}])
    change = large_change_of_bob(cluster, kind, timeout=3)
    cluster.kill(2)  # No trim passes what it has synced.
    assert any(b"too many large changes" in change()[1] for _ in range(100))
    anns = new_user(cluster, "ann").create_table("anns", {"k": "str"}, "k")
    assert anns.presplit([{"k": key} for (key,) in LONG_KEYS], 1 << 60) == 100
    cluster.up()
    wait_until(lambda: change()[0].status == 200)


@pytest.mark.bursts
def test_a_large_leader_trims_for_changes_through_a_small_node(start_cluster):
    cluster = start_cluster(3, node_memory_bytes="2G", flush_interval="1s", **FIXED_RANGES)
    cluster.size, cluster.settings["node_memory_bytes"] = 4, "256M"
    cluster.up()
    check_large_changes_get_through(cluster, node=3)


@pytest.mark.bursts
def test_a_waiting_change_hurries_the_flush(start_cluster):
    cluster = start_cluster(1, node_memory_bytes="256M", flush_interval="1h", **FIXED_RANGES)
    cluster.connect().create_table("ours", {"id": "int"}, "id").write([{"id": 1}])
    check_large_changes_get_through(cluster, node=0)


@pytest.mark.bursts
def test_large_nodes_flush_for_changes_that_wait_on_a_small_one(start_cluster):
    cluster = start_cluster(3, node_memory_bytes="2G", flush_interval="1h", **FIXED_RANGES)
    cluster.connect().create_table("ours", {"id": "int"}, "id").write([{"id": 1}])
    cluster.size, cluster.settings["node_memory_bytes"] = 4, "256M"
    cluster.up()
    check_large_changes_get_through(cluster, node=3)


@pytest.mark.bursts
def test_the_changes_of_a_user_with_no_table_left_hurry_the_flush(start_cluster):
    cluster = start_cluster(1, node_memory_bytes="256M", flush_interval="1h", **FIXED_RANGES)
    cluster.connect().create_table("ours", {"id": "int"}, "id").write([{"id": 1}])
    bob = new_user(cluster, "bob")
    for _ in range(60):
        bob.create_table("wide", WIDE, "k")
        bob.drop_table("wide")


@pytest.mark.bursts
def test_an_administrators_large_changes_wait_too_but_not_a_remedy(start_cluster):
    cluster = start_cluster(
        3,
        node_memory_bytes="256M",
        rehome_after="1h",
        replace_after="1h",
        flush_interval="1h",
        **FIXED_RANGES,
    )
    db, api = cluster.connect(), Api(cluster)
    db.create_table("ours", {"id": "int"}, "id").write([{"id": 1}])
    db.create_table("cut", {"k": "str"}, "k")

    def change():
        return api.send("POST", "/v1/tables/cut/presplit?ranges=100&timeout=3", LONG_KEYS)

    cluster.kill(2)  # No trim passes what it has synced.
    assert any(b"too many large changes" in change()[1] for _ in range(40))
    new_user(cluster, "ann").create_table("anns", WIDE, "k")
    db.drop_table("anns")
    cluster.up()
    wait_until(lambda: change()[0].status == 200)


def endless_job_of_bob(cluster):
    token = cluster.connect().users.add("bob")
    own = chunkwise.connect(cluster.folder, token=token).create_table("own", {"id": "int"}, "id")
    own.write([{"id": 1}])
    job = own.submit(ENDLESS)
    own.write([{"id": 2}])  # So that a purge waits for the job.
    return job, f"HTTP/1.1\r\nAuthorization: Bearer {token}\r\n"


@pytest.mark.parametrize(
    "target, count",
    [("GET /v1/jobs/{}/result", 4)] + [("POST /v1/tables/own/purge", count) for count in (1, 16)],
)
def test_requests_that_wait_give_up_their_memory(start_cluster, target, count):
    cluster = start_cluster(
        1, node_memory_bytes="1G", request_memory_bytes=count * 500_000, load_timeout="60h"
    )
    table = cluster.connect().create_table("t", {"id": "int", "s": "bytes"}, "id")
    job, head = endless_job_of_bob(cluster)
    # A purge waits only ten seconds for a job, but an hour for this load.
    Api(cluster).post("/v1/tables/own/stage?load=1&page=0", [{"id": 3}])
    request = f"{target.format(job.id)}?timeout=600 {head}Content-Length: 500000\r\n\r\n"
    with contextlib.ExitStack() as sockets:
        for _ in range(count):
            waiting = sockets.enter_context(Api(cluster).open_socket())
            waiting.sendall((request + "{}".ljust(500_000)).encode())
        if "purge" in target:
            wait_until(lambda: cluster.metrics(0)["client_memory_bytes"] == count * 500_000)
        # One such request holds less than this write needs, and 16 hold more.
        assert table.write([{"id": 1, "s": os.urandom(600_000)}], timeout=60).records == 1
        assert (probe(cluster, "server.evicted_for_memory") > 0) == ("purge" in target)
    job.cancel()


def test_a_user_with_most_connections_pushes_out_no_new_one(start_cluster):
    cluster = start_cluster(1, node_memory_bytes="1G", max_client_connections=16)
    job, head = endless_job_of_bob(cluster)
    with contextlib.ExitStack() as sockets:

        def wait_for_the_job(times):
            for _ in range(times):
                waiting = sockets.enter_context(Api(cluster).open_socket())
                waiting.sendall(f"GET /v1/jobs/{job.id}/result {head}\r\n".encode())
                select.select([waiting], [], [], 60)

        def is_answered():
            """On a busy machine an attempt may take so long that it counts as stalled."""
            new = sockets.enter_context(Api(cluster).open_socket())
            new.sendall(b"GET /v1/tables HTTP/1.1\r\n")
            wait_for_the_job(3)
            with contextlib.suppress(OSError):
                new.sendall(f"Authorization: Bearer {cluster.token}\r\n\r\n".encode())
                return new.recv(12) == b"HTTP/1.1 200"

        wait_for_the_job(20)
        wait_until(is_answered, 30)
    job.cancel()


@pytest.mark.parametrize("action", ["stage?load=1&page={}&timeout=20", "write?timeout=20"])
def test_a_users_share_of_a_disk_holds_through_a_node_that_lacks_the_table(
    start_cluster, tmp_path, action
):
    cluster = start_cluster(4, node_memory_bytes="1G", **FIXED_RANGES)
    with on_small_disks(cluster, tmp_path, "64m"):
        token = cluster.connect().users.add("bob")
        with chunkwise.connect(cluster.folder, token=token) as bob:
            bob.create_table("own", {"id": "int", "s": "bytes"}, "id")
        (lacking,) = [node["address"] for node in cluster.status()["nodes"] if not node["ranges"]]
        stranger = [node["address"] for node in cluster.nodes].index(lacking)
        page = [{"id": 1, "s": base64.b64encode(os.urandom(2 << 20)).decode()}]

        def send(node, target):
            target = f"/v1/tables/own/{target}"
            return Api(cluster, node).send("POST", target, page, authorization=f"Bearer {token}")[1]

        staged = (send(stranger - 1, f"stage?load=1&page={number}") for number in range(30))
        assert any(b"the tables that bob has made" in answer for answer in staged)
        assert b"the tables that bob has made" in send(stranger, action.format(30))
        assert all(shutil.disk_usage(node["dir"]).free > 16 << 20 for node in cluster.nodes)


def test_a_strangers_tag_stops_no_purge_and_keeps_his_own_table(start_cluster):
    cluster = start_cluster(1, node_memory_bytes="1G")
    ann, bob = new_user(cluster, "ann"), new_user(cluster, "bob")
    people = ann.create_table("people", {"id": "int"}, "id")
    own = bob.create_table("own", {"id": "int"}, "id")
    for table in people, own:
        table.write([{"id": 1}, {"id": 2}])
    bob.tag("his")
    for table in people, own:
        table.delete([1])
    assert people.purge() == []
    with pytest.raises(chunkwise.SnapshotExpired):
        people.get(1, snapshot="his")
    assert own.get(1, snapshot="his") == {"id": 1}
    with pytest.raises(chunkwise.InvalidInput, match="'his'"):
        own.purge()


def test_a_strangers_job_keeps_no_old_versions_of_other_tables(start_cluster):
    cluster = start_cluster(1, node_memory_bytes="1G", snapshot_retention="1s")
    ours = cluster.connect().create_table("ours", {"id": "int"}, "id")
    own = new_user(cluster, "bob").create_table("own", {"id": "int"}, "id")
    own.submit(ENDLESS)
    old = ours.write([{"id": 1}]).snapshot

    def has_expired():
        ours.write([{"id": 1}])
        return cluster.status()["oldest_snapshot"] > old

    wait_until(has_expired, 8)
