"""Clients get away from a node that cannot serve them, and find the nodes that can."""

import json
import subprocess
import time
import types
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from faulty_link import FaultyLink
from ledgers import FIXED_RANGES, Ledger, connect_through, transport_to
from local_cluster import LocalCluster, wait_until

import chunkwise
from chunkwise import transport
from chunkwise.command import find_program
from chunkwise.transport import Request

ENDLESS = "def f(t):\n  while True: sum(r.amount for r in t)"


def test_a_node_that_is_cut_off_gives_its_job_up(start_cluster):
    cluster = start_cluster(5, replace_after="1h", **FIXED_RANGES)
    db = connect_through(cluster, 0)
    Ledger(db, accounts=100, ranges=20).fill(range(100), 2)
    body = json.dumps({"source": ENDLESS, "function": "f"}).encode()
    with closing(transport_to(cluster, 0)) as via, ThreadPoolExecutor(1) as pool:
        running = pool.submit(via.call, Request("POST", "/v1/tables/ledger/jobs", body), 60, 60)
        wait_until(lambda: any(job.state == "running" for job in db.jobs()))
        for node in range(1, 5):
            cluster.pause(node)
        error = json.loads(running.result()[0])["error"]
    assert error["code"] == "Unavailable" and "to another node" in error["message"]


def test_a_node_that_lags_does_not_call_a_valid_write_invalid(start_cluster):
    cluster = start_cluster(3)
    db = cluster.connect()
    db.create_table("t", {"n": "int"}, "n").write([{"n": 1}])
    with closing(transport_to(cluster, 0)) as via:
        via.get_json("/v1/tables/t")
        cluster.pause(1)
        cluster.pause(2)
        # For all that it can tell, the others have added that column.
        write = Request("POST", "/v1/tables/t/write", b'[{"n": 2, "note": "x"}]')
        with pytest.raises(chunkwise.Unavailable):
            via.call(write, 3, 3)


def test_a_job_that_needs_no_other_node_goes_on_without_the_log_and_can_be_cancelled(start_cluster):
    cluster = start_cluster(3)
    db = connect_through(cluster, 0)
    job = db.create_table("t", {"n": "int"}, "n").submit(
        chunkwise.Source("def f(t):\n  while True: pass", "f")
    )
    cluster.pause(1)
    cluster.pause(2)
    with pytest.raises(TimeoutError):
        job.result(timeout=6)
    db.cancel(job.id)
    with pytest.raises(chunkwise.Cancelled):
        job.result(timeout=30)


def test_a_command_moves_on_from_a_node_that_stalls(shared_cluster, numbers, tmp_path):
    links = [FaultyLink(shared_cluster, node["address"]) for node in shared_cluster.nodes[:2]]
    (job := tmp_path / "job.py").write_text("def f(t): return len(t)")
    line = [find_program(), "run", f"{job}:f", "--table", numbers.name]
    line += [
        f"--credentials={shared_cluster.folder}",
        *(f"--address={one.address}" for one in links),
    ]
    with closing(links[0]), closing(links[1]):
        for link in links:
            link.catch(b"/jobs")
        with subprocess.Popen(line, stdout=subprocess.PIPE, text=True) as command:
            wait_until(lambda: any(link.has_caught() for link in links))
            for link in links:
                link.catch(None)
            assert command.communicate()[0] == "2\n"


def test_a_command_sends_again_when_its_only_node_s_reply_is_lost(shared_cluster, numbers):
    address = shared_cluster.nodes[0]["address"]
    with closing(FaultyLink(shared_cluster, address)) as link, ThreadPoolExecutor(1) as pool:
        link.catch(b"/columns")
        command = pool.submit(link.command, "add-column", numbers.name, "note", "str")
        link.caught().deliver(address)
        assert link.caught().reply().startswith(b"HTTP/1.1 200")
        command.result(timeout=25)
    assert numbers.run(lambda rows: [r.note for r in rows]) == [None, None]


