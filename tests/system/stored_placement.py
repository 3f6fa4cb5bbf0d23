"""Writes a cluster folder whose ranges are placed only by commands that are still in its log.

    PYTHONPATH=python python3 tests/system/stored_placement.py tests/system/stored_placements/NAME

A build that replayed those to other holders would drop the only copies. The nodes make a full cell
and one that is too small to hold a range; with fewer, several rules give the same holders.
Its secret and token guard nothing.
"""

import shutil
import sys
import tempfile
from pathlib import Path

from local_cluster import wait_until
from stored_cluster import at_the_addresses, prepare, write_cluster_file

ADDRESSES = [f"127.0.8.{node}:2500" for node in range(1, 16)]
SETTINGS = {"cell_size": 13, "workers": 1}
RANGES = 15
TABLES = {"cut": range(RANGES * 4), "small": range(3), "another": range(5)}


def fill(cluster):
    prepare(cluster, ADDRESSES)
    cluster.settings = SETTINGS | {"flush_interval": "100ms"}
    cluster.up()
    db = cluster.connect()
    for name, ids in TABLES.items():
        table = db.create_table(name, {"id": "int"}, "id")
        if name == "cut":
            assert table.presplit([{"id": i} for i in ids[::4]], total_bytes=1 << 60) == RANGES
        table.write([{"id": i} for i in ids])
    wait_until(lambda: not any(cluster.folder.glob("node*/intake/*")), what="the flush")
    cluster.kill_all()


def main(target):
    with at_the_addresses(tempfile.mkdtemp(), ADDRESSES) as cluster:
        fill(cluster)
        ignored = shutil.ignore_patterns("*.log", "*.key", "audit", "reserve")
        shutil.copytree(cluster.folder, target, ignore=ignored)
    write_cluster_file(target, True, ADDRESSES)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
