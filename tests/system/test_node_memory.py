"""No job, and no number of them, takes a node past node_memory_bytes. They wait, or are told."""

import contextlib
import http.client
import json
import os
import re
import signal
import struct
import threading
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from ledgers import probe, transport_to
from local_cluster import children, name_and_state, wait_until
from test_http import Api

import chunkwise
from chunkwise.transport import Request

BUDGET_MIB = 512


def family(pid):
    return [pid, *(each for child in children(pid) for each in family(child))]


def anonymous_mib(pid):
    return int(Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0]) >> 10


@contextlib.contextmanager
def staying_within_budget(cluster, mib=BUDGET_MIB):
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
    assert max(sizes) <= mib and cluster.is_running(0)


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


def hoards_after_a_while(rows, mib):
    """It has no loop, so it needs nothing of its node."""
    modulus = 10**2500 + mib
    pow(3, modulus, modulus)  # About a second.
    block = b"x" * (mib << 20)
    pow(3, modulus, modulus)
    return len(block)


@pytest.mark.parametrize("late", ["node", "zygote"])
def test_the_budget_holds_however_late_the_node_looks_or_kills(start_cluster, late):
    cluster = start_cluster(1, workers=4, node_memory_bytes=f"{BUDGET_MIB}M")
    table = numbers_in(cluster, 2)
    node = cluster.nodes[0]["pid"]

    def busy_drivers():
        return [name_and_state(pid) for pid in family(node)].count(("cw-driver", "R"))

    assert table.run(total) == 1
    idle = cluster.job_seconds(0)
    with staying_within_budget(cluster):
        runs = [table.submit(hoards_after_a_while, {"mib": 200}) for _ in range(3)]
        wait_until(lambda: cluster.job_seconds(0) > idle + 0.6)
        pid = node if late == "node" else children(node)[0]
        os.kill(pid, signal.SIGSTOP)
        try:
            wait_until(lambda: busy_drivers() == 0)
        finally:
            os.kill(pid, signal.SIGCONT)
        assert [run.result() for run in runs] == [200 << 20] * 3


def test_a_job_that_can_never_fit_is_told_so_at_its_first_start(cluster):
    table = numbers_in(cluster, 2)
    with staying_within_budget(cluster):
        with pytest.raises(chunkwise.LimitExceeded, match=r"job_memory_bytes \(256 MiB\)"):
            table.run(hoards_in_the_driver, mib=2000)
    assert probe(cluster, "jobs.put_off") == probe(cluster, "jobs.driver_killed") == 0
    assert table.run(total) == 1


def needs_its_dict_whole(rows):
    numbers = {}
    for r in rows:
        numbers[str(r.n).ljust(100)] = r.n
    numbers.popitem()
    return len(numbers)


@pytest.mark.bursts
def test_a_lone_job_that_does_not_fit_beside_its_node_is_not_put_off_for_ever(start_cluster):
    cluster = start_cluster(1, workers=2, node_memory_bytes="256M", hold_above=32_000)
    table = cluster.connect().create_table("numbers", {"n": "int", "text": "str"}, "n")
    for first in range(30):
        table.write([{"n": n, "text": f"{n:040}"} for n in range(first, 600_000, 30)])
    for _ in range(3):  # The node keeps their results.
        wait_until(table.submit(lambda rows: "x" * (8 << 20)).done)
    try:
        answer = table.submit(needs_its_dict_whole, timeout=180).result()
    except chunkwise.LimitExceeded as error:
        assert "needs more than job_memory_bytes" in str(error)
    else:
        assert answer == 599_999 and probe(cluster, "worker.paged") > 0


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


