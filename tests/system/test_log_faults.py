"""The commit log on real processes, when disks go back and machines reboot."""

import contextlib
import fcntl
import http.client
import json
import os
import shutil
import subprocess
from pathlib import Path

import chunkwise
import pytest
from live_writes import COLUMNS, LiveWrites, ids, rows
from local_cluster import find_program, is_free, wait_until


def leader_of(cluster):
    address = wait_until(lambda: cluster.status()["log"]["leader"], what="a leader")
    return [node["address"] for node in cluster.nodes].index(address)


def erase_marks(cluster, *nodes):
    for node in nodes:
        shutil.rmtree(cluster.nodes[node]["marks"])


def all_sound(cluster):
    standings = [member["standing"] for member in cluster.status()["log"]["members"]]
    return standings == ["sound"] * cluster.size


def start_without_waiting(cluster):
    cluster.command("up", "--timeout", 1, check=False)


@contextlib.contextmanager
def started(cluster, node, **options):
    """Starts this node alone, where `up` would start them all."""
    # A process that was just killed takes a moment to let go of its port and its folder.
    wait_until(lambda: is_free(int(cluster.nodes[node]["address"].rpartition(":")[2])))
    with contextlib.suppress(FileNotFoundError):
        folder = os.open(cluster.nodes[node]["dir"], os.O_RDONLY)
        fcntl.flock(folder, fcntl.LOCK_EX)
        os.close(folder)
    line = [find_program(), "node", "--credentials", cluster.folder]
    line += ["--dir", cluster.nodes[node]["dir"], "--address", cluster.nodes[node]["address"]]
    line += ["--seed", ",".join(each["address"] for each in cluster.nodes)]
    with subprocess.Popen(line, **options) as process:
        try:
            yield process
        finally:
            process.terminate()


def segment_files(node):
    return list(Path(node["dir"]).glob("segments/" + "?" * 16))


def hundred_writes(table):
    for i in range(100):
        table.write(rows(i, 1))


@pytest.mark.parametrize("rebooted", [False, True])
def test_old_disk_and_lagging_member_with_the_leader_down(start_cluster, tmp_path, rebooted):
    cluster = start_cluster(3)
    table = cluster.connect().create_table("t", COLUMNS, ["id"])
    leader = leader_of(cluster)
    old, lagging = (leader + 1) % 3, (leader + 2) % 3
    cluster.pause(old)
    shutil.copytree(cluster.nodes[old]["dir"], tmp_path / "old")
    cluster.resume(old)
    cluster.kill(lagging)
    hundred_writes(table)

    # `up` starts every node that is not running, so the leader is frozen instead of killed.
    cluster.pause(leader)
    cluster.kill(old)
    shutil.rmtree(cluster.nodes[old]["dir"])
    shutil.copytree(tmp_path / "old", cluster.nodes[old]["dir"])
    if rebooted:
        erase_marks(cluster, old)
    start_without_waiting(cluster)

    wait_until(lambda: "trust-disks" in cluster.status()["log"]["waiting"], what="the reason")
    with pytest.raises(chunkwise.Unavailable):
        ids(table, timeout=3)

    cluster.resume(leader)
    assert ids(cluster.connect().table("t")) == list(range(100))
    wait_until(lambda: all_sound(cluster))
    cluster.kill(leader)
    assert ids(cluster.connect().table("t")) == list(range(100))


def test_power_cut_with_one_disk_gone_back(start_cluster, tmp_path):
    cluster = start_cluster(3)
    table = cluster.connect().create_table("t", COLUMNS, ["id"])
    cluster.pause(0)
    shutil.copytree(cluster.nodes[0]["dir"], tmp_path / "old")
    cluster.resume(0)
    hundred_writes(table)
    cluster.kill_all()
    erase_marks(cluster, 0, 1, 2)
    shutil.rmtree(cluster.nodes[0]["dir"])
    shutil.copytree(tmp_path / "old", cluster.nodes[0]["dir"])
    cluster.up()
    assert ids(cluster.connect().table("t")) == list(range(100))


def test_founder_is_back_first_on_a_disk_from_when_it_was_alone(start_cluster, tmp_path):
    cluster = start_cluster(1)
    cluster.connect().create_table("t", COLUMNS, ["id"])
    cluster.command("down")
    shutil.copytree(cluster.nodes[0]["dir"], tmp_path / "old")
    cluster.command("up", "--nodes", 3)
    hundred_writes(cluster.connect().table("t"))
    cluster.kill(0, 1, 2)
    erase_marks(cluster, 0, 1, 2)
    founder = cluster.nodes[0]
    shutil.rmtree(founder["dir"])
    shutil.copytree(tmp_path / "old", founder["dir"])

    with started(cluster, 0):
        wait_until(lambda: "until it hears from" in cluster.command("status", check=False).stdout)
        with pytest.raises(chunkwise.Unavailable):
            cluster.connect().create_table("fork", COLUMNS, ["id"], timeout=3)
    cluster.command("up")
    assert ids(cluster.connect().table("t")) == list(range(100))