def test_a_command_leaves_a_node_that_cannot_reach_the_log(start_cluster):
    cluster = start_cluster(3)
    cluster.connect().create_table("t", {"n": "int"}, "n")
    links = [FaultyLink(cluster, cluster.nodes[0]["address"]) for _ in range(2)]
    line = [find_program(), "add-column", "t", "note", "str", f"--credentials={cluster.folder}"]
    line += [f"--address={link.address}" for link in links]
    cluster.pause(1)
    cluster.pause(2)
    with closing(links[0]), closing(links[1]), subprocess.Popen(line) as command:
        wait_until(lambda: all(link.was_used() for link in links), 25, "a try of each address")
        cluster.resume(1)
        cluster.resume(2)
    assert command.returncode == 0


def test_a_node_that_is_cut_off_gives_its_save_up(start_cluster):
    cluster = start_cluster(3)
    db = connect_through(cluster, 0)
    db.create_table("t", {"n": "int"}, "n")
    job = {"source": "def f(t): return {1: sum(iter(range(3 * 10**8)))}", "function": "f"}
    body = json.dumps(job | {"save_as": {"table": "out"}}).encode()
    with closing(transport_to(cluster, 0)) as via, ThreadPoolExecutor(1) as pool:
        running = pool.submit(via.call, Request("POST", "/v1/tables/t/jobs", body), 60, 60)
        wait_until(lambda: any(job.state == "running" for job in db.jobs()))
        cluster.pause(1)
        cluster.pause(2)
        error = json.loads(running.result()[0])["error"]
    assert error["code"] == "OutcomeUnknown" and "to another node" in error["message"]


def test_a_command_finishes_a_save_that_was_given_up_as_it_committed(start_cluster, tmp_path):
    cluster = start_cluster(3)
    db = connect_through(cluster, 0)
    db.create_table("t", {"n": "int"}, "n").write([{"n": 1}])
    # An empty result has no page to stage.
    (job := tmp_path / "job.py").write_text("def f(t): return set(range(min(range(10**8))))")
    links = [FaultyLink(cluster, cluster.nodes[0]["address"]) for _ in range(2)]
    line = [find_program(), "run", f"{job}:f", "--table=t", "--save-as=t", "--mode=append"]
    line += [f"--credentials={cluster.folder}", *(f"--address={link.address}" for link in links)]
    with closing(links[0]), closing(links[1]), subprocess.Popen(line) as command:
        wait_until(lambda: any(job.state == "running" for job in db.jobs()))
        cluster.pause(1)
        cluster.pause(2)
        wait_until(lambda: all(link.was_used() for link in links), what="a try of each address")
        cluster.resume(1)
        cluster.resume(2)
    assert command.returncode == 0


def test_a_save_s_timeout_counts_the_wait_for_its_epoch(shared_cluster, numbers):
    with closing(FaultyLink(shared_cluster, shared_cluster.nodes[0]["address"])) as link:
        table = link.db.table(numbers.name)
        link.catch(b"/v1/snapshot")
        with pytest.raises(chunkwise.LimitExceeded, match="timeout of 5 s"):
            table.save(
                chunkwise.Source("def f(t):\n  while True: pass", "f"), to="never", timeout=5
            )


def test_a_backup_takes_one_page_at_a_time_if_several_get_nowhere(start_cluster, tmp_path):
    """It takes the 30 s for which a command keeps trying."""
    cluster = start_cluster(1, **FIXED_RANGES)
    Ledger(cluster.connect(), accounts=100, ranges=4).fill(range(100), 2)
    body = json.dumps({"error": {"code": "Unavailable", "message": "busy"}}).encode()
    asked = {}

    def refuse_a_crowd(request):
        if b"/export" not in request:
            return None
        now = asked[request.partition(b"\r\n\r\n")[2]] = time.monotonic()
        if sum(now - then < 0.5 for then in list(asked.values())) > 1 or len(asked) == 1:
            return b"HTTP/1.1 503 Busy\r\ncontent-length: %d\r\n\r\n%s" % (len(body), body)

    with closing(FaultyLink(cluster, cluster.nodes[0]["address"])) as link:
        link.answer = refuse_a_crowd
        assert "saved 200 records" in link.command(
            "backup", tmp_path / "backup", "--through-client"
        )