def middle_of_the_hot_list(rows, width):
    notes = defaultdict(list)
    for r in rows:
        notes[max(r.n, 90_000)].append(str(r.n).ljust(width))
    return max(len(sorted(each)[len(each) // 2]) for each in notes.values())


@pytest.mark.bursts
@pytest.mark.parametrize("width", [1000, 13_000])
def test_a_hot_key_s_list_that_fits_no_worker_is_named_unless_it_is_paged(start_cluster, width):
    cluster = start_cluster(3, workers=1, job_memory_bytes="16M")
    table = numbers_in(cluster, 100_000)
    try:
        answer = table.run(middle_of_the_hot_list, width=width)
    except chunkwise.LimitExceeded as error:
        assert re.search(r"job_memory_bytes.*line \d+.*notes", str(error))
    else:
        # The list of the wider notes is too large even for a page file.
        assert answer == width == 1000 and probe(cluster, "worker.paged") > 0


@pytest.mark.bursts
@pytest.mark.parametrize("limit, width", [("48M", 1000), ("16M", 1000), ("16M", 5000)])
def test_a_job_that_page_files_can_hold_always_gets_them(start_cluster, limit, width):
    table = numbers_in(start_cluster(3, workers=1, job_memory_bytes=limit), 100_000)
    assert [table.run(middle_of_the_hot_list, width=width) for _ in range(3)] == [width] * 3


@pytest.mark.known_issue("hang-14", race=True)
def test_a_job_never_has_more_than_its_limit(start_cluster):
    cluster = start_cluster(1, workers=1, job_memory_bytes="16M")
    table = numbers_in(cluster, 2)
    assert table.run(total) == 1
    idle = sum(map(anonymous_mib, family(cluster.nodes[0]["pid"])))
    with staying_within_budget(cluster, idle + 2 * 16), pytest.raises(chunkwise.LimitExceeded):
        table.run(lambda rows, size: (b"x" * size).count(b"xy"), size=120 << 20)


def in_a_burst(cluster, count, path, body):
    """The sizes of the answers to requests that go to all nodes at once."""

    def ask(number):
        with contextlib.closing(transport_to(cluster, number % len(cluster.nodes))) as transport:
            request = Request("POST", path, json.dumps(body).encode(), {"timeout": 300})
            return len(transport.call(request, 300, 300)[0])

    with ThreadPoolExecutor(count) as pool:
        return list(pool.map(ask, range(count)))


@pytest.mark.bursts
@pytest.mark.parametrize("nodes", [1, 4])
def test_bursts_of_reads_of_a_huge_record_wait_for_memory(start_cluster, nodes):
    cluster = start_cluster(nodes, workers=1, node_memory_bytes=f"{BUDGET_MIB}M")
    table = cluster.connect().create_table("t", {"id": "int", "data": "bytes"}, "id")
    data = os.urandom(16 << 20)
    table.load([{"id": 1, "data": data}])
    with staying_within_budget(cluster):
        for verb, body in ("get", {"key": [1]}), ("scan", {}), ("export", {"id": table.id}):
            assert min(in_a_burst(cluster, 24, f"/v1/tables/t/{verb}", body)) > len(data)
    assert table.get(1).data == data


@pytest.mark.bursts
def test_bursts_of_reads_of_a_huge_recent_write_wait_for_memory(cluster):
    table = cluster.connect().create_table("t", {"id": "int", "data": "bytes"}, "id")
    table.write([{"id": 1, "data": os.urandom(15 << 20)}])
    with staying_within_budget(cluster):
        assert min(in_a_burst(cluster, 64, "/v1/tables/t/get", {"key": [1]})) > 15 << 20


@pytest.mark.bursts
def test_a_burst_of_huge_exceptions_stays_within_the_budget(cluster):
    numbers_in(cluster, 2)
    job = {"source": "def f(t): raise ValueError(chr(1) * (20 << 20))", "function": "f"}
    with staying_within_budget(cluster):
        assert min(in_a_burst(cluster, 6, "/v1/tables/numbers/jobs", job)) > 240 << 20


@pytest.mark.bursts
@pytest.mark.parametrize("mib, batches", [(2, 200), (14, 32)])
def test_bursts_of_large_writes_wait_for_memory(start_cluster, mib, batches):
    cluster = start_cluster(3, workers=1, node_memory_bytes=f"{BUDGET_MIB}M")
    table = cluster.connect().create_table("t", {"id": "int", "data": "bytes"}, "id")
    data = os.urandom(mib << 20)

    def write(number):
        with cluster.connect() as db:
            db.table("t").write([{"id": number, "data": data}], timeout=300)

    with staying_within_budget(cluster), ThreadPoolExecutor(32) as pool:
        list(pool.map(write, range(batches)))
    assert [record.id for record in table.scan(["id"])] == list(range(batches))


@pytest.mark.bursts(checks_its_own_stalls=True)
@pytest.mark.parametrize(
    "wait", [300, pytest.param(30, marks=pytest.mark.known_issue("hang-10", race=True))]
)
def test_a_burst_of_large_writes_that_are_read_back_stays_within_the_budget(start_cluster, wait):
    cluster = start_cluster(3, workers=1, node_memory_bytes=f"{BUDGET_MIB}M")
    cluster.connect().create_table("t", {"id": "int", "data": "bytes"}, "id")
    data = os.urandom(14 << 20)

    def write_and_read(number):
        with cluster.connect() as db:
            db.table("t", timeout=wait).write([{"id": number, "data": data}], timeout=300)
            assert all(
                db.table("t", timeout=wait).get(number, timeout=wait).data == data for _ in range(3)
            )

    with staying_within_budget(cluster), ThreadPoolExecutor(32) as pool:
        list(pool.map(write_and_read, range(32)))


@pytest.mark.bursts
def test_a_batch_that_can_never_fit_is_refused(cluster):
    table = cluster.connect().create_table("t", {"id": "int", "data": "bytes"}, "id")
    rows = [{"id": n, "data": os.urandom(10 << 20)} for n in range(4)]
    with pytest.raises(chunkwise.LimitExceeded, match="takes 40 MiB, and node_memory_bytes"):
        table.write(rows)
    assert list(table.scan(["id"])) == []
    table.load(rows)
    assert table.get(3).data == rows[3]["data"]


@pytest.mark.bursts
def test_the_smallest_node_takes_only_batches_that_it_can_merge(start_cluster):
    cluster = start_cluster(1, node_memory_bytes="256M")
    table = cluster.connect().create_table("t", {"id": "int", "data": "bytes"}, "id")
    table.write([{"id": 1, "data": os.urandom(7 << 20)}])
    with pytest.raises(chunkwise.LimitExceeded, match=r"takes 15 MiB, .* \(256 MiB\) allows 7;"):
        table.write([{"id": 2, "data": os.urandom(15 << 20)}])


@pytest.mark.bursts
def test_a_record_that_can_never_be_sent_is_refused(start_cluster):
    cluster = start_cluster(1, node_memory_bytes="256M")
    table = cluster.connect().create_table(
        "t", {"id": "int"} | dict.fromkeys("abcd", "bytes"), "id"
    )
    table.load([{"id": 1} | dict.fromkeys("abcd", bytes(13 << 20))])
    with pytest.raises(chunkwise.LimitExceeded, match="node_memory_bytes is 256 MiB"):
        table.get(1)
    assert [record.id for record in table.scan(["id"])] == [1]


@pytest.mark.bursts
def test_the_escapes_of_json_count(cluster):
    table = cluster.connect().create_table("t", {"id": "int", "a": "str", "b": "str"}, "id")
    table.load([{"id": n, "a": "\0" * (n << 20), "b": "\0" * (n << 20)} for n in (2, 16)])
    with staying_within_budget(cluster):
        assert min(in_a_burst(cluster, 8, "/v1/tables/t/get", {"key": [2]})) > 24 << 20
        with pytest.raises(chunkwise.LimitExceeded, match="node_memory_bytes is 512 MiB"):
            in_a_burst(cluster, 1, "/v1/tables/t/get", {"key": [16]})


@pytest.mark.bursts
@pytest.mark.parametrize(
    "kind, text", [("str", "Dear sir,\n" * 800), ("bytes", b"x" * 8000)], ids=["str", "bytes"]
)
def test_a_text_that_records_share_counts_for_each_in_json(cluster, kind, text):
    table = cluster.connect().create_table("t", {"id": "int", "note": kind}, "id")
    table.load({"id": n, "note": text} for n in range(40_000))
    with staying_within_budget(cluster):
        assert max(in_a_burst(cluster, 4, "/v1/tables/t/scan", {"columns": ["note"]})) < 32 << 20
    with contextlib.closing((api := Api(cluster)).connection):
        rows = api.rows("/v1/tables/t", before=[5000])
    assert [row["id"] for row in rows] == list(range(5000))


@pytest.mark.bursts
def test_a_burst_of_large_results_stays_within_the_budget(cluster):
    numbers_in(cluster, 2)
    job = {"source": "def f(t): return ['x' * (1 << 16)] * 640", "function": "f"}
    with staying_within_budget(cluster):
        assert min(in_a_burst(cluster, 16, "/v1/tables/numbers/jobs", job)) > 40 << 20


@pytest.mark.bursts
def test_a_large_result_waits_until_earlier_ones_have_been_sent(cluster):
    source = "def f(t): return [str(n).ljust(1 << 16) for n in range(70 * 16)]"
    job = {"source": source, "function": "f", "result_format": "pickle"}
    numbers_in(cluster, 2)
    path = "/v1/tables/numbers/jobs"
    with ThreadPoolExecutor(1) as pool:
        with contextlib.ExitStack() as connections:
            for mib in 70, 140:
                unread = http.client.HTTPConnection(cluster.nodes[0]["address"])
                connections.callback(unread.close)
                token = {"Authorization": f"Bearer {cluster.token}"}
                unread.request("POST", path, json.dumps(job), token)
                wait_until(lambda: cluster.metrics(0)["client_memory_bytes"] > mib << 20)
            later = pool.submit(in_a_burst, cluster, 1, path, job)
            wait_until(lambda: probe(cluster, "server.result_waited_for_memory") > 0)
            assert not later.done()
        assert later.result()[0] > 70 << 20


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


WIDE = {"id": "int"} | {f"c{n}": "int?" for n in range(1000)}


@pytest.mark.bursts
def test_columns_that_writes_leave_out_count(cluster):
    cluster.connect().create_table("t", WIDE, "id")
    rows = [{"id": n} for n in range(4000)] + [{"id": "last"}]
    with staying_within_budget(cluster), pytest.raises(chunkwise.InvalidInput, match="record 4001"):
        in_a_burst(cluster, 40, "/v1/tables/t/write", rows)


@pytest.mark.bursts
def test_many_versions_of_wide_records_are_merged_within_the_budget(cluster):
    table = cluster.connect().create_table("t", WIDE, "id")
    with staying_within_budget(cluster):
        in_a_burst(cluster, 24, "/v1/tables/t/write", [{"id": n} for n in range(3000)])
    assert table.run(len) == 3000


def test_a_short_body_that_claims_many_records_is_refused_unread(cluster):
    cluster.connect().create_table("t", WIDE, "id")
    body = b"CWP1" + struct.pack("<II", 1_000_000, len(WIDE))
    for name in WIDE:
        body += struct.pack(f"<I{len(name)}sI3s16x", len(name), name.encode(), 3, b"int")
    packed = {"Content-Type": "application/x-chunkwise-packed"}
    with contextlib.closing(transport_to(cluster, 0)) as transport:
        with pytest.raises(chunkwise.InvalidInput, match="limit of 16760 records"):
            transport.call(Request("POST", "/v1/tables/t/write", body + bytes(4), {}, packed))


@pytest.mark.bursts
def test_all_of_a_finished_job_s_request_counts(cluster):
    numbers_in(cluster, 2)
    job = {"source": "def f(t): return 1", "function": "f"}
    job["save_as"] = {"table": "x", "columns": ["a" * 15_000_000]}
    with staying_within_budget(cluster):
        for _ in range(45):
            with contextlib.suppress(chunkwise.InvalidInput):
                in_a_burst(cluster, 1, "/v1/tables/numbers/jobs", job)
