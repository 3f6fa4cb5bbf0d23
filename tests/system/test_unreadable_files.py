"""A node destroys nothing that it merely cannot read."""

import contextlib
import os
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import chunkwise
import pytest
from ledgers import FIXED_RANGES
from live_writes import COLUMNS, ids, rows
from local_cluster import wait_until
from test_founding import nodes  # noqa: F401

from chunkwise.command import find_program

SMALL = "--set=node_memory_bytes=700M"
OFTEN = "--set=scrub_interval=500ms"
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


# Syncs in a folder hang while it has a file of that name.
HUNG_SYNCS = r"""
#include <filesystem>
#include <sys/syscall.h>
#include <unistd.h>
extern "C" int fdatasync(int file) {
  namespace fs = std::filesystem;
  std::error_code ignored;
  fs::path path = fs::read_symlink("/proc/self/fd/" + std::to_string(file), ignored);
  for (path.replace_filename("hung"); fs::exists(path, ignored);) usleep(10'000);
  return syscall(SYS_fdatasync, file);
}
"""


class Owned:
    """Nodes that the files' modes apply to."""

    def __init__(self, deployment, size, *options):
        self.nodes, self.all, self.options = deployment, range(size), options
        if os.geteuid() == 0:
            drop = "--bounding-set=-dac_override,-dac_read_search"
            deployment.program = ["setpriv", drop, find_program()]
        self.start("--found")
        deployment.wait_for_voters(3 if size == 3 else 1)
        deployment.write()

    def start(self, *first_options):
        for node in self.all:
            seeds = self.all if len(self.all) > 1 else []
            self.nodes.start(
                node, seeds, SMALL, *self.options, *(first_options if node == 0 else [])
            )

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


@pytest.mark.parametrize("names", [["segments/*"], ["segments/*", "manifest*"]])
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
        owned.set_mode("data0/manifest*", 0)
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
    manifests = {file: file.read_bytes() for file in cluster.folder.glob("node?/manifest")}
    db.create_table("other", COLUMNS, ["id"]).write(rows(0, 1))
    time.sleep(3)  # More than `flush_interval`.
    wait_until(lambda: all(file.read_bytes() != old for file, old in manifests.items()))
    if restarted:
        cluster.kill_all()
    for file, contents in files.items():
        with contextlib.suppress(FileNotFoundError), open(file, "r+b") as same:
            same.write(contents)
    cluster.up()
    assert ids(cluster.connect().table("t")) == list(range(120))


def test_an_intake_folder_whose_files_cannot_be_inspected_is_not_empty(nodes):  # noqa: F811
    owned = Owned(nodes, 1)
    nodes.kill(0)
    owned.set_mode("data0/intake", 0o600)
    owned.start()
    wait_until(lambda: "cannot open its data" in nodes.log(0), 10)
    owned.set_mode("data0/intake", 0o700)
    nodes.assert_has_the_writes(0)


def test_a_node_that_cannot_open_its_data_does_not_stay_the_leader(nodes):  # noqa: F811
    # A holder that is down holds back trimming for four times replace_after.
    owned = Owned(nodes, 3, "--set=flush_interval=1s", "--set=replace_after=2s")
    nodes.kill(*owned.all)
    owned.set_mode("data*/intake", 0)
    owned.start()
    leaders = wait_until(lambda: [n for n in owned.all if "leads the commit log" in nodes.log(n)])
    others = [node for node in owned.all if node != leaders[0]]
    for node in others:
        (nodes.folder / f"data{node}" / "intake").chmod(0o700)
    try:
        with nodes.connect(others[0]) as db:
            written = db.table("t").write(rows(10, 1)).snapshot
            wait_until(lambda: db.status()["log"]["leader"] != nodes.addresses[leaders[0]])
            wait_until(lambda: db.status()["trim_epoch"] >= written)
    finally:
        owned.set_mode("data*/intake", 0o700)


def test_nor_does_one_whose_volume_hangs_at_its_start(nodes, tmp_path):  # noqa: F811
    build = ["clang++-19", "-shared", "-fPIC", "-xc++", "-", "-o", tmp_path / "hang.so"]
    subprocess.run(build, input=HUNG_SYNCS, text=True, check=True)
    owned = Owned(nodes, 3)
    nodes.kill(*owned.all)
    flags = [tmp_path / f"data{node}" / "intake" / "hung" for node in owned.all]
    for flag in flags:
        flag.parent.mkdir(exist_ok=True)
        flag.touch()
        flag.with_name(next(tmp_path.glob("data?/intake/[0-9]*")).name).touch()
    nodes.program = ["env", f"LD_PRELOAD={tmp_path / 'hang.so'}", find_program()]
    owned.start()
    leaders = wait_until(lambda: [n for n in owned.all if "leads the commit log" in nodes.log(n)])
    others = [node for node in owned.all if node != leaders[0]]
    for node in others:
        flags[node].unlink()
    with nodes.connect(others[0]) as db:
        wanted = [nodes.addresses[node] for node in others]
        wait_until(lambda: db.status()["log"]["leader"] in wanted)


