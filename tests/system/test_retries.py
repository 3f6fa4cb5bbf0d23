"""Jobs on real processes while nodes fail and ranges change. Each test is named for a fault that
similar systems have had."""

import contextlib
import itertools
import os
import random
import signal

import pytest
from detached import send
from ledgers import (
    FIXED_RANGES,
    SHARED_ROUNDS,
    Ledger,
    audit,
    connect_through,
    probe,
    range_count,
    slow_audit,
    submit_stalled,
    transport_to,
    wait_for_path,
)
from local_cluster import name_and_state, wait_until

import chunkwise

QUICK_BALANCER = {"merge_after": "1s", "balance_interval": "50ms"}
ENDLESS = {"effort": 10**15}


def busy_processes(cluster):
    forked = itertools.product(range(cluster.size), ("cw-worker", "cw-driver"))
    pids = [pid for node, name in forked for pid in cluster.processes(node, name)]
    return [pid for pid in pids if name_and_state(pid)[1] == "R"]


def start_ledger(start_cluster):
    """Node 0 drives its jobs, and every node has an idle worker."""
    cluster = start_cluster(3, workers=1, **SHARED_ROUNDS, **FIXED_RANGES)
    ledger = Ledger(connect_through(cluster, 0), accounts=600, ranges=30)
    ledger.fill(range(600), 10)
    ledger.warm(cluster)
    return cluster, ledger


def start_stalled_job(start_cluster):
    cluster, ledger = start_ledger(start_cluster)
    return cluster, ledger, submit_stalled(cluster, ledger.table)


def test_a_paused_node_wakes_after_its_retry_and_only_one_result_counts(start_cluster, shares_stay):
    cluster, ledger, job = start_stalled_job(start_cluster)
    hedges = probe(cluster, "jobs.hedged_silent", [0])
    duplicates = count_duplicates(cluster)
    cluster.pause(2)
    wait_for_path(cluster, "jobs.hedged_silent", hedges, shares_stay)
    cluster.resume(2)
    cluster.release(2, 1)
    if shares_stay:  # Node 0's own share keeps the round open until both results have arrived.
        wait_until(lambda: count_duplicates(cluster) > duplicates, what="the second result")
    cluster.release(0)
    assert ledger.check(job, slow_audit)["dropped"] >= 1 or not shares_stay


def test_a_stuck_share_and_a_paused_node_s_are_done_elsewhere_and_count_once(start_cluster):
    cluster, ledger = start_ledger(start_cluster)
    silent, stuck = (probe(cluster, f"jobs.hedged_{why}", [0]) for why in ("silent", "stuck"))
    job = submit_stalled(cluster, ledger.table)
    cluster.pause(2)

    def is_passed_over():
        # Node 0's own share is the first to seem stuck. One that seemed so is not hedged again.
        return (
            probe(cluster, "jobs.hedged_silent", [0]) > silent
            or probe(cluster, "jobs.hedged_stuck", [0]) > stuck + 1
        )

    wait_until(is_passed_over, what="the retry")
    cluster.resume(2)
    cluster.release(2, 1, 0)
    assert ledger.check(job, slow_audit)["mode"] == "parallel"


def count_duplicates(cluster):
    names = ("ledger.dropped_duplicate", "ledger.replaced_smaller")
    return sum(probe(cluster, name, [0]) for name in names)


def test_a_retry_that_is_cut_differently_keeps_order_and_float_bits(start_cluster, shares_stay):
    cluster, ledger, job = start_stalled_job(start_cluster)
    retries = probe(cluster, "jobs.retried", [0])
    cluster.kill(2)
    wait_for_path(cluster, "jobs.retried", retries, shares_stay)
    cluster.release(0, 1)
    assert ledger.check(job, slow_audit)["mode"] == "parallel"


def test_a_killed_worker_costs_its_job_nothing_but_time(start_cluster, shares_stay):
    cluster, ledger, job = start_stalled_job(start_cluster)
    stalled = [pid for pid in cluster.processes(2) if name_and_state(pid)[1] == "T"]
    for worker in stalled:
        with contextlib.suppress(ProcessLookupError):
            os.kill(worker, signal.SIGKILL)
    wait_for_path(cluster, "worker.killed", 0, shares_stay, node=2)
    cluster.release(0, 1)
    ledger.check(job, slow_audit)
    assert probe(cluster, "worker.killed") <= len(stalled)


