"""State that one process needs all of, and that is past the memory limit, goes to a file."""

import contextlib
import glob
import os
import re
import signal
import subprocess
from collections import namedtuple

import pytest
from ledgers import probe
from local_cluster import children, wait_until
from rig import narrow
from rig.dataset import Dataset
from rig.reference import identical
from workload import large_jobs

import chunkwise

Payment = namedtuple("Payment", "account n counterparty amount_usd")


@pytest.fixture(autouse=True)
def on_a_disk(tmp_path):
    kind = subprocess.check_output(["stat", "-f", "-c", "%T", tmp_path], text=True)
    if kind.strip() == "tmpfs":
        pytest.skip("a folder in memory has no page files")


def with_descendants(pids):
    for pid in pids:
        yield pid
        with contextlib.suppress(OSError):
            yield from with_descendants(children(pid))


def page_files(cluster, pids):
    """Those of the cluster that these processes have mapped."""
    found = []
    for link in (link for pid in pids for link in glob.glob(f"/proc/{pid}/map_files/*")):
        with contextlib.suppress(OSError):
            if re.fullmatch(rf"{cluster.folder}/.*#\d+ \(deleted\)", os.readlink(link)):
                found.append(os.stat(link))
    return found


def test_union_find_of_five_times_the_limit_gets_a_page_file(start_cluster):
    """CPython needs 195 MiB for it, and even the encoded dict is over the limit."""
    cluster = start_cluster(3, workers=1, job_memory_bytes="24M")
    dataset = Dataset(records=1_800_000, seed=2, thinning=200)
    run = narrow.load(dataset, cluster.connect()).submit(large_jobs.rings, dict(floor=0.01, k=20))
    if os.geteuid() == 0:  # Only root may look at what the sandboxed processes have mapped.
        # A look at every process of a busy machine can outlast the file.
        nodes = [node["pid"] for node in cluster.nodes]
        for file in wait_until(lambda: page_files(cluster, with_descendants(nodes))):
            assert file.st_blocks * 512 >= file.st_size > 100 << 20
    expected = large_jobs.rings(narrow.Records(dataset), floor=0.01, k=20)
    assert identical(run.result(), expected)
    assert run.receipt["passes"][0]["mode"] == "partly"
    assert probe(cluster, "worker.paged") > 0
    wait_until(lambda: not page_files(cluster, filter(str.isdigit, os.listdir("/proc"))))


def test_a_self_join_whose_hub_is_past_the_limit_gets_page_files(start_cluster):
    spokes = 300_000
    payments = [Payment(n, 0, 0, 1.0) for n in range(1, spokes)]
    payments += [Payment(n, 1, n + 1, 1.0) for n in range(1, spokes, 1000)]
    payments.sort()
    cluster = start_cluster(3, workers=1, job_memory_bytes="32M")
    columns = {"account": "int", "n": "int", "counterparty": "int", "amount_usd": "float"}
    table = cluster.connect().create_table("payments", columns, key=("account", "n"))
    table.load(each._asdict() for each in payments)
    run = table.submit(large_jobs.triangles, dict(floor=0.01, k=20))
    assert identical(run.result(), large_jobs.triangles(payments, floor=0.01, k=20))
    assert {each["mode"] for each in run.receipt["passes"]} == {"parallel"}
    assert probe(cluster, "worker.paged") > 0


def odd_ones_out(rows):
    return {t.id * 7919 % 1_000_007 * 64 for t in rows} - {t.id * 128 for t in rows if t.id % 3}


def test_a_returned_set_whose_operands_are_past_the_limit_gets_a_page_file(start_cluster):
    cluster = start_cluster(1, workers=2, job_memory_bytes="64M")
    rows = list(map(namedtuple("Row", "id"), range(1_000_000)))
    table = cluster.connect().create_table("numbers", {"id": "int"}, "id")
    table.load(row._asdict() for row in rows)
    is_in_order = list(table.run(odd_ones_out)) == list(odd_ones_out(rows))
    assert is_in_order
    assert probe(cluster, "worker.paged") > 0


def longest_middle_note(rows):
    notes = {}
    for r in rows:
        notes.setdefault(max(r.id, 90_000), []).append(str(r.id).ljust(2000))
    return max(len(sorted(each)[len(each) // 2]) for each in notes.values())


def test_a_job_that_its_disk_gave_no_page_file_is_told_so(without_page_files):
    table = without_page_files.connect().create_table("numbers", {"id": "int"}, "id")
    table.load({"id": i} for i in range(100_000))
    with pytest.raises(
        chunkwise.LimitExceeded, match=r"job_memory_bytes.*page file only 0 of 1024"
    ):
        table.run(longest_middle_note)


def test_a_driver_that_is_found_too_large_during_a_pass_earns_page_files(start_cluster):
    cluster = start_cluster(1, workers=1, job_memory_bytes="64M")
    table = cluster.connect().create_table("numbers", {"id": "int"}, "id")
    table.load({"id": i} for i in range(10))
    assert table.run(longest_middle_note) == 2000
    [zygote] = children(cluster.nodes[0]["pid"])

    def wait_for(text):
        wait_until(lambda: job.progress.get("text") == text, what=text)

    def condemn_driver():
        """As the node does, if a sample of the job's memory picks the driver."""
        for driver in cluster.processes(0, "cw-driver"):
            with contextlib.suppress(ProcessLookupError):
                os.kill(driver, signal.SIGUSR1)

    cluster.stall(0)
    job = table.submit(longest_middle_note)
    wait_for("round 1: 0 records")
    os.kill(zygote, signal.SIGSTOP)  # It reports the driver's end, so the second start waits.
    try:
        condemn_driver()
        cluster.release(0)
        wait_for("round 1: 10 records")
        cluster.stall(0)
    finally:
        os.kill(zygote, signal.SIGCONT)
    wait_for("round 2: 0 records")
    condemn_driver()
    cluster.release(0)
    assert job.result() == 2000
    assert probe(cluster, "worker.paged") > 0
