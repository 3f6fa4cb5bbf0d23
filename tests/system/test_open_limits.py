"""Open bugs of the cluster's limits."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest
from ledgers import FIXED_RANGES


def total(rows):
    return sum(r.n for r in rows)


def numbers_in(cluster, count, ranges=1):
    table = cluster.connect().create_table("t", {"n": "int"}, "n")
    if ranges > 1:
        table.presplit([{"n": n} for n in range(ranges)], total_bytes=1 << 60)
    table.load({"n": n} for n in range(count))
    return table


@pytest.mark.bursts(checks_its_own_stalls=True)
@pytest.mark.known_issue("hang-10", race=True)
def test_a_burst_of_large_writes_holds_no_event_loop(start_cluster):
    cluster = start_cluster(3, workers=1, node_memory_bytes="512M")
    table = cluster.connect().create_table("t", {"id": "int", "data": "bytes"}, "id")
    data = os.urandom(14 << 20)
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(lambda n: table.write([{"id": n, "data": data}], timeout=300), range(32)))
    cluster.check_stalls()


@pytest.mark.bursts(checks_its_own_stalls=True)
@pytest.mark.known_issue("hang-10", race=True)
def test_a_job_on_the_most_ranges_and_their_drop_hold_no_event_loop(start_cluster):
    cluster = start_cluster(1, **FIXED_RANGES)
    try:
        assert numbers_in(cluster, 1, ranges=100_000).run(total) == 0
        cluster.connect().drop_table("t")
        cluster.check_stalls()
    finally:
        cluster.kill_all()


@pytest.mark.known_issue("promise-7")
def test_a_submitted_job_s_result_outlives_a_restart(start_cluster):
    cluster = start_cluster(3)
    job = numbers_in(cluster, 3).submit(total)
    assert job.result() == 3
    cluster.command("down")
    cluster.up()
    assert cluster.connect().job(job.id).result() == 3