def test_a_killed_driver_costs_time_until_it_keeps_happening(start_cluster, shares_stay):
    cluster, ledger = start_ledger(start_cluster)

    def kill_drivers():
        for driver in cluster.processes(0, "cw-driver"):
            with contextlib.suppress(ProcessLookupError):
                os.kill(driver, signal.SIGKILL)

    job = submit_stalled(cluster, ledger.table)
    kill_drivers()
    cluster.release(0, 1, 2)
    ledger.check(job, slow_audit)
    assert probe(cluster, "jobs.driver_killed") > 0 or not shares_stay

    endless = ledger.table.submit(slow_audit, ENDLESS)
    wait_until(lambda: kill_drivers() or endless.done())
    with pytest.raises(chunkwise.LimitExceeded, match="killed 3 times"):
        endless.result()
    ledger.run()


def test_a_job_that_left_a_paused_node_does_not_wait_for_it_again(start_cluster):
    cluster = start_cluster(3, **FIXED_RANGES)
    ledger = Ledger(cluster.connect(), accounts=600, ranges=30)
    ledger.fill(range(600), 10)
    cluster.pause(2)
    for _ in range(3):  # The client takes the nodes in turn.
        ledger.run()
    assert probe(cluster, "jobs.client_met_silence", [0, 1]) >= 1


def test_an_endless_loop_lets_other_jobs_run_and_ends_when_cancelled_or_timed_out(start_cluster):
    cluster, ledger = start_ledger(start_cluster)
    endless = ledger.table.submit(slow_audit, ENDLESS, timeout=3600)
    wait_until(lambda: busy_processes(cluster))
    ledger.run()
    assert not endless.done()
    endless.cancel()
    wait_until(lambda: not busy_processes(cluster))
    with pytest.raises(chunkwise.LimitExceeded, match="timeout"):
        ledger.table.submit(slow_audit, ENDLESS, timeout=3).result()
    wait_until(lambda: not busy_processes(cluster))


def test_workers_die_with_their_node(start_cluster):
    """The worker is in an endless loop, where it cannot notice that its pipe has closed."""
    cluster, ledger = start_ledger(start_cluster)
    job = submit_stalled(cluster, ledger.table, params=ENDLESS)
    cluster.release(0, 1, 2)

    def busy_workers():
        return [pid for pid in cluster.processes(2) if name_and_state(pid)[1] == "R"]

    def is_alive(pid):
        name, state = name_and_state(pid)
        return name == "cw-worker" and state != "Z"

    workers = wait_until(busy_workers)
    cluster.kill(2)
    wait_until(lambda: not any(map(is_alive, workers)), what="the workers' end")
    job.cancel()


def test_no_write_vanishes_during_splits_and_no_batch_is_routed_by_its_first_key(start_cluster):
    db = start_cluster(4, range_bytes="16K", **QUICK_BALANCER).connect()
    ledger = Ledger(db, accounts=1_000, ranges=1)
    chance, jobs = random.Random(2), []

    def has_split_often():
        jobs.append(ledger.table.submit(audit))
        return jobs[-1].receipt and range_count(db) >= 30

    with ledger.writing(lambda: [(a, chance.randrange(10**6)) for a in range(0, 1_000, 10)]):
        wait_until(has_split_often, what="thirty ranges")
    for job in [*jobs, ledger.table.submit(audit)]:
        ledger.check(job)


def test_a_scan_does_not_stop_early_after_a_merge(start_cluster):
    db = start_cluster(3, **QUICK_BALANCER).connect()
    ledger = Ledger(db, accounts=400, ranges=40)
    snapshot = ledger.fill(range(400), 5)
    scan = ledger.table.scan()
    seen = list(itertools.islice(scan, 10))
    wait_until(lambda: range_count(db) <= 3, what="merges")
    assert [(r.account, r.n, r.amount) for r in [*seen, *scan]] == ledger.entries(snapshot)


def test_a_move_does_not_drop_both_copies(start_cluster):
    cluster = start_cluster(5, **FIXED_RANGES)
    db = cluster.connect()
    ledger = Ledger(db, accounts=1_000, ranges=20)
    ledger.fill(range(1_000), 20)
    drained = {node["address"] for node in cluster.nodes[3:]}
    for address in drained:
        cluster.command("drain", address)

    def is_drained():
        ledger.run()
        return not any(n["ranges"] for n in db.status()["nodes"] if n["address"] in drained)

    wait_until(is_drained, what="the moves")
    cluster.kill(3, 4)
    ledger.run()


