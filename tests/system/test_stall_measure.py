"""What the tests' limit on stalls counts, shown by making one of a node's calls slow."""

import os
import subprocess

import pytest

# Once MARK exists, the node's main thread spends SECONDS in its next call of NAME, or its next
# large one if that is a copy.
SLOW_CALLS = """
#include <dlfcn.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static double used(void) {
  struct timespec time;
  syscall(SYS_clock_gettime, CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}
long NAME(long a, long b, long c, long d) {
  if ((*QUOTED != '_' || c >= 65536) && gettid() == getpid() && unlink(MARK) == 0) {
    for (double end = used() + SECONDS; used() < end;) {}
  }
  return ((long (*)(long, long, long, long))dlsym(RTLD_NEXT, QUOTED))(a, b, c, d);
}
"""


@pytest.mark.bursts(checks_its_own_stalls=True)
@pytest.mark.parametrize(
    "call, seconds, counts",
    [
        ("recv", 0.1, False),
        ("recv", 0.3, True),
        ("__memmove_chk", 0.1, False),
        ("__memmove_chk", 0.3, True),
        ("epoll_wait", 0.1, True),
    ],
)
def test_only_a_socket_call_s_or_a_copy_s_time_beyond_its_bytes_is_left_out(
    start_cluster, tmp_path, monkeypatch, call, seconds, counts
):
    library, mark = tmp_path / "slow.so", tmp_path / "mark"
    names = ["-D_GNU_SOURCE", f"-DNAME={call}", f'-DQUOTED="{call}"', f'-DMARK="{mark}"']
    build = [
        "clang-19",
        "-shared",
        "-fPIC",
        f"-DSECONDS={seconds}",
        *names,
        "-xc",
        "-",
        "-o",
        library,
    ]
    subprocess.run(build, input=SLOW_CALLS, text=True, check=True)
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(library))
        cluster = start_cluster(1)
    mark.touch()
    table = cluster.connect().create_table("t", {"n": "int", "data": "bytes"}, "n")
    table.write([{"n": 1, "data": os.urandom(200_000)}])
    assert not mark.exists()
    assert (cluster.metrics(0)["longest_stall_seconds"] > cluster.stall_limit) == counts
