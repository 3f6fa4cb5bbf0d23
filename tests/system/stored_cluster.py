"""Writes a small cluster folder that later versions must still read, and says what it holds.

    PYTHONPATH=python python3 tests/system/stored_cluster.py tests/system/stored/NAME

Add a folder whenever a released format changes, and keep the older ones. Its secret, key and
tokens guard nothing.
"""

import contextlib
import fcntl
import json
import secrets
import shutil
import sys
import tempfile
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from pathlib import Path

from local_cluster import LocalCluster, wait_until

# The log knows nodes by their addresses. No other test listens on this part of the loopback net.
ADDRESSES = [f"127.0.7.{node}:7400" for node in (1, 2, 3)]
COLUMNS = {
    "account": "str",
    "n": "int",
    "usd": "float",
    "fee": "decimal",
    "at": "timestamp",
    "declined": "bool",
    "memo": "str?",
    "blob": "bytes",
    "large": "int?",
}


def record(i, version=0):
    return {
        "account": f"é{i % 37:03}",
        "n": i - 100,
        "usd": (i * 7919 % 1000 + version) / 7,
        "fee": Decimal(i % 500).scaleb(-2),
        "at": datetime(2026, 1, 1, tzinfo=UTC) + timedelta(seconds=i, microseconds=version),
        "declined": i % 11 == 0,
        "memo": f"a memo that is long enough to be compressed, number {i}" if i % 3 else None,
        "blob": bytes([i % 5, 255]),
        "large": i * (2**52 + 1) if i % 2 else None,
    }


LOADED = [record(i) for i in range(1000)]
FLUSHED = [record(i, 1) for i in range(0, 1200, 10)]
DELETED = [(each["account"], each["n"]) for each in LOADED[::13]]
UNFLUSHED = [record(i, 2) | {"label": f"late {i}"} for i in range(0, 1300, 50)]


def expected_records(unflushed=UNFLUSHED):
    latest = {(each["account"], each["n"]): each for each in LOADED + FLUSHED}
    for key in DELETED:
        del latest[key]
    latest |= {(each["account"], each["n"]): each for each in unflushed}
    return [latest[key] for key in sorted(latest)]


@contextlib.contextmanager
def at_the_addresses(folder, addresses=ADDRESSES):
    """A cluster that is not up yet, on machines that have just booted."""
    with open(Path(tempfile.gettempdir(), "chunkwise-stored-cluster.lock"), "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        cluster = LocalCluster(folder, len(addresses), {})
        try:
            yield cluster
        finally:
            marks = [node["marks"] for node in cluster.nodes if "marks" in node]
            cluster.destroy()
            for each in marks:
                shutil.rmtree(each, ignore_errors=True)


def write_cluster_file(folder, founded, addresses=ADDRESSES):
    nodes = [{"pid": 0, "dir": f"node{i + 1}", "address": at} for i, at in enumerate(addresses)]
    described = {"version": 1, "founded": founded, "settings": [], "nodes": nodes}
    (folder / "cluster.json").write_text(json.dumps(described, indent=2) + "\n")


def prepare(cluster, addresses=ADDRESSES):
    cluster.command("init")
    for certificate in cluster.folder.glob("*.pem"):  # It would expire.
        certificate.unlink()
    write_cluster_file(cluster.folder, False, addresses)


def fill(cluster, target):
    prepare(cluster)
    cluster.settings = {"flush_interval": "100ms"}
    cluster.up()
    db = cluster.connect()
    table = db.create_table("payments", COLUMNS, ("account", "n"))
    table.presplit([{"account": f"é{i:03}", "n": 0} for i in (0, 20)], total_bytes=1 << 60)
    table.load(LOADED)
    table.write(FLUSHED)
    table.delete(DELETED)
    (target / "reader.token").write_text(db.users.add("reader", days=0) + "\n")
    db.users.grant("reader", "read", "payments")
    table.run(len)
    wait_until(lambda: not any(cluster.folder.glob("node*/intake/*")), what="the flush")
    cluster.command("backup", target / "backup")
    (target / "backup.key").write_text(secrets.token_hex(32) + "\n")
    cluster.command("backup", target / "encrypted-backup", "--key-file", target / "backup.key")

    # What follows is only in the commit log and in intake chunks.
    cluster.command("down")
    cluster.settings = {"flush_interval": "1h"}
    cluster.up()
    cluster.command("add-column", "payments", "label", "str?")
    cluster.connect().table("payments").write(UNFLUSHED)
    cluster.kill_all()


def main(target):
    target.mkdir(parents=True)
    with at_the_addresses(tempfile.mkdtemp()) as cluster:
        fill(cluster, target)
        left_out = shutil.ignore_patterns("*.log", "*.key", "reserve")
        shutil.copytree(cluster.folder, target / "cluster", ignore=left_out)
    write_cluster_file(target / "cluster", founded=True)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
