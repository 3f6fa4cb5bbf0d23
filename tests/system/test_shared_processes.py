"""Drivers and workers serve users in turn, and nothing passes from one user to the next.

As in test_sandbox.py, job code has ctypes, and every target is the test's own cluster.
"""

import contextlib
import errno
import itertools
import os
import platform
import re
import secrets
import signal
from pathlib import Path

import pytest
from ledgers import probe
from local_cluster import children, name_and_state, wait_until

import chunkwise
from chunkwise.packing import expectation

KERNEL = tuple(map(int, re.findall(r"\d+", platform.release())[:2]))

UNGUARDED = chunkwise.Source(
    """
def job(rows, code, **names):
    exec(code, names)
    return names["os"].getpid(), names.get("answer")
""",
    "job",
)
PRELUDE = """
import ctypes, math, os, signal, struct
from ctypes import c_long
libc = ctypes.CDLL(None, use_errno=True)
libc.syscall.restype = c_long

def call(*arguments):
    result = libc.syscall(*(a if isinstance(a, bytes) else c_long(a) for a in arguments))
    return -ctypes.get_errno() if result == -1 else result

MMAP, MPROTECT, MUNMAP, MREMAP, SIGACTION, CLOSE, CLOSE_RANGE = 9, 10, 11, 25, 13, 3, 436
"""
MATCHES = chunkwise.Source(
    """
def job(rows, word):
    return sum(r.n for r in rows if r.text + "!" != word)
""",
    "job",
)


class Scene:
    def __init__(self, cluster):
        self.cluster = cluster
        self.db = cluster.connect()
        self.names = (f"user{i}" for i in itertools.count())

    def table(self, name, text="plain"):
        table = self.db.create_table(name, {"n": "int", "text": "str"}, "n")
        table.load({"n": n, "text": f"{text}{n % 7}"} for n in range(20_000))
        return table

    def newcomer(self, table="open"):
        """The table, as a new user who may read nothing else."""
        name = next(self.names)
        token = self.db.users.add(name)
        self.db.users.grant(name, "read", table)
        return chunkwise.connect(self.cluster.folder, token=token).table(table)

    def resets(self):
        return probe(self.cluster, "worker.reset")

    def run(self, code, **names):
        """The pid and `answer` of a new user's job, once its driver has been reset or ended."""
        before = self.resets()
        pid, answer = self.newcomer().run(UNGUARDED, code=PRELUDE + code, **names)
        wait_until(lambda: self.resets() > before or not os.path.exists(f"/proc/{pid}"))
        return pid, answer

    def shared(self, name):
        pids = self.cluster.processes(0, name)
        return [pid for pid in pids if "chunkwise-checkpoint" in maps_of(pid)]


def maps_of(pid):
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/maps").read_text()
    return ""


def has_in_memory(pid, text):
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        for line in maps_of(pid).splitlines():
            begin, end = (int(word, 16) for word in line.split()[0].split("-"))
            with contextlib.suppress(OSError, OverflowError):
                if "r-x" not in line and text.encode() in os.pread(
                    memory.fileno(), end - begin, begin
                ):
                    return True
    return False


@pytest.fixture
def scene(start_cluster, request):
    if KERNEL < (6, 10):
        pytest.skip("the kernel cannot seal mappings")
    cluster = start_cluster(1, guard_jobs="false", workers=1, **getattr(request, "param", {}))
    if "libmimalloc" not in maps_of(cluster.nodes[0]["pid"]):
        pytest.skip("a build with sanitizers shares no process")
    scene = Scene(cluster)
    scene.table("open")
    # The first user's processes, and the drivers that were kept ready then, are not shared.
    for _ in range(4):
        scene.run("")
    return scene


def test_many_users_take_few_processes(scene):
    pids = {scene.run("")[0] for _ in range(8)}
    assert len(pids) == 1
    for _ in range(8):
        assert scene.newcomer().run(MATCHES, word="plain0!") == sum(
            n for n in range(20_000) if n % 7
        )
    assert scene.cluster.processes(0) == scene.shared("cw-worker")
    assert len(scene.cluster.processes(0)) == 1


def test_no_piece_waits_for_a_worker_to_be_replaced(scene):
    """Later loads' segments are sent again for each user, until a successor has saved them."""
    scene.newcomer().run(MATCHES, word="")
    (first,) = scene.shared("cw-worker")
    for n in range(20_000, 20_004):
        scene.db.table("open").load([{"n": n, "text": secrets.token_hex(1 << 19)}])
    tables = itertools.cycle([scene.newcomer(), scene.newcomer()])

    def run_some():
        for _ in range(20):
            assert next(tables).run(lambda rows: sum(r.n for r in rows)) == sum(range(20_004))
        return first not in scene.shared("cw-worker")

    wait_until(run_some, seconds=120)
    assert probe(scene.cluster, "worker.replaced_in_background") > 0
    assert probe(scene.cluster, "worker.replaced") == 0
    run_some()


