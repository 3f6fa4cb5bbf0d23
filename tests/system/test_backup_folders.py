"""No backup is lost in a folder that machines share without its locks."""

import contextlib
import os
import signal
import subprocess
from pathlib import Path

import pytest
from chunkwise.command import find_program
from local_cluster import wait_until
from test_backups import check_restore, listed, make_table, rows
from test_full_disks import small_disk

# Every lock gives LOCK_ERROR, and a mount without locks has no links either.
# A command stops itself when it first reaches the step STOP_AT.
OWN_LOCKS = """
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int flock(int file, int how) { return (errno = LOCK_ERROR) ? -1 : 0; }
static void reach(const char* step) {
  static int has_stopped;
  if (!strcmp(getenv("STOP_AT"), step) && !has_stopped++) raise(SIGSTOP);
}
int open(const char* path, int flags, ...) {
  if (flags & (O_TRUNC | O_EXCL) && strstr(path, "catalog.json")) reach("write");
  return openat(AT_FDCWD, path, flags, 0600);
}
int link(const char* from, const char* to) {
  reach("link");
  return LOCK_ERROR ? (errno = EPERM, -1) : linkat(AT_FDCWD, from, AT_FDCWD, to, 0);
}
int rename(const char* from, const char* to) {
  static __thread int has_listed;
  if (strstr(to, "catalog.json")) reach(has_listed ? "finish" : "replace");
  if (renameat(AT_FDCWD, from, AT_FDCWD, to) != 0) return -1;
  if (strstr(to, ".list") && !has_listed++) reach("listed");
  return 0;
}
"""


@pytest.fixture(params=["ENOLCK", "0"], ids=["no locks", "local locks"])
def run(request, tmp_path):
    library = tmp_path / "locks.so"
    build = ["clang-19", "-shared", "-fPIC", f"-DLOCK_ERROR={request.param}", "-xc", "-", "-o"]
    subprocess.run([*build, library], input=OWN_LOCKS, text=True, check=True)

    def start(*words, stop_at=""):
        variables = {**os.environ, "LD_PRELOAD": str(library), "STOP_AT": stop_at}
        command = stack.enter_context(subprocess.Popen([find_program(), *words], env=variables))
        stack.callback(command.kill)
        if stop_at:
            wait_until(lambda: ") T " in Path(f"/proc/{command.pid}/stat").read_text())
        else:
            assert command.wait(120) == 0
        return command

    with contextlib.ExitStack() as stack:
        yield start


def wake(command):
    command.send_signal(signal.SIGCONT)
    return command.wait(120)


@pytest.mark.parametrize("step", ["write", "replace"])
def test_a_command_that_wakes_undoes_no_later_backup(start_cluster, tmp_path, run, step):
    cluster, place = start_cluster(1), tmp_path / "backups"
    make_table(cluster.connect(), ranges=1)
    backup = "backup", place, "--dir", cluster.folder
    paused = run(*backup, stop_at=step)
    for _ in range(2):
        run(*backup)
    before = listed(cluster, place)
    wake(paused)
    assert len(before) == 2 and listed(cluster, place)[:2] == before
    check_restore(cluster, place, "--backup=2")


@pytest.mark.parametrize("step", ["link", "replace"])
def test_a_command_that_wakes_undoes_no_backup_of_0_4(start_cluster, tmp_path, run, step):
    """0.4 writes each file by way of its partial file, and removes no drafts."""
    cluster, place, ahead = start_cluster(1), tmp_path / "backups", tmp_path / "ahead"
    make_table(cluster.connect(), ranges=1)
    for _ in range(2):
        cluster.command("backup", ahead)
    paused = run("backup", place, "--dir", cluster.folder, stop_at=step)
    for file in ahead.iterdir():
        partial = place / f"{file.name}.partial~"
        partial.write_bytes(file.read_bytes())
        partial.replace(place / file.name)
    before = listed(cluster, place)
    wake(paused)
    assert len(before) == 2 and listed(cluster, place)[:2] == before
    check_restore(cluster, place, "--backup=2")


def test_a_command_of_0_4_that_wakes_has_no_catalog_left_to_rename(start_cluster, tmp_path):
    cluster, place = start_cluster(1), tmp_path / "backups"
    make_table(cluster.connect(), ranges=1)
    cluster.command("backup", place)
    partial = place / "catalog.json.partial~"
    partial.write_bytes((place / "catalog.json").read_bytes())
    cluster.command("backup", place)
    assert not partial.exists()


@pytest.mark.parametrize(
    "run, step", [("ENOLCK", "listed"), ("0", "listed"), ("0", "finish")], indirect=["run"]
)
def test_no_backup_finishes_without_pages_that_made_room(start_cluster, tmp_path, run, step):
    cluster, place = start_cluster(1), tmp_path / "backups"
    table = make_table(cluster.connect(), ranges=1)
    backup = "backup", place, "--dir", cluster.folder
    place.mkdir()
    with small_disk(place, "2m"):
        run(*backup)
        table.write(rows(range(400), [20]))
        paused = run(*backup, stop_at=step)
        with pytest.raises(OSError, match="No space"):
            (place / "another program's").write_bytes(bytes(2 << 20))
        removal = run("backups", "remove", place, stop_at="replace")
        removal.kill()
        (place / "another program's").unlink()
        if wake(paused) != 0:
            run(*backup)
        check_restore(cluster, place)
        assert {file.name for file in place.glob("catalog.json.*")} == {"catalog.json.lock"}
