"""A job spills what it can, and is otherwise told which variable is too large."""

import pytest
from ledgers import probe
from rig import narrow
from rig.dataset import Dataset
from rig.reference import identical
from workload import large_jobs

import chunkwise


def grows_in_the_driver(rows):
    few, labels = [1, 2, 3], {}
    for n in range(10**9):
        labels[n] = f"{n:0200}"
    return few


def carries_on_regardless(rows):
    blocks = []
    for size in (10**11, 10**6):
        try:
            blocks.append(bytearray(size))
        except MemoryError:
            pass
    return len(blocks)


def returns_regardless(rows):
    try:
        return len(bytearray(10**11))
    except MemoryError:
        return 0


def grows_in_a_pass(rows):
    report = {"lines": []}
    for r in rows:
        report["lines"].append(str(r.n).ljust(10_000, "."))
    return len(report["lines"])


def grows_between_two_lambdas(rows):
    return len(list(map(lambda n: [n], filter(lambda n: n, range(10**9)))))


def grows_in_a_generator(rows):
    labels = [f"{n:0200}" for n in range(80_000)]
    return len(list(label * 100 for label in labels))


def test_the_error_names_what_is_too_large_and_cannot_be_caught(start_cluster):
    db = start_cluster(1, workers=1, job_memory_bytes="64M").connect()
    table = db.create_table("numbers", {"n": "int"}, "n")
    table.load({"n": n} for n in range(20_000))
    for job, words in [
        (grows_in_the_driver, r"\(64 MiB\) on one node: at line (15|16), `labels` takes about"),
        (carries_on_regardless, "job_memory_bytes"),
        (returns_regardless, "job_memory_bytes"),
        (grows_in_a_pass, "`report"),
        (grows_in_a_generator, "`labels` takes about"),
        (grows_between_two_lambdas, "at line 45, "),
    ]:
        with pytest.raises(chunkwise.LimitExceeded, match=words):
            table.run(job)
    assert table.run(lambda rows: sum(r.n for r in rows)) == sum(range(20_000))


def test_sets_of_five_times_the_limit_stay_parallel(start_cluster):
    """bench/spilling.py has every kind of job, on 16 nodes. CPython needs 170 MiB for these."""
    cluster = start_cluster(3, workers=1, job_memory_bytes="32M")
    dataset = Dataset(records=1_000_000, seed=2, thinning=50)
    table = narrow.load(dataset, cluster.connect())
    records = list(narrow.Records(dataset))
    for job, parameters in [
        (large_jobs.distinct_counts, dict(since=1_780_000_000)),
        (large_jobs.shared_devices, dict(least=2, k=20)),
        (large_jobs.reciprocal_pairs, dict(floor=0.0, k=20)),
    ]:
        run = table.submit(job, parameters)
        assert identical(run.result(), job(records, **parameters))
        assert {each["mode"] for each in run.receipt["passes"]} == {"parallel"}
    assert probe(cluster, "exchange.spilled") > 0


def test_idle_workers_give_way_to_a_driver_that_grows(start_cluster):
    def scans_and_then_grows(rows, size):
        total = 0
        for r in rows:
            kept = [str(r.n + i) * size for i in range(1000, 1100)]
            total += sum(len(each.replace("1", "11")) for each in kept)
        block = bytearray(b"x") * (160 << 20)
        return total + sum(block.count(n) for n in range(5))

    cluster = start_cluster(1, workers=1, job_memory_bytes="200M")
    table = cluster.connect().create_table("numbers", {"n": "int"}, "n")
    table.load({"n": n} for n in range(2))
    assert table.run(scans_and_then_grows, size=200_000) == scans_and_then_grows(
        table.scan(), 200_000
    )
    assert probe(cluster, "worker.idle_one_ended") > 0
    assert probe(cluster, "jobs.started_again_to_hold_more") == 0
