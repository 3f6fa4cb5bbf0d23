"""An unsorted load has a part for each page and range, and each part is a file."""

import http.client
import json
import shutil
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pytest
from ledgers import probe
from local_cluster import LocalCluster, wait_until

pytestmark = pytest.mark.bursts(checks_its_own_stalls=True)

RANGES = 250


@pytest.fixture
def cluster():
    """In memory where there is room, since so many syncs would hold up other tests' disks."""
    in_memory = shutil.disk_usage("/dev/shm").free > 1 << 30
    cluster = LocalCluster(tempfile.mkdtemp(dir="/dev/shm" if in_memory else None), 1, {})
    with cluster.running():
        yield cluster


def post(cluster, path, body=None):
    connection = http.client.HTTPConnection(cluster.nodes[0]["address"], timeout=300)
    with closing(connection):
        headers = {"Authorization": f"Bearer {cluster.token}"}
        connection.request("POST", f"/v1/tables/t/{path}&timeout=280", json.dumps(body), headers)
        response = connection.getresponse()
        assert response.status == 200, response.read()


def stage_parts(cluster, pages):
    table = cluster.connect().create_table("t", {"id": "int"}, "id")
    post(cluster, f"presplit?ranges={RANGES}", [{"id": i * pages} for i in range(RANGES)])

    def stage(page):
        post(
            cluster, f"stage?load=7&page={page}", [{"id": i * pages + page} for i in range(RANGES)]
        )

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(stage, range(pages)))
    return table


def mapped_segments(cluster):
    return Path(f"/proc/{cluster.nodes[0]['pid']}/maps").read_text().count("/segments/")


def total(records):
    return sum(record.id for record in records)


def test_parts_beyond_a_few_thousand_are_not_kept_mapped_and_are_read_all_the_same(cluster):
    pages = 40
    table = stage_parts(cluster, pages)
    wait_until(lambda: mapped_segments(cluster) < 9_000, 10, "unmapping")
    cluster.kill(0)
    cluster.up()
    assert mapped_segments(cluster) < 9_000
    post(cluster, f"commit?load=7&pages={pages}")
    assert table.run(total) == sum(range(RANGES * pages))
    assert [record.id for record in table.scan()] == list(range(RANGES * pages))
    assert cluster.metrics(0)["longest_stall_seconds"] < 1


def test_parts_that_are_adopted_over_several_turns_keep_their_place_among_writes(cluster):
    pages = 20
    table = stage_parts(cluster, pages)
    everything = range(RANGES * pages)
    before = table.delete(list(everything[::7])).snapshot
    post(cluster, f"commit?load=7&pages={pages}")
    table.delete(list(everything[::3]))
    expected = [number for number in everything if number % 3]
    assert [record.id for record in table.scan()] == expected
    assert probe(cluster, "ingest.parts_adopted_in_turns") > 0
    cluster.kill(0)  # Unless it has flushed, it gets all three in one delivery.
    cluster.up()
    assert [record.id for record in table.scan()] == expected
    assert not list(table.scan(snapshot=before))


@pytest.mark.known_issue("hang-6", race=True)
def test_no_turn_of_the_event_loop_is_long_when_many_parts_commit(cluster):
    pages = 200
    table = stage_parts(cluster, pages)
    post(cluster, f"commit?load=7&pages={pages}")
    table.run(total)
    assert cluster.metrics(0)["longest_stall_seconds"] <= cluster.stall_limit


def test_the_largest_presplit_fails_no_other_tables_calls(cluster):
    db = cluster.connect()
    for name in "ab":
        large = db.create_table(name, {"id": "int"}, "id")
        large.presplit([{"id": n} for n in range(100_000)], total_bytes=1 << 60)
    table = db.create_table("t", {"id": "int"}, "id")
    table.write([{"id": 1}], timeout=20)
    assert table.submit(total, timeout=20).result() == 1
    assert cluster.status()["nodes"][0]["ranges"] == 200_001


# Makes MARK if a node's main thread unmaps thousands of times without a look at its sockets.
COUNTS_UNMAPPINGS = """
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static int in_this_turn;
int munmap(void* start, size_t size) {
  if (gettid() == getpid() && ++in_this_turn == 3000) mkdir(MARK, 0700);
  return syscall(SYS_munmap, start, size);
}
int epoll_wait(int set, void* events, int most, int timeout) {
  if (gettid() == getpid()) in_this_turn = 0;
  return syscall(SYS_epoll_wait, set, events, most, timeout);
}
"""


@pytest.fixture
def long_turn(tmp_path, monkeypatch):
    library, mark = tmp_path / "counts.so", tmp_path / "mark"
    build = ["clang-19", "-shared", "-fPIC", "-D_GNU_SOURCE", f'-DMARK="{mark}"', "-xc", "-"]
    subprocess.run([*build, "-o", library], input=COUNTS_UNMAPPINGS, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    return mark


def test_no_turn_unmaps_thousands_of_parts(long_turn, cluster):
    pages = 40
    table = stage_parts(cluster, pages)
    post(cluster, f"commit?load=7&pages={pages}")
    assert len(list(table.scan())) == RANGES * pages
    wait_until(lambda: mapped_segments(cluster) < 3_000, what="the parts' unmapping")
    assert not long_turn.exists()
