"""Results that wait to be picked up: who gets them, what they outlive, and whose room they take."""

import contextlib
import http.client
import socket
import subprocess
from pathlib import Path

import pytest
from detached import (
    ENDLESS,
    add_reader,
    ask,
    backup_of,
    describe,
    detach,
    finished,
    follower,
    places_taken,
    report,
    send,
    stop,
    try_to_detach,
    with_table,
)
from ledgers import probe
from local_cluster import wait_until
from test_erasing import files_with

import chunkwise

NAMES = "def f(t): return [r.name for r in t]"
MIB = 1 << 20


def text_of(size):
    return f"def f(t, **unused): return 'x' * {size}"


def all_that_comes(link):
    with contextlib.closing(link):
        try:
            return link.getresponse().read()
        except http.client.IncompleteRead as cut:
            return cut.partial


@pytest.mark.parametrize("how", ["remove", "revoke"])
def test_a_token_that_is_gone_gets_no_result_that_it_waited_for(start_cluster, how):
    cluster = with_table(start_cluster(1, running_jobs=1))
    users = cluster.connect().users
    token = users.add("former", admin=True)
    with places_taken(cluster):
        job = detach(cluster, 0, NAMES)
        waiting = send(cluster, 0, "GET", f"/v1/jobs/{job}/result", token=token)
        assert waiting.sock.recv(12, socket.MSG_PEEK) == b"HTTP/1.1 200"
        users.remove("former") if how == "remove" else users.revoke_token("former", "all")
    assert b"person" not in all_that_comes(waiting)
    assert "person 5" in report(cluster, 0, job)["value"]


@pytest.mark.parametrize("loss", ["while its node is down", "after the drop", None])
def test_a_result_goes_with_the_right_to_a_table_that_is_dropped(start_cluster, loss):
    cluster = with_table(start_cluster(3))
    db, node = cluster.connect(), follower(cluster)
    token = db.users.add("ann")
    db.users.add_to_group("ann", "readers")
    db.users.grant("group:readers", "read", "t")
    job = finished(cluster, node, NAMES, token=token)
    if loss == "while its node is down":
        stop(cluster, node)
        db.users.grant("group:readers", "none", "t")
    db.drop_table("t")
    cluster.up()
    if loss == "after the drop":
        db.users.remove_from_group("ann", "readers")
    # This makes the log forget the group's rights on tables that have gone.
    with_table(cluster).connect().users.grant("group:readers", "read", "t")
    reply = all_that_comes(send(cluster, node, "GET", f"/v1/jobs/{job}/result", token=token))
    assert (b"person 5" in reply) == (loss is None)


def test_a_node_that_missed_a_purge_hands_out_nothing(start_cluster):
    cluster = with_table(start_cluster(4, flush_interval="200ms", replace_after="3s"))
    table, node = cluster.connect().table("t"), follower(cluster)
    raised = detach(cluster, node, "def f(t): raise ValueError([r.name for r in t])")
    assert "person 5" in str(report(cluster, node, raised))
    paths = [f"{finished(cluster, node, NAMES)}/result", f"{raised}/result", raised]
    cluster.pause(node)
    table.delete([5])
    assert table.purge() == [cluster.nodes[node]["address"]]
    # It must not hear of the purge before it answers.
    others = set(range(cluster.size)) - {node}
    cluster.kill(*others)
    links = [send(cluster, node, "GET", f"/v1/jobs/{path}") for path in paths]
    cluster.resume(node)
    assert [b"person 5" in all_that_comes(link) for link in links] == [False] * 3


def test_a_result_on_disk_outlives_a_kill_but_not_a_purge(start_cluster):
    cluster = with_table(start_cluster(1, flush_interval="200ms"))
    other = cluster.connect().load("other", [{"n": 1}], "n")
    kept = other.submit(chunkwise.Source("def f(t): return len(t)", "f"))
    assert kept.result() == 1
    job = finished(cluster, 0, "def f(t): return [r.name.upper() for r in t]")
    stop(cluster, 0)
    cluster.up()
    cluster.kill(0)
    cluster.up()
    assert "PERSON 5" in cluster.connect().job(job).result()
    table = cluster.connect().table("t")
    table.delete([5])
    table.purge()
    assert not files_with(cluster.folder, "PERSON 5")
    cluster.kill(0)
    cluster.up()
    assert cluster.connect().job(kept.id).result() == 1


