"""A job is the same job on whichever node goes on with it, and all its nodes learn how it ends."""

import contextlib
import json
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from detached import (
    ENDLESS,
    UNDER_WAY,
    add_reader,
    ask,
    backup_of,
    describe,
    detach,
    finished,
    follower,
    places_taken,
    send,
    stop,
    under_way,
    with_table,
)
from faulty_link import FaultyLink
from ledgers import probe
from local_cluster import wait_until
from test_broken_links import nodes as linked_nodes  # noqa: F401
from test_machine_faults import fleet  # noqa: F401
from test_machines import HOSTS, machines  # noqa: F401

import chunkwise
from chunkwise.job import Job
from chunkwise.transport import Request

COLUMNS = "def f(t, other): return [list(dict(next(iter(each)))) for each in (t, other)]"


@pytest.fixture
def cluster(start_cluster):
    return with_table(start_cluster(running_jobs=1, waiting_jobs=8, workers=1))


def test_a_node_that_is_behind_names_no_backup_that_has_restarted(cluster):
    node = follower(cluster)
    job = finished(cluster, node, "def f(t): return len(t)")
    backup = backup_of(cluster, node, job)
    with contextlib.closing(send(cluster, node, "GET", f"/v1/jobs/{job}")) as link:
        link.getresponse().read()
        cluster.pause(node)
        cluster.kill(backup)
        cluster.up()
        link.request("GET", f"/v1/jobs/{job}", None, {"Authorization": f"Bearer {cluster.token}"})
        cluster.resume(node)
        if not json.load(link.getresponse())["backup"]:
            backup_of(cluster, node, job)
        cluster.kill(node)
    cluster.up()
    assert cluster.connect().job(job).result() == 10


def test_a_job_that_is_taken_over_keeps_its_columns(cluster):
    db, node = cluster.connect(), follower(cluster)
    other = db.load("other", [{"n": 1}], "n")
    with places_taken(cluster, node):
        job = detach(cluster, node, COLUMNS, tables={"other": {"name": "other"}})
        backup_of(cluster, node, job)
        for table in db.table("t"), other:
            table.add_column("later", "str")
        cluster.kill(node)
    assert db.job(job).result() == [["id", "name"], ["n"]]


def test_a_job_that_its_client_sends_again_keeps_its_columns(cluster):
    db = cluster.connect()
    follower(cluster)
    table, other = db.table("t"), db.load("other", [{"n": 1}], "n")
    with ThreadPoolExecutor(1) as pool, places_taken(cluster):
        source = chunkwise.Source(COLUMNS, "f")
        job = Job.prepare(db._transport, "/v1/tables/t", source, {"other": other})
        run = pool.submit(job.run)
        wait_until(lambda: job.id, what="the first response")
        nodes = wait_until(lambda: [n for n in range(3) if cluster.metrics(n)["jobs_queued"]])
        for each in table, other:
            each.add_column("later", "str")
        cluster.kill(nodes[0])
    assert run.result() == [["id", "name"], ["n"]]


def test_a_save_is_not_taken_over_without_the_right_to_read(cluster):
    db, node, token = cluster.connect(), follower(cluster), add_reader(cluster, "ann")
    with chunkwise.connect(cluster.folder, token=token) as ann:
        own = ann.create_table("own", {"key": "int", "value": "str"}, "key")
        with places_taken(cluster):
            source = "def f(t): return {r.id: r.name for r in t}"
            job = detach(cluster, node, source, token, save_as={"table": "own", "mode": "append"})
            backup_of(cluster, node, job)
            cluster.kill(node)
            db.users.grant("ann", "none", "t")
        with pytest.raises(chunkwise.Cancelled, match="no longer read"):
            ann.job(job).result()
        assert len(own) == 0


SAVE = "def f(t): return {r.id: r.name for r in t}"
SAVED = {"key": "int", "value": "str"}


@pytest.mark.parametrize("existed", [True, False])
def test_a_save_that_is_taken_over_fills_no_later_table_of_its_name(cluster, existed):
    db, node = cluster.connect(), follower(cluster)
    same = db.create_table("same", SAVED, "key")
    if existed:
        db.create_table("out", SAVED, "key")
    with places_taken(cluster, node):
        saves = [("out", "append"), ("out", "replace"), ("same", "append")]
        jobs = [detach(cluster, node, SAVE, save_as={"table": t, "mode": m}) for t, m in saves]
        for job in jobs:
            backup_of(cluster, node, job)
        if existed:
            db.drop_table("out")
        later = db.create_table("out", SAVED, "key")
        cluster.kill(node)
    for job in jobs[:2]:
        with pytest.raises(chunkwise.InvalidInput):
            db.job(job).result()
    assert (len(later), db.job(jobs[2]).result(), len(same)) == (0, 10, 10)