def test_a_command_outlasts_a_restart_of_every_node(start_cluster, tmp_path):
    cluster = start_cluster(1)
    db = cluster.connect()
    db.create_table("t", {"n": "int"}, "n")
    (job := tmp_path / "job.py").write_text("def f(t):\n    return sum(iter(range(10**8)))")
    with ThreadPoolExecutor(1) as pool:
        run = pool.submit(cluster.command, "run", f"{job}:f", "--table", "t", check=False)
        wait_until(db.jobs, what="the job's start")
        cluster.kill_all()
        cluster.up()
        assert run.result().stdout.split() == [
            str(10**8 * (10**8 - 1) // 2)
        ], run.result().stderr


def test_a_client_learns_of_nodes_that_join_later(start_cluster, monkeypatch):
    monkeypatch.setattr(transport, "LEARN_INTERVAL", 0.1, raising=False)
    cluster = start_cluster(3)
    with chunkwise.connect([cluster.nodes[0]["address"]], token=cluster.token) as db:
        cluster.size = 4
        cluster.up()
        option = f"--address={cluster.nodes[3]['address']}"
        wait_until(lambda: db.tables() == [] and option in db._transport.command_options()[0], 20)


@pytest.mark.parametrize("name", ["missing.pem", "token"])
def test_a_ca_file_that_is_no_certificate_is_named(shared_cluster, name):
    with pytest.raises(chunkwise.InvalidInput, match=f"ca_file .*{name}.* PEM certificate"):
        chunkwise.connect(shared_cluster.folder, ca_file=shared_cluster.folder / name)


def test_a_client_passes_over_a_node_that_it_cannot_verify(tmp_path):
    own, other = (LocalCluster(tmp_path / name, 1, {}) for name in ("own", "other"))
    try:
        for cluster in own, other:
            cluster.command("up", "--nodes=1", "--tls")
        db = own.connect()
        assert db.tables() == []
        db._transport.add_nodes([other.nodes[0]["address"]])
        assert db.tables() == db.tables() == []
    finally:
        own.destroy()
        other.destroy()


def test_the_look_at_a_table_after_a_refusal_keeps_to_the_timeout(start_cluster, monkeypatch):
    cluster = start_cluster(1)
    db = cluster.connect()
    table = db.create_table("t", {"n": "int"}, "n")
    real = db._transport.call

    def refuse_and_stall(request, *arguments):
        if request.method == "GET":
            return real(request, *arguments)
        cluster.pause(0)
        raise chunkwise.InvalidInput("refused")

    monkeypatch.setattr(db._transport, "call", refuse_and_stall)
    began = time.monotonic()
    try:
        with pytest.raises(chunkwise.InvalidInput, match="refused"):
            table.get(1, timeout=2)
        assert time.monotonic() - began < 2 + 10
    finally:
        cluster.resume(0)


@pytest.mark.parametrize("timeout", [None, "5", 0])
def test_a_timeout_that_is_no_positive_number_is_named(numbers, timeout):
    for call, argument in (numbers.get, 1), (numbers.write, [{"n": 3}]):
        with pytest.raises(chunkwise.InvalidInput, match="timeout must be"):
            call(argument, timeout=timeout)


def test_a_last_attempt_with_no_time_does_not_hide_the_cause(db, monkeypatch):
    clock = [0.0]
    causes = iter(["it waits for a seed", "the log did not answer in a moment"])

    def send(attempt):
        clock[0] += 3.95
        raise chunkwise.Unavailable(next(causes))

    stopped = types.SimpleNamespace(monotonic=lambda: clock[0], sleep=lambda seconds: None)
    monkeypatch.setattr(transport, "time", stopped)
    with pytest.raises(chunkwise.Unavailable, match="it waits for a seed"):
        db._transport.fail_over(send, 4)