def test_a_node_that_waits_for_the_others_neither_denies_nor_loses_a_job(start_cluster):
    cluster = with_table(start_cluster())
    follower(cluster)
    jobs = [finished(cluster, node, "def f(t): return len(t)") for node in range(3)]
    words = Path(f"/proc/{cluster.nodes[0]['pid']}/cmdline").read_text().split("\0")[:-1]
    cluster.command("down")

    def answers():
        with contextlib.suppress(OSError):
            return [describe(cluster, 0, job) for job in jobs]

    with subprocess.Popen([word for word in words if not word.startswith("--sock")]) as alone:
        try:
            replies = wait_until(answers) + [ask(cluster, 0, "POST", f"/v1/jobs/{jobs[2]}/cancel")]
        finally:
            alone.kill()
    cluster.up()
    assert [cluster.connect().job(job).result() for job in jobs] == [10] * 3
    assert {reply["error"]["code"] for reply in replies if "error" in reply} == {"Unavailable"}


@pytest.mark.parametrize("fault", ["down", "stop", "kill"])
def test_a_full_shelf_of_results_outlives(start_cluster, fault):
    cluster = with_table(start_cluster(node_memory_bytes="512M", workers=1))  # It keeps 64 MiB.
    node = follower(cluster)
    jobs = [finished(cluster, node, text_of(7 * MIB)) for _ in range(8)]
    for job in jobs:
        backup_of(cluster, node, job)
    if fault == "down":
        cluster.command("down")
    else:
        stop(cluster, node) if fault == "stop" else cluster.kill(node)
    cluster.up()
    assert [len(cluster.connect().job(job).result()) for job in jobs] == [7 * MIB] * 8


def test_a_drain_does_not_wait_for_a_copy_that_outlived_a_restart(start_cluster):
    cluster = with_table(start_cluster(4))
    follower(cluster)
    job = finished(cluster, 0, "def f(t): return len(t)")
    backup = backup_of(cluster, 0, job)
    stop(cluster, backup)
    cluster.up()
    cluster.command("drain", cluster.nodes[backup]["address"])
    wait_until(lambda: len(cluster.status()["nodes"]) == 3, 60, "the end of the drain")
    assert report(cluster, 0, job)["value"] == 10


@pytest.mark.parametrize("each", [5, 8])
def test_results_that_were_taken_over_leave_room_for_copies(start_cluster, each):
    cluster = with_table(start_cluster(kept_result_bytes="8M"))
    follower(cluster)
    jobs = [finished(cluster, node, text_of(1_000_000)) for node in [0, 1, 2] * each]
    for node in 0, 1, 2, 0, 1:
        wait_until(lambda: all_have_copies(cluster, jobs), 15, "new copies")
        cluster.kill(node)
        cluster.up()
    wait_until(lambda: all_have_copies(cluster, jobs), 15, "new copies")
    assert [len(cluster.connect().job(job).result()) for job in jobs] == [1_000_000] * 3 * each


def all_have_copies(cluster, jobs):
    nodes = range(cluster.size)
    for node in nodes:
        ask(cluster, node, "GET", "/v1/tables")  # So that it knows of every restart.
    return all(describe(cluster, node, job).get("backup") for job in jobs for node in nodes)


def test_new_results_cost_none_that_was_taken_over(start_cluster):
    cluster = with_table(start_cluster(kept_result_bytes="8M"))
    lost = follower(cluster)
    jobs = [finished(cluster, node, text_of(1_000_000)) for node in [0, 1, 2] * 5]
    wait_until(lambda: all_have_copies(cluster, jobs))
    cluster.kill(lost)
    others = list({0, 1, 2} - {lost})
    wait_until(lambda: all(backup_of(cluster, others[0], job) != lost for job in jobs))
    jobs += [finished(cluster, node, text_of(1_000_000)) for node in others * 3]
    assert [len(cluster.connect().job(job).result()) for job in jobs] == [1_000_000] * 21


