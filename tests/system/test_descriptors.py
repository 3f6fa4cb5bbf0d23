"""A shortage of file descriptors that has passed leaves no job waiting."""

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
    return sum(place * id for place, id in enumerate(sorted(-r.id for r in records)))


@pytest.mark.parametrize("size", [1, 3])
def test_a_sort_that_lacked_a_descriptor_starts_again(start_cluster, tmp_path, monkeypatch, size):
    flag, library = tmp_path / "flag", tmp_path / "failure.so"
    build = ["clang++-19", "-shared", "-fPIC", f'-DFLAG="{flag}"', "-xc++", "-", "-o", library]
    subprocess.run(build, input=ONE_FAILURE, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    cluster = start_cluster(size)
    table = cluster.connect().create_table("t", COLUMNS, ["id"])
    table.load(rows(0, RECORDS))
    expected = sum(place * (place + 1 - RECORDS) for place in range(RECORDS))
    assert table.run(weighted) == expected
    flag.touch()
    assert table.submit(weighted, timeout=30).result() == expected
    assert not flag.exists()
