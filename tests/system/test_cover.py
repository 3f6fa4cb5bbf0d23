"""The covers that the planner chooses on a real cluster, as receipts show them."""

import random

import pytest
from ledgers import (
    FIXED_RANGES,
    SHARED_ROUNDS,
    Ledger,
    audit,
    audit_in_order,
    connect_through,
    probe,
    range_count,
    slow_audit,
    submit_stalled,
)
from local_cluster import wait_until


@pytest.mark.alone
def test_ten_thousand_chunks_are_covered_while_ranges_split_merge_and_move(start_cluster):
    cluster = start_cluster(4, range_bytes="32K", merge_after="1s", balance_interval="50ms")
    db = cluster.connect()
    ledger = Ledger(db, accounts=20_000, ranges=10_000)
    ledger.fill(range(20_000), 2)
    chance = random.Random(1)
    jobs, counts = [], [range_count(db)]
    assert counts[0] > 9_000

    def hot_and_scattered():
        hot = [(7, chance.randrange(10**6)) for _ in range(200)]
        return hot + [(chance.randrange(20_000), chance.randrange(3)) for _ in range(50)]

    def run_job():
        jobs.append(ledger.table.submit(audit, timeout=120))
        jobs[-1].result()
        counts.append(range_count(db))

    def everything_has_happened():
        run_job()
        return all(probe(cluster, f"balance.{name}") for name in ("split", "merge", "swap"))

    with ledger.writing(hot_and_scattered):
        cluster.command("drain", cluster.nodes[3]["address"])
        wait_until(everything_has_happened, 120, "a split, a merge and a move")
        while len(jobs) < 10:
            run_job()
    assert len(set(counts)) > 2
    for job in jobs:
        assert ledger.check(job)["mode"] == "parallel"
    ledger.run(audit_in_order)


def test_a_span_stands_in_for_many_small_ranges(start_cluster):
    ledger = Ledger(start_cluster(3, **FIXED_RANGES).connect(), accounts=2_000, ranges=200)
    ledger.fill(range(2_000), 1)
    receipt = ledger.run()
    assert receipt["chunks"]["span"] >= 1
    assert sum(receipt["chunks"].values()) < 200


def test_a_hot_range_is_covered_by_blocks_on_all_its_holders(start_cluster, shares_stay):
    cluster = start_cluster(3, workers=2, **SHARED_ROUNDS, **FIXED_RANGES)
    ledger = Ledger(connect_through(cluster, 0), accounts=1_000, ranges=10)
    ledger.fill(range(1_000), 20)
    ledger.fill([555], 100_000)
    ledger.warm(cluster)
    job = submit_stalled(cluster, ledger.table)
    cluster.release(0, 1, 2)
    receipt = ledger.check(job, slow_audit)
    if shares_stay or not probe(cluster, "jobs.hedged_stuck"):
        assert receipt["nodes"] == 3
        assert 3 <= receipt["chunks"]["block"] < sum(receipt["chunks"].values())


def test_a_job_about_one_account_is_one_piece(start_cluster):
    def one_account(entries, account):
        return [e.amount for e in entries if e.account == account]

    ledger = Ledger(start_cluster(3, **FIXED_RANGES).connect(), accounts=1_000, ranges=10)
    ledger.fill(range(1_000), 20)
    receipt = ledger.run(one_account, account=321)
    assert (receipt["pieces"], receipt["records"]) == (1, 20)


def test_jobs_and_writes_go_on_when_a_relay_has_stopped(start_cluster):
    cluster = start_cluster(5, direct_nodes=0, **FIXED_RANGES)
    ledger = Ledger(cluster.connect(), accounts=1_000, ranges=10)
    ledger.fill(range(1_000), 5)
    addresses = [node["address"] for node in cluster.nodes]
    by_age = sorted(cluster.status()["nodes"], key=lambda node: node["id"])
    *others, older, newest = (addresses.index(node["address"]) for node in by_age)
    ledger.run()

    # Whichever relay a node is pulling from, one of these turns stops it.
    before = probe(cluster, "ingest.second_relay_pulled", others)
    for relay in (newest, older):
        cluster.pause(relay)
        for node in others:
            ledger.table = connect_through(cluster, node).table("ledger")
            ledger.fill(range(0, 1_000, 50), 6)
            ledger.run()
        cluster.resume(relay)
    assert probe(cluster, "ingest.second_relay_pulled", others) > before