def test_a_save_that_is_sent_again_fills_no_later_table_of_its_name(start_cluster):
    cluster = with_table(start_cluster(1))
    db = cluster.connect()
    began = db.create_table("out", SAVED, "key").write([{"key": 1, "value": ""}]).snapshot
    db.drop_table("out")
    later = db.create_table("out", SAVED, "key")
    headers = {"Chunkwise-Began": began, "Chunkwise-Attempt": "7.1"}
    job = detach(cluster, 0, SAVE, headers=headers, save_as={"table": "out", "mode": "append"})
    with pytest.raises(chunkwise.InvalidInput, match="made after the save"):
        db.job(job).result()
    assert len(later) == 0


def test_a_jobs_copy_leaves_its_machine_once_there_is_another(fleet):  # noqa: F811
    fleet.machines.start(HOSTS[0], "--found", "--nodes=2", "--set=node_memory_bytes=400M")
    fleet.await_status(HOSTS[0], lambda status: len(status["nodes"]) == 2)
    fleet.write(1)
    with fleet.machines.connect(HOSTS[0]) as db:
        sources = "def f(t): return len(t)", ENDLESS
        requests = [json.dumps({"source": text, "function": "f"}).encode() for text in sources]

        def call(*request):
            # A job takes its timeout from the first attempt's share.
            return json.loads(db._transport.call(Request(*request), 300, 300)[0])

        jobs = [call("POST", "/v1/tables/t/jobs", body, {"detach": 1})["id"] for body in requests]

        def hosts():
            return {(call("GET", f"/v1/jobs/{job}")["backup"] or "").split(":")[0] for job in jobs}

        wait_until(lambda: call("GET", f"/v1/jobs/{jobs[0]}")["state"] == "done")
        wait_until(lambda: hosts() == {HOSTS[0]})
        fleet.start(HOSTS[1])
        wait_until(lambda: hosts() == {HOSTS[1]}, what="the move")


def test_jobs_that_were_accepted_need_no_room_in_the_next_queue(cluster):
    node = follower(cluster)
    with places_taken(cluster):
        jobs = [detach(cluster, node, "def f(t): return len(t)") for _ in range(5)]
        (backup,) = {backup_of(cluster, node, job) for job in jobs}
        jobs += [detach(cluster, backup, "def f(t): return len(t)") for _ in range(5)]
        stop(cluster, node)
        wait_until(lambda: probe(cluster, "server.job_taken_over") >= 5)
        cluster.up()
    assert [cluster.connect().job(job).result() for job in jobs] == [10] * 10


def test_a_job_has_its_copy_when_submit_returns(cluster):
    table = cluster.connect().table("t")

    def has_copy():
        job = table.submit(chunkwise.Source(ENDLESS, "f"))
        backup = describe(cluster, 0, job.id).get("backup")
        job.cancel()
        return backup

    # It does not wait long for a backup node that is slow.
    wait_until(lambda: all(has_copy() for _ in range(5)), 30, "five copies running")


def test_a_node_that_wakes_gives_its_job_up(cluster):
    node = follower(cluster)
    job = detach(cluster, node, ENDLESS)
    backup = backup_of(cluster, node, job)
    cluster.pause(node)
    wait_until(lambda: cluster.metrics(backup)["jobs_running"], what="the take-over")
    assert backup_of(cluster, backup, job) != node
    cluster.resume(node)
    wait_until(lambda: under_way(cluster) == 1, 20, "the end of one run")
    assert describe(cluster, node, job)["state"] in UNDER_WAY
    cluster.connect().cancel(job)
    wait_until(lambda: under_way(cluster) == 0, what="the job's end")


def test_a_former_backup_node_does_not_run_a_finished_job(start_cluster):
    cluster = with_table(start_cluster(5, running_jobs=1, workers=1))
    node = follower(cluster)
    with places_taken(cluster, node):
        job = detach(cluster, node, "def f(t): return len(t)")
        former = backup_of(cluster, node, job)
        cluster.pause(former)
        wait_until(lambda: backup_of(cluster, node, job) != former, what="another backup node")
    wait_until(lambda: describe(cluster, node, job)["state"] == "done")
    backup_of(cluster, node, job)
    cluster.kill(node)
    cluster.resume(former)
    ends = "server.job_taken_over", "server.job_outranked"
    wait_until(lambda: any(probe(cluster, name, [former]) for name in ends))
    assert probe(cluster, "server.job_taken_over") == 0
    assert cluster.connect().job(job).result() == 10


