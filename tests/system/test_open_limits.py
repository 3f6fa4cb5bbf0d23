"""Open bugs of the cluster's limits."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from ledgers import FIXED_RANGES

import chunkwise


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


def churn(rows, before):
    count = 0
    for r in rows:
        if r.n < before:
            x = r.n
            for _ in range(2000):
                x = (x * x + 1) % 1000003
            count += x >= 0
    return count


@pytest.mark.known_issue("promise-72", race=True, raises=chunkwise.LimitExceeded)
def test_a_lookup_is_answered_while_scans_by_its_function_are_refused(start_cluster):
    table = numbers_in(start_cluster(1, workers=1), 20_000)
    with ThreadPoolExecutor(100) as pool:
        for sent in range(140):
            pool.submit(lambda: table.submit(churn, {"before": 20_000}, timeout=4).result())
            time.sleep(0.05)
            if sent > 100:
                assert table.submit(churn, {"before": 1}, timeout=4).result() == 1


@pytest.mark.known_issue("promise-72", race=True, raises=chunkwise.LimitExceeded)
def test_a_lookup_is_answered_while_scans_with_various_parameters_are_refused(start_cluster):
    table = numbers_in(start_cluster(1, workers=1), 20_000)

    def count(before):
        return table.submit(churn, {"before": before}, timeout=4).result()

    with ThreadPoolExecutor(100) as pool:
        for sent in range(140):
            pool.submit(count, 20_000 + sent)
            time.sleep(0.05)
            if sent > 100:
                assert count(1) == 1
