"""A repair does not bring erased records back from a node that has missed their purge."""

import shutil
import subprocess

import pytest
from detached import follower
from local_cluster import wait_until
from test_erasing import files_with, let_segments_stick
from test_purge_faults import QUICK, ask, folder_of, make_people

# A node cannot begin a segment while its folder has a file named `full`.
NO_NEW_SEGMENTS = r"""
#include <cerrno>
#include <string>
#include <sys/syscall.h>
#include <linux/fcntl.h>
#include <unistd.h>
extern "C" int open(const char* name, int flags, int mode) {
  const std::string path = name;
  const size_t at = flags & O_CREAT ? path.find("/segments/") : path.npos;
  if (at != path.npos && access((path.substr(0, at) + "/full").c_str(), F_OK) == 0)
    return errno = EIO, -1;
  return syscall(SYS_openat, AT_FDCWD, name, flags, mode);
}
"""
NAMES = [f"people{n}" for n in range(8)]  # Each repair draws its source.


@pytest.mark.parametrize("sources", ["one has purged", "none has"])
def test_a_repair_copies_no_erased_record(start_cluster, tmp_path, monkeypatch, sources):
    build = ["clang++-19", "-shared", "-fPIC", "-xc++", "-", "-o", tmp_path / "full.so"]
    subprocess.run(build, input=NO_NEW_SEGMENTS, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(tmp_path / "full.so"), prepend=" ")
    let_segments_stick(tmp_path, monkeypatch)
    cluster = start_cluster(**QUICK | {"replace_after": "10min"})
    behind = follower(cluster)
    sound, repaired = (node for node in range(3) if node != behind)
    address = cluster.nodes[behind]["address"]

    def segments(node, text):
        return files_with(folder_of(cluster, node) / "segments", text)

    def purges():
        return [ask(cluster, "GET", f"{name}/purge", node=sound) for name in NAMES]

    def is_done_by_others(purge):
        return all(wait.startswith(address) for wait in purge.get("waiting", ["?"]))

    for name in NAMES:
        make_people(cluster, name).delete(prefix=f"mia_of_{name}")
    cluster.connect().create_table("other", {"id": "int"}, "id").purge()  # So that all is flushed.
    (folder_of(cluster, behind) / "full").touch()
    for name in NAMES:
        assert "error" not in ask(cluster, "POST", f"{name}/purge?wait=false", node=sound)
    wait_until(lambda: all(map(is_done_by_others, purges())))
    cluster.pause(behind)
    wait_until(lambda: all(purge.get("done") for purge in purges()))

    cluster.resume(behind)
    for node in [repaired, sound] if sources == "none has" else [repaired]:
        cluster.kill(node)
        shutil.rmtree(folder_of(cluster, node) / "segments")
    if sources == "none has":  # Or it might copy and purge first, and be a sound source again.
        (folder_of(cluster, sound) / "full").touch()
    (folder_of(cluster, repaired) / "stuck").touch()
    cluster.command("up", "--timeout=6", check=False)
    wait_until(lambda: len(segments(repaired, "bob")) >= len(NAMES))
    assert segments(behind, "mia_of_")
    assert not segments(repaired, "mia_of_")
