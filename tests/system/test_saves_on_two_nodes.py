"""In a cluster of two, an acknowledged save is in the second node's copy of the log."""

import shutil
import subprocess

from local_cluster import wait_until
from test_founding import nodes  # noqa: F401

import chunkwise
from chunkwise.command import find_program

SET = "--set=flush_interval=200ms", "--set=node_memory_bytes=700M"
JOB = chunkwise.Source("def f(t):\n    return {r.k + 100: r.v for r in t}", "f")


def test_an_acknowledged_save_survives_the_voters_disk(nodes, tmp_path, monkeypatch):  # noqa: F811
    # The client knows only the address that it is given, as with curl.
    monkeypatch.setattr(chunkwise.transport.Transport, "learn_nodes", lambda *_: None)
    nodes.start(0, [0, 1], "--found", *SET)
    nodes.start(1, [0, 1], *SET)
    wait_until(lambda: [m["standing"] for m in nodes.members(1)] == ["sound"] * 2)
    log = tmp_path / "data1" / "commit-log"
    with nodes.connect(0) as db:
        source, _ = (db.create_table(name, {"k": "int", "v": "int"}, "k") for name in "st")
        source.write([{"k": k, "v": k} for k in range(10)])
        source.run(JOB)
        wait_until(lambda: db.status()["ranges_short_of_copies"] == 0)
        log.rename(tmp_path / "log")  # Its log can no longer be written.
        log.mkdir()
        try:
            acknowledged = source.save(JOB, to="t", mode="append", columns=["k", "v"], timeout=8)
        except chunkwise.OutcomeUnknown:
            acknowledged = 0
    nodes.power_off(0, 1)
    log.rmdir()
    (tmp_path / "log").rename(log)
    shutil.rmtree(tmp_path / "data0")
    nodes.start(0, [0, 1], *SET)
    nodes.start(1, [0, 1], *SET)
    trust = [find_program(), "trust-disks", "--accept-loss", "--address", nodes.addresses[1]]
    trust += ["--credentials", tmp_path / "keys"]
    wait_until(lambda: all("starting at" in nodes.log(node) for node in (0, 1)))
    wait_until(lambda: subprocess.run(trust) and "leads the commit log" in nodes.log(1))
    with nodes.connect(1) as db:
        assert len(list(db.table("t").scan())) >= acknowledged
