"""A node destroys nothing that it merely cannot read."""

import contextlib
import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from ledgers import FIXED_RANGES
from live_writes import COLUMNS, ids, rows
from local_cluster import wait_until
from test_founding import nodes  # noqa: F401

from chunkwise.command import find_program

SMALL = "--set=node_memory_bytes=700M"
# Reads of `commit-log` fail if they take in its last 100 bytes.
BAD_TAIL = r"""
#include <filesystem>
#include <sys/syscall.h>
#include <unistd.h>
extern "C" ssize_t pread(int file, void* to, size_t size, off_t at) {
  namespace fs = std::filesystem;
  std::error_code ignored;
  const fs::path path = fs::read_symlink("/proc/self/fd/" + std::to_string(file), ignored);
  if (path.string().find("data0/commit-log") != std::string::npos &&
      at + size + 100 > fs::file_size(path)) {
    return errno = EIO, -1;
  }
  return syscall(SYS_pread64, file, to, size, at);
}
"""


class Owned:
    """Nodes that the files' modes apply to."""

    def __init__(self, deployment, size):
        self.nodes, self.all = deployment, range(size)
        if os.geteuid() == 0:
            drop = "--bounding-set=-dac_override,-dac_read_search"
            deployment.program = ["setpriv", drop, find_program()]
        self.start("--found")
        deployment.wait_for_voters(3 if size == 3 else 1)
        deployment.write()

    def start(self, *first_options):
        for node in self.all:
            seeds = self.all if len(self.all) > 1 else []
            self.nodes.start(node, seeds, SMALL, *(first_options if node == 0 else []))

    def set_mode(self, pattern, mode):
        for file in self.nodes.folder.glob(pattern):
            file.chmod(mode)

    def wait_for(self, text):
        wait_until(lambda: all(text in self.nodes.log(node) for node in self.all))


@pytest.mark.parametrize("size", [1, 3])
@pytest.mark.parametrize("rebooted", [False, True])
def test_logs_that_cannot_be_read_go_on_once_they_can(nodes, size, rebooted):  # noqa: F811
    owned = Owned(nodes, size)
    (nodes.power_off if rebooted else nodes.kill)(*owned.all)
    owned.set_mode("data*/commit-log", 0)
    owned.start()
    owned.wait_for("cannot read its commit log")
    nodes.assert_does_not_serve(0)
    owned.set_mode("data*/commit-log", 0o600)
    nodes.assert_has_the_writes(0)


@pytest.mark.parametrize("size", [2, 3])
def test_one_log_that_cannot_be_read_is_kept_aside_and_made_again(nodes, size):  # noqa: F811
    owned = Owned(nodes, size)
    wait_until(lambda: [m["standing"] for m in nodes.members(0)] == ["sound"] * size)
    (nodes.power_off if size == 2 else nodes.kill)(*owned.all)
    log = nodes.folder / "data1" / "commit-log"
    length = log.stat().st_size
    log.chmod(0)
    owned.start()
    nodes.assert_has_the_writes(1)
    wait_until(lambda: [m["standing"] for m in nodes.members(0)] == ["sound"] * size)
    assert log.with_name("commit-log-damaged").stat().st_size == length


def test_a_log_goes_on_from_what_comes_before_a_bad_sector(nodes, tmp_path):  # noqa: F811
    build = ["clang++-19", "-shared", "-fPIC", "-xc++", "-", "-o", tmp_path / "tail.so"]
    subprocess.run(build, input=BAD_TAIL, text=True, check=True)
    owned = Owned(nodes, 1)
    nodes.kill(0)
    with open(tmp_path / "data0" / "commit-log", "ab") as log:
        log.write(bytes(8192))  # A write that was never synced.
    nodes.program = ["env", f"LD_PRELOAD={tmp_path / 'tail.so'}", find_program()]
    owned.start()
    nodes.assert_has_the_writes(0)

    # Without its mark, only an operator can say that nothing else is to be had.
    nodes.kill(0)
    with open(tmp_path / "data0" / "commit-log", "ab") as log:
        log.write(bytes(8192))
    shutil.rmtree(nodes.marks() / nodes.addresses[0])
    owned.start()
    owned.wait_for("cannot read its commit log")
    trust = [find_program(), "trust-disks", "--accept-loss", "--address", nodes.addresses[0]]
    subprocess.run([*trust, "--credentials", tmp_path / "keys"], check=True)
    nodes.assert_has_the_writes(0)