def test_a_job_outlives_the_draining_of_its_node(start_cluster):
    def endless_passes(entries):
        while True:
            audit(entries)

    cluster = start_cluster(4, **FIXED_RANGES)
    transport = transport_to(cluster, 3)
    ledger = Ledger(chunkwise.Database(transport), accounts=100, ranges=4)
    ledger.fill(range(100), 2)
    job = ledger.table.submit(endless_passes)
    wait_until(lambda: cluster.metrics(3)["jobs_running"], what="the job's start")
    cluster.command("drain", cluster.nodes[3]["address"])
    wait_until(lambda: cluster.metrics(3)["ranges"] == 0, what="the ranges' leaving")
    with pytest.raises(TimeoutError):
        job.result(timeout=1)
    assert cluster.metrics(3)["jobs_running"] == 1
    job.cancel()
    with pytest.raises(chunkwise.Error, match="cancelled"):
        job.result()
    wait_until(lambda: len(cluster.status()["nodes"]) == 3, what="the node's removal")


def test_a_node_that_was_removed_while_it_slept_ends_its_jobs(start_cluster, tmp_path):
    cluster = start_cluster(4, replace_after="2s", **FIXED_RANGES)
    cluster.connect().create_table("t", {"id": "int"}, "id").write([{"id": 1}])
    address = cluster.nodes[3]["address"]
    source = tmp_path / "job.py"
    source.write_text(
        "def f(t):\n    n = 0\n    while True:\n        n += sum(r.id % (n + 2) for r in t)\n"
    )
    cluster.command("run", f"{source}:f", "--table", "t", "--detach", "--address", address)
    # That one may end sooner, on the news that it was taken over.
    link = send(
        cluster, 3, "POST", "/v1/tables/t/jobs", {"source": source.read_text(), "function": "f"}
    )
    wait_until(lambda: cluster.metrics(3)["jobs_running"] == 2, what="the jobs' start")
    cluster.command("drain", address)
    cluster.pause(3)
    wait_until(lambda: len(cluster.status()["nodes"]) == 3, what="the node's removal")
    cluster.resume(3)
    wait_until(lambda: probe(cluster, "jobs.node_removed", [3]), what="the job's end there")
    wait_until(lambda: cluster.metrics(3)["jobs_running"] == 0, what="the end of both")
    link.close()


def test_a_range_with_no_route_is_named_and_never_left_out(start_cluster):
    cluster = start_cluster(7, replace_after="1h", **FIXED_RANGES)
    # Until a node has heard, it may still answer, rightly, from the one whole copy that is left.
    db = connect_through(cluster, 0)
    ledger = Ledger(db, accounts=700, ranges=28)
    ledger.fill(range(700), 5)
    wait_until(lambda: len(db.status()["log"]["voters"]) == 5, what="five voters")

    def has_heard_of(nodes):
        down = {node["address"] for node in db.status()["nodes"] if not node["up"]}
        return down == {cluster.nodes[node]["address"] for node in nodes}

    for pair in itertools.combinations(range(1, 7), 2):
        cluster.kill(*pair)
        wait_until(lambda: has_heard_of(pair), what="news of the deaths")
        if db.status()["ranges_without_majority"]:
            break
        cluster.up()
        wait_until(lambda: has_heard_of([]), what="news of the restarts")
    with pytest.raises(chunkwise.Unavailable, match=r"range \d+ of ledger"):
        ledger.table.submit(audit, timeout=3).result()
    cluster.up()
    ledger.run()


def test_compaction_and_restarts_keep_the_versions_that_a_snapshot_needs(start_cluster):
    cluster = start_cluster(3, flush_bytes="16K", **FIXED_RANGES)
    ledger = Ledger(cluster.connect(), accounts=300, ranges=3)
    old = ledger.fill(range(300), 10)

    def has_compacted():
        ledger.fill(range(300), 10)
        return probe(cluster, "storage.compacted") >= 9

    wait_until(has_compacted, what="compaction")
    ledger.check(ledger.table.submit(audit, snapshot=old))

    cluster.kill(2)
    missed = ledger.fill(range(0, 300, 2), 12)
    cluster.up()
    ledger.table = connect_through(cluster, 2).table("ledger")
    for snapshot in (missed, old):
        job = ledger.table.submit(audit, snapshot=snapshot)
        ledger.check(job)
        assert job.receipt["snapshot"] == snapshot