def command_through(deployment, addresses, *words):
    line = [find_program(), *words, "--credentials", deployment.folder / "keys"]
    return subprocess.run([*line, "--address", ",".join(addresses)], capture_output=True, text=True)


@pytest.fixture
def first_waits(nodes):  # noqa: F811
    owned = Owned(nodes, 3)
    nodes.kill(0)
    (nodes.folder / "data0" / "segments-is-a-volume").touch()
    nodes.start(0, owned.all, SMALL)
    wait_until(lambda: "is not mounted" in nodes.log(0))
    nodes.assert_has_the_writes(1)
    return nodes


def test_a_command_leaves_a_node_that_cannot_open_its_data(first_waits):
    # It starts with either address.
    for _ in range(8):
        done = command_through(first_waits, first_waits.addresses[:2], "describe", "t")
        assert done.returncode == 0, done.stderr


def test_such_a_node_does_not_say_that_its_cluster_is_not_serving(first_waits):
    assert (
        "not serving"
        not in command_through(first_waits, first_waits.addresses[:1], "status").stdout
    )


def test_the_status_through_such_a_node_is_that_of_its_cluster(first_waits):
    def status():
        return command_through(first_waits, first_waits.addresses[:1], "status").stdout

    text = wait_until(lambda: "is serving" in (text := status()) and text)
    assert "is not mounted" in text and "table t:" in text
    with first_waits.connect(1) as db:
        db._transport.add_nodes(first_waits.addresses)
        assert all(db.status()["serving"] is not None for _ in range(6))
    first_waits.kill(1, 2)
    assert "not serving" in status()


def test_a_command_leaves_such_a_node_after_an_outage_of_the_others(first_waits):
    first_waits.kill(1, 2)
    with ThreadPoolExecutor(1) as pool:
        done = pool.submit(command_through, first_waits, first_waits.addresses, "describe", "t")
        time.sleep(18)
        for node in 1, 2:
            first_waits.start(node, range(3), SMALL)
        assert done.result().returncode == 0


@pytest.mark.parametrize("name", ["intake", "segments", "commit-log"])
def test_a_link_to_a_volume_that_is_away_is_not_a_missing_file(nodes, tmp_path, name):  # noqa: F811
    owned = Owned(nodes, 1)
    with nodes.connect(0) as db:
        db.create_table("loaded", COLUMNS, ["id"]).load(rows(0, 10))
    nodes.kill(0)
    (tmp_path / "data0" / name).rename(tmp_path / "away")
    (tmp_path / "data0" / name).symlink_to(tmp_path / "volume")
    owned.start()
    wait_until(lambda: "cannot follow" in nodes.log(0), 10)
    (tmp_path / "away").rename(tmp_path / "volume")
    nodes.assert_has_the_writes(0)


@pytest.mark.parametrize(
    "size, pattern",
    [(1, "intake/*"), (1, "segments/*"), (1, "manifest*"), (1, "**/*"), (3, "**/*")],
)
def test_tables_come_back_without_a_restart(nodes, size, pattern):  # noqa: F811
    owned = Owned(nodes, size, OFTEN, "--set=flush_interval=2s")
    with nodes.connect(0) as db:
        table = db.table("t")
        flushed = table.write(rows(10, 10)).snapshot
        wait_until(lambda: db.status()["trim_epoch"] >= flushed, what="the flush")
        table.load(rows(20, 10))
        table.write(rows(30, 10))
    nodes.kill(*owned.all)

    def set_mode(mode):
        for file in nodes.folder.glob(f"data?/{pattern}"):
            with contextlib.suppress(FileNotFoundError):
                if file.is_file():
                    file.chmod(mode)

    set_mode(0)
    owned.start()
    owned.wait_for("must be copied again" if pattern != "segments/*" else "is lost")
    time.sleep(3)
    set_mode(0o600)
    set_mode(0o600)  # A manifest may have been renamed meanwhile.
    with nodes.connect(0) as db:
        assert [row["id"] for row in db.table("t").scan(timeout=20)] == list(range(40))


def test_an_intake_file_that_reads_short_for_a_while_is_kept(start_cluster):
    cluster = start_cluster(1, flush_interval="600s", scrub_interval="200ms")
    cluster.connect().create_table("t", COLUMNS, ["id"]).write(rows(0, 100))
    (file,) = cluster.folder.glob("node1/intake/*")
    contents = file.read_bytes()
    os.truncate(file, 0)
    time.sleep(3)
    with open(file, "r+b") as same:
        same.write(contents)
    cluster.kill(0)
    cluster.up()
    assert ids(cluster.connect().table("t")) == list(range(100))


def test_an_intake_file_that_comes_back_after_a_start_is_read(start_cluster, tmp_path):
    cluster = start_cluster(1, flush_interval="600s", scrub_interval="200ms")
    cluster.connect().create_table("t", COLUMNS, ["id"]).write(rows(0, 100))
    cluster.kill(0)
    (file,) = cluster.folder.glob("node1/intake/*")
    shutil.move(file, tmp_path / "away")
    cluster.up()
    shutil.move(tmp_path / "away", file.with_name("back"))
    file.with_name("back").rename(file)
    table = cluster.connect().table("t")
    table.write(rows(100, 10))
    assert [row["id"] for row in table.scan(timeout=20)] == list(range(110))