@pytest.mark.parametrize("names", [["segments/*"], ["segments/*", "manifest"]])
def test_parts_of_a_load_outlive_a_start_that_cannot_read_them(nodes, names):  # noqa: F811
    owned = Owned(nodes, 1)
    with nodes.connect(0) as db:
        # Only a node's first part is named in its manifest.
        for name in "first", "second":
            db.create_table(name, COLUMNS, ["id"]).load(rows(0, 100))
    nodes.kill(0)
    for name in names:
        owned.set_mode(f"data0/{name}", 0)
    owned.start()
    with nodes.connect(0) as db:
        db.create_table("third", COLUMNS, ["id"]).load(rows(0, 1))
        wait_until(lambda: (nodes.folder / "data0" / "manifest").exists())
    nodes.kill(0)
    for name in names:
        owned.set_mode(f"data0/{name.rstrip('*')}*", 0o600)
    owned.start()
    with nodes.connect(0) as db:
        assert ids(db.table("first")) == ids(db.table("second")) == list(range(100))


def test_a_second_manifest_that_cannot_be_read_is_not_replaced(nodes):  # noqa: F811
    owned = Owned(nodes, 1)
    with nodes.connect(0) as db:
        db.create_table("first", COLUMNS, ["id"]).load(rows(0, 10))
    for start in range(2):
        nodes.kill(0)
        owned.set_mode("data0/manifest", 0)
        owned.start()
        if start == 0:
            with nodes.connect(0) as db:
                db.create_table("second", COLUMNS, ["id"]).load(rows(0, 10))
    owned.wait_for("cannot open its data")
    owned.set_mode("data0/manifest*", 0o600)
    with nodes.connect(0) as db:
        assert ids(db.table("first")) == ids(db.table("second")) == list(range(10))


def test_a_folder_that_is_away_for_a_while_loses_nothing(start_cluster):
    cluster = start_cluster(1, flush_interval="2s", scrub_interval="500ms")
    table = cluster.connect().create_table("t", COLUMNS, ["id"])
    flushed = table.write(rows(0, 100)).snapshot
    wait_until(lambda: cluster.status()["trim_epoch"] >= flushed, what="the flush")
    table.write(rows(100, 10))
    folder = Path(cluster.nodes[0]["dir"])
    away = folder.rename(folder.with_name("away"))
    time.sleep(3)
    away.rename(folder)
    assert ids(table) == list(range(110))
    cluster.kill(0)
    cluster.up()
    assert ids(cluster.connect().table("t")) == list(range(110))


@pytest.mark.parametrize("size", [1, 3])
@pytest.mark.parametrize("restarted", [False, True])
def test_segments_that_fail_to_be_read_for_a_while_serve_again(start_cluster, size, restarted):
    unmerged = {"compaction_percent": 1_000_000, **FIXED_RANGES}
    cluster = start_cluster(size, flush_interval="2s", scrub_interval="500ms", **unmerged)
    db = cluster.connect()
    table = db.create_table("t", COLUMNS, ["id"])
    flushed = table.write(rows(0, 100)).snapshot
    wait_until(lambda: cluster.status()["trim_epoch"] >= flushed, what="the flush")
    table.write(rows(100, 10))
    table.load(rows(110, 10))
    files = {}
    for file in cluster.folder.glob("node?/segments/" + "?" * 16):
        with contextlib.suppress(FileNotFoundError):  # It has been merged.
            files[file] = file.read_bytes()
            os.truncate(file, 0)  # Under a mapping, that acts as a disk that fails its reads.
    logs = list(cluster.folder.glob("node?.log"))
    wait_until(lambda: all("is lost" in log.read_text() for log in logs), what="the damage")
    db.create_table("other", COLUMNS, ["id"]).write(rows(0, 1))
    time.sleep(3)  # It saves its manifest.
    if restarted:
        cluster.kill_all()
    for file, contents in files.items():
        with contextlib.suppress(FileNotFoundError), open(file, "r+b") as same:
            same.write(contents)
    cluster.up()
    assert ids(cluster.connect().table("t")) == list(range(120))