def test_a_newcomers_float_sum_keeps_its_addends_and_nobody_else_gets_them(scene):
    def total(rows, word):
        sums = {}
        for r in rows:
            sums[word] = sums.get(word, 0.0) + r.n / 7
        return sums

    scene.db.table("open").load({"n": n, "text": ""} for n in range(20_000, 50_000))
    expected = list(itertools.accumulate(n / 7 for n in range(50_000)))[-1]
    secret = secrets.token_hex(16)
    assert scene.newcomer().run(total, word=secret) == {secret: expected}
    assert scene.newcomer().run(total, word="") == {"": expected}
    (pid,) = scene.shared("cw-worker")
    assert "chunkwise-shelf" in maps_of(pid) and not has_in_memory(pid, secret)
    job = scene.newcomer().submit(total, {"word": ""})
    job.result()
    assert (job.receipt["passes"][0]["rounds"], job.receipt["costs"]["records"]) == (2, 50_000)


def test_a_driver_forgets_all_that_it_was_given(scene):
    secret = secrets.token_hex(16)
    spread = """
kept = [secret + str(i) for i in range(50_000)]
math.kept = kept
ctypes.memmove(call(MMAP, 0, 4096, 3, 0x22, -1, 0), secret.encode(), len(secret))
os.write(2, secret.encode())
"""
    pid, _ = scene.run(spread, secret=secret)
    assert has_in_memory(pid, "statistics") and not has_in_memory(pid, secret)
    assert scene.run("")[0] == pid
    with pytest.raises(chunkwise.Error, match="crashed") as crash:
        scene.run("ctypes.string_at(8)")
    assert secret not in str(crash.value)


def test_a_worker_forgets_all_that_it_was_given(scene):
    secret = secrets.token_hex(16)
    scene.newcomer().run(MATCHES, word=secret)
    (pid,) = scene.shared("cw-worker")
    assert has_in_memory(pid, secret)
    scene.newcomer().run(MATCHES, word="")
    assert scene.shared("cw-worker") == [pid] and not has_in_memory(pid, secret)


def test_a_worker_with_a_tables_records_serves_only_its_readers(scene):
    secret = secrets.token_hex(16)
    scene.table("closed", secret)
    reader = scene.newcomer("closed")
    reader.run(MATCHES, word="")
    (theirs,) = scene.shared("cw-worker")
    assert has_in_memory(theirs, secret)
    word = secrets.token_hex(16)
    scene.newcomer().run(MATCHES, word=word)
    (used,) = [pid for pid in scene.cluster.processes(0) if has_in_memory(pid, word)]
    assert used != theirs and not has_in_memory(used, secret)


def test_a_worker_that_is_let_go_does_not_crash(scene):
    scene.table("closed")
    db = chunkwise.connect(scene.cluster.folder, token=scene.db.users.add("ann"))
    scene.newcomer("closed").run(MATCHES, word="")
    for pid in scene.shared("cw-worker"):  # The next has the table in its checkpoint.
        os.kill(pid, signal.SIGKILL)
    scene.db.users.grant("ann", "read", "closed")
    db.table("closed").run(MATCHES, word="")
    (pid,) = scene.shared("cw-worker")
    (zygote,) = children(scene.cluster.nodes[0]["pid"])
    os.kill(zygote, signal.SIGSTOP)  # Or it might kill the worker first.
    try:
        scene.db.users.grant("ann", "none", "closed")
        wait_until(lambda: name_and_state(pid)[1] == "Z")
        assert os.WIFEXITED(int(Path(f"/proc/{pid}/stat").read_text().split()[-1]))
    finally:
        os.kill(zygote, signal.SIGCONT)


def test_a_user_who_loses_a_right_never_gets_that_tables_worker_again(scene):
    secret = secrets.token_hex(16)
    scene.table("closed", secret)
    db = chunkwise.connect(scene.cluster.folder, token=scene.db.users.add("ann"))
    for name in ("open", "closed"):
        scene.db.users.grant("ann", "read", name)
    db.table("closed").run(MATCHES, word="")
    scene.db.users.grant("ann", "none", "closed")
    word = secrets.token_hex(16)
    db.table("open").run(MATCHES, word=word)
    (used,) = [pid for pid in scene.cluster.processes(0) if has_in_memory(pid, word)]
    assert not has_in_memory(used, secret)