def test_a_job_whose_result_was_too_large_to_copy_is_run_again_even_if_picked_up(start_cluster):
    cluster = with_table(start_cluster(node_memory_bytes="512M", running_jobs=1, workers=1))
    node = follower(cluster)
    with places_taken(cluster, node):
        jobs = [detach(cluster, node, text_of(17 * MIB)) for _ in range(2)]
        for job in jobs:
            backup_of(cluster, node, job)
    assert len(report(cluster, node, jobs[0])["value"]) == 17 * MIB
    wait_until(lambda: describe(cluster, node, jobs[1])["state"] == "done")
    news = "server.request_spare", "server.stub_copied"
    wait_until(lambda: any(probe(cluster, name) for name in news), what="the news of the pick-up")
    cluster.kill(node)
    assert [len(cluster.connect().job(job).result()) for job in jobs] == [17 * MIB] * 2


def test_the_request_of_a_result_that_was_picked_up_makes_way(start_cluster):
    cluster = with_table(start_cluster(2, node_memory_bytes="256M", running_jobs=1, workers=1))
    for _ in range(5):  # Three fill the room for requests.
        with places_taken(cluster, 0):
            job = detach(cluster, 0, text_of(9 * MIB), parameters={"p": "x" * 5 * MIB})
            backup_of(cluster, 0, job)
        assert len(report(cluster, 0, job)["value"]) == 9 * MIB


def test_copies_of_requests_are_bounded_and_shared(start_cluster):
    cluster = with_table(start_cluster(2, node_memory_bytes="256M", running_jobs=1, workers=1))
    tokens = [add_reader(cluster, f"user{n}") for n in range(4)]
    with places_taken(cluster, 0):
        jobs = [detach(cluster, 0, ENDLESS, t, parameters={"p": "x" * 5 * MIB}) for t in tokens]
        backup_of(cluster, 0, detach(cluster, 0, ENDLESS))
        wait_until(lambda: sum(bool(describe(cluster, 0, j)["backup"]) for j in jobs) == 3, 20)


@pytest.mark.parametrize("sizes", [[3 * MIB], [2 * MIB - 50_000], [MIB // 2] * 6])
def test_a_users_results_push_out_only_their_own(start_cluster, sizes):
    cluster = with_table(start_cluster(1, kept_result_bytes="2M"))
    ann, bob = add_reader(cluster, "ann"), add_reader(cluster, "bob")
    hers = finished(cluster, 0, text_of(100_000), ann)
    his = [finished(cluster, 0, text_of(size), bob) for size in sizes * 2]
    assert len(report(cluster, 0, hers).get("value", "")) == 100_000
    assert len(report(cluster, 0, his[-1])["value"]) == sizes[-1]
    assert "kept_result_bytes" in report(cluster, 0, his[0])["error"]["message"]


@pytest.mark.alone
def test_a_result_past_the_nodes_room_makes_way_for_jobs(start_cluster):
    cluster = start_cluster(1, node_memory_bytes="512M", workers=2)
    table = cluster.connect().load("t", [{"id": n} for n in range(100_000)], "id")
    large = "def f(t): return {r.id: str(r.id).rjust(2250, 'x') for r in t}"
    finished(cluster, 0, large, result_format="pickle")
    source = (
        "def f(t):\n    x = [str(i) * 10 for i in range(1_500_000)]\n    return len(x) + len(t)"
    )
    assert table.submit(chunkwise.Source(source, "f"), timeout=90).result() == 1_600_000


def test_one_users_large_requests_leave_room_for_anothers(start_cluster):
    cluster = with_table(start_cluster(1, node_memory_bytes="256M", running_jobs=1, workers=1))
    ann, bob = add_reader(cluster, "ann"), add_reader(cluster, "bob")
    with places_taken(cluster):
        for size in 4 * MIB, MIB, MIB // 4, 70_000:
            while "id" in try_to_detach(cluster, 0, ENDLESS, bob, parameters={"p": "x" * size}):
                pass
        for _ in range(2):
            detach(cluster, 0, ENDLESS, ann, parameters={"p": "x" * 4 * MIB})


@pytest.mark.known_issue("promise-922", race=True)
def test_a_submitted_job_has_a_copy_though_its_backup_node_is_paused(start_cluster):
    cluster = with_table(start_cluster(4))
    own = follower(cluster)
    backup = backup_of(cluster, own, finished(cluster, own, text_of(1)))
    cluster.pause(backup)
    try:
        assert describe(cluster, own, detach(cluster, own, ENDLESS))["backup"]
    finally:
        cluster.resume(backup)
