"""A shortage of file descriptors is named, and leaves no job waiting."""

import http.client
import json
import os
import resource
import signal
import subprocess

import pytest
from live_writes import COLUMNS, rows

RECORDS = 200_000
# Making an image in memory fails once, after the file FLAG has been made.
ONE_FAILURE = r"""
#include <cerrno>
#include <cstring>
#include <sys/syscall.h>
#include <unistd.h>
extern "C" int memfd_create(const char* name, unsigned flags) {
  if (strcmp(name, "chunkwise-image") == 0 && unlink(FLAG) == 0) return errno = EMFILE, -1;
  return syscall(SYS_memfd_create, name, flags);
}
"""


def weighted(records):
    """The numbers are scattered, or their rows would pack too small to need a descriptor."""
    numbers = sorted(r.id * r.id * 7919 % 1_000_003 for r in records)
    return sum(place * number for place, number in enumerate(numbers))


@pytest.mark.parametrize("size", [1, 3])
def test_a_sort_that_lacked_a_descriptor_starts_again(start_cluster, tmp_path, monkeypatch, size):
    flag, library = tmp_path / "flag", tmp_path / "failure.so"
    build = ["clang++-19", "-shared", "-fPIC", f'-DFLAG="{flag}"', "-xc++", "-", "-o", library]
    subprocess.run(build, input=ONE_FAILURE, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    cluster = start_cluster(size)
    table = cluster.connect().create_table("t", COLUMNS, ["id"])
    table.load(rows(0, RECORDS))
    expected = weighted(table.scan(["id"]))
    assert table.run(weighted) == expected
    flag.touch()
    assert table.submit(weighted, timeout=30).result() == expected
    assert not flag.exists()


def test_a_job_on_a_node_without_descriptors_says_so(start_cluster):
    cluster = start_cluster(1)
    cluster.connect().create_table("t", COLUMNS, ["id"])
    node = cluster.nodes[0]
    link = http.client.HTTPConnection(node["address"], timeout=60)

    def run(source):
        body = json.dumps({"source": source, "function": "f"})
        link.request(
            "POST", "/v1/tables/t/jobs", body, {"Authorization": f"Bearer {cluster.token}"}
        )
        return link.getresponse().read().decode()

    assert '"value":42' in run("def f(t): return 42")
    limits = resource.prlimit(node["pid"], resource.RLIMIT_NOFILE)
    resource.prlimit(node["pid"], resource.RLIMIT_NOFILE, (0, limits[1]))
    try:
        answer = '"value":43'
        while '"value":43' in answer:  # A spare driver may still have been starting.
            for pid in cluster.processes(0, "cw-driver"):
                os.kill(pid, signal.SIGKILL)
            answer = run("def f(t): return 43")
    finally:
        resource.prlimit(node["pid"], resource.RLIMIT_NOFILE, limits)
    assert "limit on file descriptors" in answer and "memory" not in answer
    assert '"value":44' in run("def f(t): return 44")