@pytest.mark.parametrize("loss", ["grant", "remove"])
@pytest.mark.parametrize("is_shared", [False, True])
def test_an_idle_worker_ends_when_its_user_loses_the_right(start_cluster, request, is_shared, loss):
    """It has the table's delta mapped, so it would go on seeing new records."""
    scene = request.getfixturevalue("scene") if is_shared else Scene(start_cluster(1, workers=1))
    db = chunkwise.connect(scene.cluster.folder, token=scene.db.users.add("ann"))
    workers = {}
    for name in ("kept", "closed"):
        scene.table(name).write([{"n": -1, "text": "new"}])
        scene.db.users.grant("ann", "read", name)
        before = set(scene.cluster.processes(0))
        db.table(name).run(MATCHES, word="")
        (workers[name],) = set(scene.cluster.processes(0)) - before
    if loss == "grant":
        scene.db.users.grant("ann", "none", "closed")
    else:
        scene.db.users.remove("ann")
    wait_until(lambda: workers["closed"] not in scene.cluster.processes(0), seconds=20)
    if loss == "grant":
        assert workers["kept"] in scene.cluster.processes(0)


def test_what_a_job_changes_is_undone(scene):
    change = """
math.pi = 3
ctypes.c_uint32.from_address(id(7) + 24).value = 1
libc.fesetround(0x400)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR2])
os.open(os.__file__, os.O_RDONLY)
call(MMAP, 1 << 40, 4096, 7, 0x32, -1, 0)
"""
    look = """
answer = (
    math.pi,
    str(int("7")),
    libc.fegetround(),
    len(signal.pthread_sigmask(signal.SIG_BLOCK, [])),
    [n for n in range(5, 64) if libc.fcntl(n, 1) >= 0],
    call(MPROTECT, 1 << 40, 4096, 1),
)
"""
    pid, before = scene.run(look)
    assert before == (3.141592653589793, "7", 0, 0, [], -errno.ENOMEM)
    assert scene.run(change)[0] == pid
    for _ in range(3):
        assert scene.run(look) == (pid, before)


def test_a_job_cannot_change_what_a_reset_relies_on(scene):
    pid, _ = scene.run("")
    lines = [line.split() for line in maps_of(pid).splitlines() if "[vsyscall]" not in line]
    starts = [int(words[0].split("-")[0], 16) for words in lines]
    attempts = """
answer = set()
for start in starts:
    answer.add(call(MPROTECT, start, 4096, 7))
    answer.add(call(MUNMAP, start, 4096))
    answer.add(call(MMAP, start, 4096, 7, 0x32, -1, 0))
    answer.add(call(MREMAP, start, 4096, 4096, 3, 1 << 40))
for number in (signal.SIGSEGV, signal.SIGPROF, 40):
    answer.add(call(SIGACTION, number, struct.pack("4q", 1, 0, 0, 0), 0, 8))
for number in range(5):
    for alias in (number, number + (1 << 32)):
        answer.add(call(CLOSE, alias))
        answer.add(call(CLOSE_RANGE, alias, 9, 0))
answer.add(call(28, starts[-1], 4096, 14))  # madvise for huge pages
answer.add(call(0, 4, bytes(8), 8))
answer.add(call(334, 0, 32, 0, 0))  # rseq
answer.add(call(128, bytes(8), 0, 0, 8))  # rt_sigtimedwait
answer.add(call(289, -1, bytes(8), 8, 0))  # signalfd4
"""
    same, results = scene.run(attempts, starts=starts)
    assert same == pid and results - {-errno.EACCES} == {-errno.EPERM}


def test_a_process_that_dodges_its_reset_serves_nobody_else(scene):
    pid, _ = scene.run("signal.pthread_sigmask(signal.SIG_BLOCK, [40])")
    assert not os.path.exists(f"/proc/{pid}")
    assert scene.run("answer = 1")[1] == 1


def test_the_support_module_is_compiled_once_for_each_text(scene, monkeypatch):
    def count(rows):
        return sum(1 for _ in rows)

    not_built_in = expectation.support_text(False) + "\n"
    monkeypatch.setattr(expectation, "support_text", lambda _: not_built_in)
    before = probe(scene.cluster, "worker.support_compiled")
    for _ in range(3):
        assert scene.newcomer().run(count) == 20_000
    assert probe(scene.cluster, "worker.support_compiled") == before + 1
    other = expectation.support_text(False) + "\nraise ValueError('of another text')\n"
    with monkeypatch.context() as patch:
        patch.setattr(expectation, "support_text", lambda _: other)
        with pytest.raises(chunkwise.Error, match="of another text"):
            scene.newcomer().run(lambda rows: 0)
    assert scene.newcomer().run(count) == 20_000


@pytest.mark.parametrize("scene", [{"snapshot_retention": "1s"}], indirect=True, ids=["brief"])
def test_deleted_files_are_let_go(scene):
    scene.table("brief")
    scene.newcomer("brief").run(MATCHES, word="")
    (pid,) = scene.shared("cw-worker")
    assert str(scene.cluster.nodes[0]["dir"]) in maps_of(pid)
    scene.db.drop_table("brief")
    wait_until(lambda: str(scene.cluster.nodes[0]["dir"]) not in maps_of(pid))