def test_power_cut_with_an_empty_disk_waits_for_the_operator(start_cluster):
    cluster = start_cluster(3)
    hundred_writes(cluster.connect().create_table("t", COLUMNS, ["id"]))
    cluster.kill_all()
    erase_marks(cluster, 0, 1, 2)
    shutil.rmtree(cluster.nodes[0]["dir"])
    start_without_waiting(cluster)
    reason = f"{cluster.nodes[0]['address']} came back with an empty or damaged disk"
    wait_until(lambda: reason in cluster.command("status").stdout, what="the reason")
    cluster.command("trust-disks", "--accept-loss")
    assert ids(cluster.connect().table("t")) == list(range(100))


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_writes_go_on_while_leaders_are_lost(start_cluster, fault):
    cluster = start_cluster(5)
    table = cluster.connect().create_table("t", COLUMNS, ["id"])
    with LiveWrites(cluster, "t", 0) as writes:
        for _ in range(3):
            leader = leader_of(cluster)
            getattr(cluster, fault)(leader)
            before = len(writes.written)
            wait_until(lambda: len(writes.written) > before + 100 and leader_of(cluster) != leader)
            cluster.resume(leader)
            cluster.up()
    assert ids(table) == writes.written


def test_node_that_returns_after_trust_disks_never_joins_with_its_lost_history(start_cluster):
    cluster = start_cluster(3, flush_interval="200ms")
    table = cluster.connect().create_table("t", COLUMNS, ["id"])
    cluster.kill(0)
    hundred_writes(table)
    wait_until((Path(cluster.nodes[2]["dir"]) / "manifest").exists)
    wait_until(lambda: segment_files(cluster.nodes[2]))
    cluster.kill(1, 2)
    erase_marks(cluster, 1, 2)
    shutil.rmtree(cluster.nodes[1]["dir"])
    with started(cluster, 0), started(cluster, 1):
        wait_until(lambda: "empty or damaged" in cluster.command("status", check=False).stdout)
        away = cluster.nodes[2]["address"]
        assert f"{away} does not answer, and may" in cluster.command("status", check=False).stdout
        assert away in cluster.command("trust-disks", "--accept-loss", check=False).stderr
        cluster.command("trust-disks", "--accept-loss", "--gone", away)
        table = cluster.connect().table("t")
        for i in range(200, 400):
            table.write(rows(i, 1))
        for _ in range(2):
            with started(cluster, 2, stdout=subprocess.PIPE, text=True) as returned:
                assert "has lost history" in returned.communicate(timeout=30)[0]
        assert segment_files(cluster.nodes[2])
        assert ids(table) == list(range(200, 400))


@pytest.mark.known_issue("loss-14", raises=AssertionError)
def test_every_copy_of_a_write_goes_back_in_a_reboot(start_cluster, tmp_path):
    cluster = start_cluster(3)
    cluster.connect().create_table("t", COLUMNS, ["id"])
    cluster.kill_all()
    for node in (0, 1):
        shutil.copytree(cluster.nodes[node]["dir"], tmp_path / str(node))
    with started(cluster, 0), started(cluster, 1):
        cluster.connect().table("t").write(rows(0, 1))
    erase_marks(cluster, 0, 1)
    for node in (0, 1):
        shutil.rmtree(cluster.nodes[node]["dir"])
        shutil.copytree(tmp_path / str(node), cluster.nodes[node]["dir"])
    cluster.up()
    assert ids(cluster.connect().table("t")) == [0]


def test_a_client_of_two_nodes_is_shown_no_epoch_that_only_the_voter_has(start_cluster):
    cluster = start_cluster(2)
    old = cluster.connect().create_table("t", COLUMNS, ["id"]).write(rows(0, 1)).snapshot
    wait_until(lambda: all_sound(cluster))
    voter = leader_of(cluster)
    learner = 1 - voter

    def post(node, target, body, **headers):
        link = http.client.HTTPConnection(cluster.nodes[node]["address"], timeout=60)
        with contextlib.closing(link):
            headers["Authorization"] = f"Bearer {cluster.token}"
            link.request("POST", target, json.dumps(body), headers)
            reply = link.getresponse()
            return reply.status, reply.getheader("Chunkwise-Seen"), reply.read()

    read = f"/v1/tables/t/get?snapshot={old}", {"key": [0]}
    assert post(voter, *read)[0] == 200
    cluster.kill(learner)
    change = {"name": "u", "columns": {"id": "int"}, "key": ["id"]}
    assert post(voter, "/v1/tables?timeout=0.1", change)[0] != 200
    status, seen, _ = post(voter, *read)
    assert status == 200 and int(seen.partition(".")[0]) >= old

    cluster.kill(voter)
    erase_marks(cluster, voter)
    shutil.rmtree(cluster.nodes[voter]["dir"])
    with started(cluster, voter), started(cluster, learner):
        wait_until(lambda: "trust-disks" in cluster.command("status", check=False).stdout)
        cluster.command("trust-disks", "--accept-loss")
        assert ids(cluster.connect().table("t")) == [0]
        status, _, text = post(
            learner, "/v1/tables/t/get", {"key": [0]}, **{"Chunkwise-Seen": seen}
        )
        assert status == 200, text
