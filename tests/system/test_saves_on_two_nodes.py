"""In a cluster of two, an acknowledged change is in the second node's copy of the log."""

import http.client
import json
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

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


def status_of(cluster, method, path, body=None, timeout=2):
    with closing(http.client.HTTPConnection(cluster.nodes[0]["address"], timeout=60)) as link:
        query = f"{'&' if '?' in path else '?'}timeout={timeout}"
        headers = {"Authorization": f"Bearer {cluster.token}"}
        link.request(method, f"/v1/{path}{query}", body and json.dumps(body), headers)
        return json.load(link.getresponse()).get("error", {}).get("code", "done")


def test_no_change_is_acknowledged_while_one_log_has_it(start_cluster):
    cluster = start_cluster(2)
    db = cluster.connect()
    for name in "abc":
        db.create_table(name, {"at": "timestamp", "n": "int"}, "n")
    draft = {"name": "e", "columns": {"n": "int"}, "key": ["n"]}
    assert status_of(cluster, "POST", "tables?draft=1", draft, timeout=30) == "done"
    for user in "ann", "bob", "eve":
        db.users.add(user)
    wait_until(lambda: [m["standing"] for m in db.status()["log"]["members"]] == ["sound"] * 2)
    log = Path(cluster.nodes[1]["dir"], "commit-log")
    log.rename(log.with_name("aside"))
    log.mkdir()
    changes = [
        ("POST", "tables", {"name": "d", "columns": {"n": "int"}, "key": ["n"]}),
        ("DELETE", "tables/a"),
        ("POST", "tables/b/columns", {"name": "more", "type": "int?"}),
        ("POST", "tables/b/retention", {"column": "at", "keep_seconds": 60}),
        ("DELETE", "tables/c/retention"),
        ("POST", "tables/c/presplit?ranges=2", [[1], [2]]),
        ("POST", "users", {"name": "joe"}),
        ("DELETE", "users/ann"),
        ("POST", "users/bob/grant", {"table": "b", "right": "read"}),
        ("POST", "users/eve/revoke", {"id": "all"}),
        ("POST", "drafts/1/publish"),
    ]
    with ThreadPoolExecutor(len(changes)) as pool:
        outcomes = pool.map(lambda change: status_of(cluster, *change), changes)
        assert list(outcomes) == ["OutcomeUnknown"] * len(changes)
    assert status_of(cluster, "POST", "drain", {"address": cluster.nodes[1]["address"]}) == "done"