def test_an_intake_file_that_comes_back_is_read_without_a_write(start_cluster, tmp_path):
    cluster = start_cluster(1, flush_interval="600s", scrub_interval="200ms")
    cluster.connect().create_table("t", COLUMNS, ["id"]).write(rows(0, 100))
    cluster.kill(0)
    (file,) = cluster.folder.glob("node1/intake/*")
    file.rename(tmp_path / "away")
    cluster.up()
    table = cluster.connect().table("t")
    (tmp_path / "away").rename(file)
    assert [row["id"] for row in table.scan(timeout=20)] == list(range(100))


@pytest.mark.parametrize("name", ["intake", "segments"])
def test_nothing_is_written_where_a_volume_in_the_folder_was(start_cluster, tmp_path, name):
    cluster = start_cluster(1, flush_interval="600s")
    cluster.command("down")
    volume, point = tmp_path / "volume", Path(cluster.nodes[0]["dir"], name)
    volume.mkdir()
    point.mkdir(exist_ok=True)
    mount, unmount = ["mount", "--bind", volume, point], ["umount", "--lazy", point]
    if subprocess.run(mount).returncode:
        pytest.skip("this user cannot mount a folder")
    try:
        cluster.up()
        table = cluster.connect().create_table("t", COLUMNS, ["id"])
        add = table.write if name == "intake" else table.load
        add(rows(0, 10))
        subprocess.run(unmount, check=True)
        for number in range(2):
            with pytest.raises(chunkwise.Error):
                add(rows(number, 1), timeout=3)
        assert list(point.iterdir()) == []
        subprocess.run(mount, check=True)
        add(rows(10, 1))
        cluster.kill(0)
        cluster.up()
        assert ids(cluster.connect().table("t")) == list(range(11))
    finally:
        subprocess.run(unmount)


@pytest.mark.parametrize("name", ["intake", "segments"])
@pytest.mark.parametrize("comes_back", [True, False], ids=["mounted", "copied"])
def test_a_start_waits_for_a_volume_in_the_folder(nodes, tmp_path, name, comes_back):  # noqa: F811
    volume, point = tmp_path / "volume", tmp_path / "data0" / name
    volume.mkdir()
    point.mkdir(parents=True)
    mount, unmount = ["mount", "--bind", volume, point], ["umount", "--lazy", point]
    owned = Owned(nodes, 1)
    nodes.kill(0)
    shutil.copytree(point, volume, dirs_exist_ok=True)
    if subprocess.run(mount).returncode:
        pytest.skip("this user cannot mount a folder")
    try:
        owned.start()
        with nodes.connect(0) as db:
            db.table("t").load(rows(10, 10))
            db.table("t").write(rows(20, 10))
        nodes.kill(0)
        subprocess.run(unmount, check=True)
        owned.start()
        owned.wait_for(f"{name} is not mounted")
        if comes_back:
            subprocess.run(mount, check=True)
        else:
            shutil.copytree(volume, point, dirs_exist_ok=True)
            Path(f"{point}-is-a-volume").unlink()
        with nodes.connect(0) as db:
            assert ids(db.table("t")) == list(range(30))
    finally:
        subprocess.run(unmount)


@pytest.mark.parametrize("stand_in", [False, True])
def test_nothing_is_written_where_a_folder_was(start_cluster, stand_in):
    cluster = start_cluster(1)
    table = cluster.connect().create_table("t", COLUMNS, ["id"])
    table.write(rows(0, 10))
    folder = Path(cluster.nodes[0]["dir"])
    away = folder.rename(folder.with_name("away"))
    if stand_in:
        folder.mkdir()  # As under a mount point.
    for number in range(2):
        with contextlib.suppress(chunkwise.Error):  # It is audited.
            table.run(chunkwise.Source("def f(t): return 1", "f"), timeout=2)
        with pytest.raises(chunkwise.Error):
            table.write(rows(number, 1), timeout=2)
    assert list(folder.iterdir()) == [] if stand_in else not folder.exists()
    away.rename(folder)
    table.write(rows(10, 1))
    cluster.kill(0)
    cluster.up()
    assert ids(cluster.connect().table("t")) == list(range(11))


def test_down_stops_a_cluster_that_was_moved_but_not_one_that_was_copied(start_cluster, tmp_path):
    cluster = start_cluster(1)

    def run(command, folder):
        line = [find_program(), command, "--dir", folder]
        return subprocess.run(line, capture_output=True, text=True, timeout=60)

    (tmp_path / "copy" / "node1").mkdir(parents=True)
    shutil.copy(cluster.folder / "cluster.json", tmp_path / "copy")
    assert run("down", tmp_path / "copy").returncode == 0
    assert cluster.is_running(0)
    moved = cluster.folder.rename(f"{cluster.folder}-moved")
    try:
        refused, stopped = run("up", moved), run("down", moved)
    finally:
        moved.rename(cluster.folder)
    assert stopped.returncode == 0 and not cluster.is_running(0)
    assert "was moved while its nodes ran" in refused.stderr
