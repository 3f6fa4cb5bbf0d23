"""What should hold, and does not yet: see docs/known-issues.md."""

import os
import signal
import subprocess

import pytest
from local_cluster import LocalCluster, find_program, node_environment, wait_until

import chunkwise


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(1, node_memory_bytes="1G", hold_above=100)
    cluster.connect().create_table("t", {"n": "int"}, "n").write({"n": n} for n in range(2000))
    return cluster


def is_accepted(cluster, token):
    try:
        with chunkwise.connect(cluster.folder, token=token) as db:
            db.tables()
    except chunkwise.Denied:
        return False
    return True


@pytest.mark.known_issue("hole-1023", raises=AssertionError)
def test_a_revoked_token_leaves_no_access_through_one_that_it_made(cluster):
    users = cluster.connect().users
    with chunkwise.connect(cluster.folder, token=users.add("ann")) as ann:
        (leaked,) = ann.users.list()[0].tokens
        made = ann.users.add_token("ann", "spare")
    users.revoke_token("ann", leaked["id"])
    assert not is_accepted(cluster, made)


@pytest.mark.known_issue("hole-1024", raises=AssertionError)
def test_a_scan_of_a_whole_table_is_audited(cluster):
    db = cluster.connect()
    with chunkwise.connect(cluster.folder, token=db.users.add("ann")) as ann:
        db.users.grant("ann", "read", "t")
        list(ann.table("t").scan())
    assert db.audit(user="ann", table="t")


def answers(cluster):
    try:
        cluster.metrics(0)
    except ConnectionError:
        wait_until(lambda: not cluster.is_running(0), what="the node's end")
        return False
    return True


@pytest.mark.known_issue("promise-1041", raises=AssertionError)
def test_a_node_outlives_a_hangup(tmp_path):
    cluster = LocalCluster(tmp_path / "cluster", 1, {})
    # Under `nohup` the node would inherit that the signal is ignored.
    line = ["env", "--default-signal=HUP", find_program(), "up", "--nodes=1"]
    line += ["--set=node_memory_bytes=1G", "--dir", cluster.folder]
    try:
        subprocess.run(line, check=True, capture_output=True, env=node_environment())
        os.kill(cluster.nodes[0]["pid"], signal.SIGHUP)
        assert answers(cluster)
    finally:
        cluster.destroy()
