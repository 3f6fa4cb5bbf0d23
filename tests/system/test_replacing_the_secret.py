"""The procedure of docs/operations/operations.md for a secret or token that has leaked."""

import itertools
import re
import shutil
import subprocess
from pathlib import Path

import pytest
from detached import ask
from local_cluster import free_ports, wait_until

import chunkwise
from chunkwise.command import find_program


def total(rows):
    return sum(r.n for r in rows)


def test_the_data_and_rights_stay_and_nothing_old_works(start_cluster, tmp_path):
    cluster = start_cluster(3)
    db = cluster.connect()
    db.create_table("t", {"n": "int"}, "n").write([{"n": n} for n in range(4)])
    tokens = [cluster.command("user", "add", "ann").stdout.strip()]
    db.users.grant("ann", "read", "t")
    for _ in range(2):
        tokens.append(cluster.token)
        shutil.copy(cluster.folder / "secret", tmp_path)
        cluster.command("down")
        cluster.command("replace-secret")
        cluster.up()
        assert cluster.connect().table("t").run(total) == 6
        for token in tokens:
            with pytest.raises(chunkwise.Denied):
                chunkwise.connect(cluster.folder, token=token).tables()
        cluster.command("token", "revoke", "ann", "all")
        tokens.append(cluster.command("token", "add", "ann").stdout.strip())
        assert chunkwise.connect(cluster.folder, token=tokens[-1]).table("t").run(total) == 6

    log = tmp_path / "old.log"
    line = [find_program(), "node", "--dir", tmp_path / "old", "--credentials", tmp_path]
    line += ["--address", f"127.0.0.1:{free_ports(1)[0]}", "--seed", cluster.nodes[0]["address"]]
    with log.open("w") as output, subprocess.Popen(line, stdout=output, stderr=output) as old:
        try:
            logs = log, cluster.folder / "node1.log"
            wait_until(lambda: any("cluster's secret" in each.read_text() for each in logs), 20)
        finally:
            old.kill()
    assert len(cluster.status()["nodes"]) == 3


def test_a_rotation_fails_no_write_and_shuts_out_whoever_has_only_the_old_secret(start_cluster):
    cluster = start_cluster(4)
    with cluster.connect() as db:
        db.create_table("t", {"n": "int"}, "n")
        table = chunkwise.connect(cluster.folder, token=db.users.add("ann", admin=True)).table("t")
    old, numbers = cluster.token, itertools.count()

    def log_of(node):
        return (cluster.folder / f"node{node + 1}.log").read_text()

    def take_step(nodes):
        said = re.search(r'logs "(.*)"', cluster.command("rotate-secret").stdout)[1]
        for node in nodes:
            cluster.hang_up(node)
            wait_until(lambda: f'{said}"' in log_of(node))
            table.write([{"n": (last := next(numbers))}])
            assert table.run(total) == sum(range(last + 1))

    take_step(range(4))
    assert chunkwise.connect(cluster.folder, token=old).tables()
    take_step(range(4))
    assert not any("cluster's secret" in log_of(node) for node in range(4))
    with pytest.raises(chunkwise.Denied):
        chunkwise.connect(cluster.folder, token=old).tables()
    assert cluster.connect().tables()

    take_step(range(3))
    take_step(range(3))
    wait_until(lambda: "cluster's secret" in log_of(3) + log_of(0))
    cluster.hang_up(3)
    wait_until(lambda: "keeps the secrets that it had" in log_of(3))
    cluster.kill(3)
    cluster.up()
    wait_until(lambda: all(node["up"] for node in cluster.status()["nodes"]))


def test_a_node_that_missed_the_second_step_ends_the_old_token_too(start_cluster):
    cluster = start_cluster(3)
    old = cluster.token

    def refuses_old_token(node):
        reply = ask(cluster, node, "POST", "/v1/users", {"name": "x", "admin": True}, token=old)
        return reply.get("error", {}).get("code") == "Denied"

    cluster.command("down")
    cluster.command("rotate-secret")
    first_step = (cluster.folder / "secret").read_text()
    cluster.command("rotate-secret")
    cluster.up()
    cluster.kill(1)
    (cluster.folder / "secret").write_text(first_step)
    cluster.up()
    assert refuses_old_token(1)
    cluster.hang_up(1)
    wait_until(lambda: "secrets in force" in (cluster.folder / "node2.log").read_text())
    assert refuses_old_token(1)

    # Now no node has the newest file.
    wait_until(Path(cluster.nodes[1]["dir"], "outdated-secrets").exists)
    cluster.kill_all()
    cluster.up()
    wait_until(lambda: all(node["up"] for node in cluster.status()["nodes"]))
    assert all(map(refuses_old_token, range(3)))