def test_a_job_is_not_said_to_be_gone_while_its_backup_node_is_silent(start_cluster):
    cluster = with_table(start_cluster(5, running_jobs=1, workers=1))
    node = follower(cluster)
    with places_taken(cluster, node):
        job = detach(cluster, node, "def f(t): return len(t)")
        backup = backup_of(cluster, node, job)
        cluster.pause(backup)
        cluster.kill(node)
    starting = threading.Thread(target=cluster.command, args=["up"], kwargs={"check": False})
    starting.start()

    def has_joined():
        try:
            return cluster.metrics(node)["joined"]
        except OSError:
            return False

    try:
        wait_until(has_joined)
        reply = describe(cluster, node, job)
    finally:
        cluster.resume(backup)
        starting.join()
    assert reply.get("id") == job or reply["error"]["code"] == "Unavailable"
    assert cluster.connect().job(job).result() == 10


@pytest.mark.parametrize("members", [{}, {"save_as": {"table": "out"}}], ids=["plain", "save"])
def test_a_cancel_through_a_cut_link_holds_or_says_so(linked_nodes, members):  # noqa: F811
    network, transports = linked_nodes
    db = chunkwise.Database(next(iter(transports.values())))
    db.create_table("t", {"n": "int"}, "n")
    body = json.dumps({"source": ENDLESS, "function": "f", **members}).encode()
    driver = list(transports)[-1]
    request = Request("POST", "/v1/tables/t/jobs", body, {"detach": 1})
    reply = transports[driver].call(request, 600, 600)
    path = f"/v1/jobs/{json.loads(reply[0])['id']}"
    backup = wait_until(lambda: transports[driver].get_json(path)["backup"])
    network.broken.add(frozenset({driver, backup}))
    with contextlib.suppress(chunkwise.Unavailable, chunkwise.OutcomeUnknown):
        transports[backup].call(Request("POST", f"{path}/cancel"), 5, 5)
        assert transports[driver].get_json(path)["state"] == "cancelled"
    network.broken.clear()
    db.cancel(path.rpartition("/")[2])
    assert transports[driver].get_json(path)["state"] == "cancelled"


def test_a_job_ends_whose_client_lost_the_reply_and_sent_it_again(cluster):
    link = FaultyLink(cluster, cluster.nodes[0]["address"])
    table = link.db.table("t")
    link.catch(b"/jobs")
    with ThreadPoolExecutor(1) as pool:
        submitting = pool.submit(table.submit, chunkwise.Source(ENDLESS, "f"))
        link.caught().deliver(cluster.nodes[1]["address"])
        wait_until(lambda: cluster.metrics(1)["jobs_running"], what="the first attempt's job")
        link.caught().cut()
        submitting.result().cancel()
    wait_until(lambda: under_way(cluster) == 0, 20, "the end of both jobs")
    link.close()


def test_a_first_attempt_that_comes_late_ends_and_no_other_job_does(cluster):
    def attempt(node, label, **members):
        return detach(cluster, node, ENDLESS, headers={"Chunkwise-Attempt": label}, **members)

    others = [attempt(0, "7.1"), attempt(1, "8.0"), attempt(1, "7.0", parameters={"n": 1})]
    others.append(attempt(1, "7.0", token=add_reader(cluster, "ann")))
    late = attempt(1, "7.0")
    wait_until(lambda: describe(cluster, 1, late)["state"] == "cancelled", 20, "its end")
    assert all(describe(cluster, 1, job)["state"] in UNDER_WAY for job in others)


def test_the_end_of_a_save_that_cannot_be_learnt_is_unknown(cluster):
    job = detach(cluster, 0, ENDLESS, save_as={"table": "out"})
    link = FaultyLink(cluster, cluster.nodes[0]["address"])
    body = b'{"error": {"code": "Denied", "message": "the token has been revoked"}}'
    refusal = b"HTTP/1.1 401 Unauthorized\r\ncontent-length: %d\r\n\r\n%b" % (len(body), body)
    link.answer = lambda request: b"/result" in request and refusal
    with contextlib.closing(link), pytest.raises(AssertionError, match="OutcomeUnknown"):
        link.command("result", job)


@pytest.mark.parametrize("after", ["grant", "purge"])
def test_a_save_that_was_made_stays_known(start_cluster, after):
    cluster = with_table(start_cluster(1, flush_interval="200ms"))
    token = add_reader(cluster, "ann")
    source = "def f(t):\n    print([r.name for r in t])\n    return {r.id for r in t}"
    job = finished(cluster, 0, source, token, save_as={"table": "own"})
    db = cluster.connect()
    db.users.grant("ann", "none", "t") if after == "grant" else db.table("t").purge()
    reply = ask(cluster, 0, "GET", f"/v1/jobs/{job}/result", token=token)
    assert reply.get("value") == 10 and "person" not in str(reply)
