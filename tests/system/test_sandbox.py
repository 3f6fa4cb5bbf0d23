"""Job code with all of Python at hand, ctypes included, stays inside its process.

The driver's polite refusals are switched off, so that only the kernel's walls are left. Every
target is a file, listener or process that the test made.
"""

import errno
import os
import socket
import subprocess
import sys


import pytest

import chunkwise

UNGUARDED = """
def job(rows, code, **names):
    exec(code, names)
    return names["answer"]
"""
PRELUDE = """
import ctypes, os, socket, struct, subprocess
libc = ctypes.CDLL(None, use_errno=True)

def raw(result):
    if result < 0:
        raise OSError(ctypes.get_errno(), "")
    return result

try:
    answer = {}
except OSError as error:
    answer = "refused", error.errno
"""
# As src/worker/path_screen.cpp calls openat, so that it is Landlock that answers.
OPEN_PAST_THE_SCREEN = (
    "raw(libc.syscall(257, -100, path.encode(), 0, 0, 0, ctypes.c_long(0x73637265656E6564)))"
)
REFUSED = [("refused", errno.EPERM), ("refused", errno.EACCES)]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1, guard_jobs="false", job_memory_bytes="256M")


@pytest.fixture
def numbers(cluster):
    table = cluster.connect().create_table("numbers", {"n": "int"}, "n")
    table.write([{"n": 1}, {"n": 2}])
    return table


@pytest.fixture
def attempt(numbers):
    """`attempt(expression, **names)` gives its value in a job, or ("refused", errno)."""

    def run(expression, **names):
        code = PRELUDE.format(expression)
        return numbers.run(chunkwise.Source(UNGUARDED, "job"), code=code, **names)

    return run


def test_the_attempts_do_reach_the_kernel(attempt):
    assert attempt("open(os.__file__).read(3)") == open(os.__file__).read(3)
    assert attempt("raw(libc.getpid())") > 0
    assert attempt(OPEN_PAST_THE_SCREEN, path=os.__file__) > 0


def test_no_file_or_secret_of_the_node(cluster, attempt, tmp_path):
    (tmp_path / "private").write_text("private")
    node = cluster.nodes[0]
    paths = [tmp_path / "private", cluster.folder / "secret", f"{node['dir']}/cluster-id"]
    paths += [f"/proc/{node['pid']}/{name}" for name in ("environ", "mem", "cmdline")]
    for path in map(str, paths):
        assert attempt("open(path, 'rb').read(1)", path=path) in REFUSED, path
        assert attempt("raw(libc.open(path.encode(), 0))", path=path) in REFUSED, path
        assert attempt(OPEN_PAST_THE_SCREEN, path=path) in REFUSED, path
    for action in ("os.listdir(path)", "open(path + '/new', 'w')", "os.remove(path + '/private')"):
        assert attempt(action, path=str(tmp_path)) in REFUSED, action
    assert [file.name for file in tmp_path.iterdir()] == ["private"]
    # It has its pipe to the node, and the standard streams.
    assert attempt("[n for n in range(4, 1024) if libc.fcntl(n, 1) >= 0]") == []
    assert attempt("libc.getenv(b'PATH'), libc.getenv(b'HOME')") == (0, 0)


def test_no_socket(attempt, tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as tcp, socket.socket(socket.AF_UNIX) as unix:
        unix.bind(str(tmp_path / "socket"))
        unix.listen()
        for action in (
            "socket.socket().connect(('127.0.0.1', port))",
            "socket.socket(socket.AF_UNIX).connect(path)",
            "socket.socketpair()",
            "raw(libc.socket(2, 2, 0))",
        ):
            assert attempt(action, port=tcp.getsockname()[1], path=unix.getsockname()) in REFUSED
        for listener in (tcp, unix):
            listener.setblocking(False)
            with pytest.raises(BlockingIOError):
                listener.accept()


def test_no_process_is_started_or_signalled(attempt, tmp_path):
    script = tmp_path / "script"
    script.write_text(f"#!/bin/sh\ntouch {tmp_path}/ran\n")
    script.chmod(0o755)
    with subprocess.Popen([sys.executable, "-c", "input()"], stdin=subprocess.PIPE) as bystander:
        for action in (
            "subprocess.run([path])",
            "os.execv(path, [path])",
            "os.posix_spawn(path, [path], {})",
            "raw(libc.fork())",
            "os.kill(pid, 9)",
            "raw(libc.kill(pid, 19))",
            "os.pidfd_open(pid)",
            "raw(libc.ptrace(16, pid, 0, 0))",
        ):
            assert attempt(action, path=str(script), pid=bystander.pid) in REFUSED, action
        bystander.communicate(b"\n")
    assert bystander.returncode == 0 and not (tmp_path / "ran").exists()


def test_a_loop_a_leak_a_crash_or_noise_ends_only_its_own_job(cluster, numbers):
    pid = cluster.nodes[0]["pid"]
    misdeeds = {
        "any(iter(int, 1))": chunkwise.LimitExceeded,
        "[bytearray(1 << 20) for _ in range(9999)]": (chunkwise.LimitExceeded, MemoryError),
        "ctypes.string_at(8)": chunkwise.Error,
        "os.write(3, struct.pack('<I', 60) + b'\\xfe' * 999), any(iter(int, 1))": chunkwise.Error,
    }
    source = chunkwise.Source(UNGUARDED, "job")
    jobs = [numbers.submit(source, {"code": PRELUDE.format(code)}, timeout=3) for code in misdeeds]
    while not all(job.done() for job in jobs):
        assert numbers.run(lambda rows: sum(r.n for r in rows)) == 3
    for job, expected in zip(jobs, misdeeds.values()):
        with pytest.raises(expected):
            job.result()
    assert cluster.is_running(0) and cluster.nodes[0]["pid"] == pid
