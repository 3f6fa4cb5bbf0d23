"""No job, and no number of them, takes a node past node_memory_bytes. They wait, or are told."""

import contextlib
import threading
from pathlib import Path

import pytest
from ledgers import probe
from local_cluster import children, wait_until

import chunkwise

BUDGET_MIB = 512


def family(pid):
    return [pid, *(each for child in children(pid) for each in family(child))]


def anonymous_mib(pid):
    return int(Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0]) >> 10


@contextlib.contextmanager
def staying_within_budget(cluster):
    """For the first node and all its processes."""
    pid, sizes, done = cluster.nodes[0]["pid"], [], threading.Event()

    def watch():
        while not done.wait(0.02):
            with contextlib.suppress(OSError, IndexError):  # A process has just ended.
                sizes.append(sum(map(anonymous_mib, family(pid))))

    watcher = threading.Thread(target=watch)
    watcher.start()
    try:
        yield
    finally:
        done.set()
        watcher.join()
    assert max(sizes) <= BUDGET_MIB and cluster.is_running(0)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1, workers=2, node_memory_bytes=f"{BUDGET_MIB}M")


def numbers_in(cluster, count):
    table = cluster.connect().create_table("numbers", {"n": "int"}, "n")
    table.load({"n": n} for n in range(count))
    return table


def total(rows):
    return sum(r.n for r in rows)


def hoards_in_the_driver(rows, mib):
    blocks = [bytes([n % 256]) * (1 << 20) for n in range(mib)]
    return sum(block.count(7) for block in blocks for _ in range(3))


def hoards_in_pieces(rows, mib):
    count = 0
    for r in rows:
        blocks = [str(n + r.n)[-1] * (1 << 20) for n in range(mib)]
        count += sum(block.count("7") for block in blocks)
    return count


def forever(rows):
    while True:
        pass


@pytest.mark.parametrize("job", [hoards_in_the_driver, hoards_in_pieces])
def test_jobs_that_fit_only_one_at_a_time_all_finish(cluster, job):
    table = numbers_in(cluster, 2)
    expected = job(list(table.scan()), 200)
    with staying_within_budget(cluster):
        runs = [table.submit(job, {"mib": 200}) for _ in range(6)]
        assert table.run(total) == 1
        assert [run.result() for run in runs] == [expected] * 6


def test_a_job_that_can_never_fit_is_told_so_at_its_first_start(cluster):
    table = numbers_in(cluster, 2)
    with staying_within_budget(cluster):
        with pytest.raises(chunkwise.LimitExceeded, match=r"job_memory_bytes \(256 MiB\)"):
            table.run(hoards_in_the_driver, mib=2000)
    assert probe(cluster, "jobs.put_off") == probe(cluster, "jobs.driver_killed") == 0
    assert table.run(total) == 1


def test_one_huge_entry_does_not_swell_the_node(cluster):
    def longest_group(rows):
        groups = {}
        for r in rows:
            groups.setdefault(max(r.n, 40_000), []).append(str(r.n).ljust(1000))
        for group in groups.values():
            group.reverse()
        return max((len(group), group[0]) for group in groups.values())

    table = numbers_in(cluster, 100_000)
    with staying_within_budget(cluster):
        assert table.run(longest_group) == longest_group(table.scan())


def test_a_short_job_passes_its_own_users_heavy_ones(start_cluster):
    cluster = start_cluster(1, workers=1, running_jobs=16)
    table = numbers_in(cluster, 3)
    runs = [table.submit(forever) for _ in range(20)]
    wait_until(lambda: probe(cluster, "worker.driver_paused") > 0)
    assert table.submit(total, timeout=120).result() == 3
    assert probe(cluster, "jobs.displaced") > 0 and not any(run.done() for run in runs)
    for run in runs:
        run.cancel()


def test_a_budget_too_small_for_any_job_is_refused(start_cluster):
    with pytest.raises(AssertionError, match="node_memory_bytes must be at least 256M"):
        start_cluster(1, node_memory_bytes="10M")
