"""Late writes, rights that are lowered under a write, and retention under a wrong clock."""

import contextlib
import http.client
import json
import shutil
import ssl
import subprocess
import time
from datetime import UTC, datetime, timedelta

import pytest
from ledgers import connect_through
from local_cluster import free_ports, wait_until
from test_founding import nodes  # noqa: F401

import chunkwise

CLOCK_A_YEAR_AHEAD = """
#include <time.h>
time_t time(time_t* out) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  now.tv_sec += 365 * 86400;
  if (out) *out = now.tv_sec;
  return now.tv_sec;
}
"""


def begin_write(cluster, rows, query="", token=None):
    link = http.client.HTTPConnection(cluster.nodes[0]["address"], timeout=60)
    headers = {"Authorization": f"Bearer {token or cluster.token}"}
    link.request("POST", f"/v1/tables/t/write?{query}", json.dumps(rows), headers)
    return link


def status_of(link):
    with contextlib.closing(link):
        return link.getresponse().status


def test_a_late_first_attempt_that_does_not_say_its_age_is_not_applied_again(start_cluster):
    cluster = start_cluster(1, max_writers=4)
    table = cluster.connect().create_table("t", {"key": "int", "value": "int"}, "key")

    def write(value, query):
        return status_of(begin_write(cluster, [{"key": 1, "value": value}], query))

    def dated(writer):
        snapshot = table.write([{"key": 2, "value": 0}]).snapshot
        return f"writer={writer}&sequence=1&first_tried_after={snapshot}"

    assert write(1, "writer=1&sequence=1") == 200
    for writer in range(2, 8):
        assert write(writer, dated(writer)) == 200
    assert write(1, "writer=1&sequence=1") != 200
    assert table.get(1).value == 7
    # A writer that the log knows need not say it, and nor need a request that names none.
    assert [write(8, "writer=7&sequence=2"), write(9, "")] == [200, 200]


def test_a_write_that_waits_does_not_commit_after_its_right_has_gone(start_cluster):
    cluster = start_cluster(1, seal_interval="3s")
    db = cluster.connect()
    table = db.create_table("t", {"n": "int"}, "n")
    token = db.users.add("ann")
    db.users.grant("ann", "write", "t")
    # Writes that come together make the next ones wait for the interval.
    list(map(status_of, [begin_write(cluster, [{"n": 0}]) for _ in range(20)]))
    waiting = begin_write(cluster, [{"n": 1}], token=token)
    db.users.grant("ann", "read", "t")
    was_there = table.get(1)
    status_of(waiting)
    assert table.get(1) == was_there


def test_a_write_that_waits_does_not_commit_after_its_token_has_gone(start_cluster):
    cluster = start_cluster(1, seal_interval="3s")
    db = cluster.connect()
    table = db.create_table("t", {"n": "int"}, "n")
    token = db.users.add("ann")
    db.users.grant("ann", "write", "t")
    list(map(status_of, [begin_write(cluster, [{"n": 0}]) for _ in range(20)]))
    waiting = begin_write(cluster, [{"n": 1}], token=token)
    db.users.revoke_token("ann", "all")
    was_there = table.get(1)
    status_of(waiting)
    assert table.get(1) == was_there


def restart_a_year_ahead(cluster, tmp_path, monkeypatch):
    build = ["clang-19", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "clock.so"]
    subprocess.run(build, input=CLOCK_A_YEAR_AHEAD, text=True, check=True)
    cluster.command("down")
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(tmp_path / "clock.so"))
        cluster.up()


def test_a_clock_that_jumps_before_the_first_write_expires_nothing(
    start_cluster, tmp_path, monkeypatch
):
    cluster = start_cluster(1)
    table = cluster.connect().create_table("t", {"at": "timestamp"}, "at")
    table.set_retention("at", timedelta(days=90))
    restart_a_year_ahead(cluster, tmp_path, monkeypatch)
    time.sleep(3)
    table.write([{"at": (at := datetime.now(UTC))}])
    time.sleep(5)
    assert table.get(at) is not None


@pytest.mark.parametrize("size", [1, 3])
def test_a_wrong_clock_expires_nothing_on_one_machine(start_cluster, tmp_path, monkeypatch, size):
    cluster = start_cluster(size)
    table = cluster.connect().create_table("t", {"at": "timestamp"}, "at")
    table.write([{"at": datetime.now(UTC)}])
    table.set_retention("at", timedelta(days=90))
    restart_a_year_ahead(cluster, tmp_path, monkeypatch)
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline:
        assert len(list(table.scan())) == 1
        time.sleep(0.1)

    with pytest.raises(chunkwise.InvalidInput, match="ahead of this client's"):
        table.set_retention("at", timedelta(days=90))
    # It is an operator with the same time who says that the clock is right.
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(tmp_path / "clock.so"))
        cluster.command("retention", "t", "--column=at", "--keep=90d")
    wait_until(lambda: not list(table.scan()), what="an expiry")


def test_no_rule_is_set_by_a_clock_that_has_jumped(start_cluster, tmp_path, monkeypatch):
    jumped = tmp_path / "jumped"
    source = CLOCK_A_YEAR_AHEAD.replace(
        "now.tv_sec +=", f'if (!access("{jumped}", 0)) now.tv_sec +='
    )
    build = ["clang-19", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "clock.so"]
    subprocess.run(build, input="#include <unistd.h>" + source, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(tmp_path / "clock.so"))
    cluster = start_cluster(1)
    cluster.connect().create_table("t", {"at": "timestamp"}, "at")
    rule = ["retention", "t", "--column=at", "--keep=90d"]
    jumped.touch()
    assert "clock has jumped" in cluster.command(*rule, check=False).stderr
    jumped.unlink()
    cluster.command(*rule)


def test_a_rule_that_is_set_through_a_node_whose_clock_is_behind_expires_on_time(
    start_cluster, tmp_path, monkeypatch
):
    cluster = start_cluster(3)
    build = ["clang-19", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "clock.so"]
    subprocess.run(build, input=CLOCK_A_YEAR_AHEAD.replace("+=", "-="), text=True, check=True)
    cluster.kill(2)
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(tmp_path / "clock.so"))
        cluster.up()
    with connect_through(cluster, 2) as db:
        table = db.create_table("t", {"at": "timestamp"}, "at")
        table.write([{"at": datetime.now(UTC) - timedelta(days=days)} for days in (1, 100)])
        table.set_retention("at", timedelta(days=90))
        wait_until(lambda: len(list(table.scan())) == 1, 20, "an expiry")


OWN_BOOT_ID = (
    'id=/proc/sys/kernel/random; cat $id/uuid >"$0$$"'
    ' && mount --bind "$0$$" $id/boot_id && exec "$@"'
)


@pytest.mark.parametrize("own_boot_ids", [False, True])
def test_nodes_with_their_own_addresses_on_one_machine_have_one_clock(
    nodes, tmp_path, own_boot_ids  # noqa: F811
):
    if own_boot_ids:  # As LXC and systemd-nspawn give them.
        container = ["unshare", "-m", "sh", "-c", OWN_BOOT_ID, str(tmp_path / "boot")]
        if subprocess.run([*container, "true"]).returncode:
            pytest.skip("this user cannot mount a file")
        nodes.program = [*container, *nodes.program]
    build = ["clang-19", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "clock.so"]
    subprocess.run(build, input=CLOCK_A_YEAR_AHEAD, text=True, check=True)
    nodes.addresses[2] = nodes.addresses[2].replace("localhost", "127.0.0.1")
    for node in range(3):
        nodes.start(node, range(3), *["--found"] * (node == 0))
    nodes.wait_for_voters(3)
    with nodes.connect(0) as db:
        table = db.create_table("t", {"at": "timestamp"}, "at")
        table.write([{"at": datetime.now(UTC)}])
        table.set_retention("at", timedelta(days=90))
    nodes.kill(0, 1, 2)
    nodes.program = ["env", f"LD_PRELOAD={tmp_path / 'clock.so'}", *nodes.program]
    for node in range(3):
        nodes.start(node, range(3))
    with nodes.connect(0) as db:

        def has_seen_the_jump():
            assert len(list(db.table("t").scan())) == 1
            return any("the clock has jumped" in nodes.log(node) for node in range(3))

        wait_until(has_seen_the_jump)


@pytest.mark.parametrize("spare_host", [None, "localhost", "LOCALHOST"])
def test_no_rule_is_set_by_one_clock_while_another_host_is_silent(
    nodes, tmp_path, spare_host  # noqa: F811
):
    build = ["clang-19", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "clock.so"]
    subprocess.run(build, input=CLOCK_A_YEAR_AHEAD, text=True, check=True)
    nodes.addresses[2] = nodes.addresses[2].replace("localhost", "127.0.0.1")
    nodes.start(2, range(3))
    nodes.program = ["env", f"LD_PRELOAD={tmp_path / 'clock.so'}", *nodes.program]
    nodes.start(0, range(3), "--found")
    nodes.start(1, range(3))
    nodes.wait_for_voters(3)

    def set_rule(days):
        """As a client that does not tell its own time."""
        tls = ssl.create_default_context(cafile=nodes.login["ca_file"])
        link = http.client.HTTPSConnection(nodes.addresses[0], timeout=60, context=tls)
        headers = {"Authorization": f"Bearer {nodes.login['token']}"}
        with contextlib.closing(link):
            rule = json.dumps({"column": "at", "keep_seconds": days * 86400})
            link.request("POST", "/v1/tables/t/retention", rule, headers)
            response = link.getresponse()
            return response.status, response.read()

    def is_refused_for_its_clock():
        status, text = set_rule(90)
        assert status != 200
        return b"only one machine" in text

    with nodes.connect(0) as db:
        table = db.create_table("t", {"at": "timestamp"}, "at")
        table.write([{"at": datetime.now(UTC)}])
        nodes.kill(2)
        if (
            spare_host
        ):  # It gets the vote. In capitals, it stands for a container with its own name.
            nodes.addresses.append(f"{spare_host}:{free_ports(1)[0]}")
            shutil.copytree(tmp_path / "keys", tmp_path / "keys3")
            nodes.start(3, range(3))
            wait_until(lambda: nodes.addresses[2] not in db.status()["log"]["voters"])
            nodes.wait_for_voters(3)
        wait_until(is_refused_for_its_clock)
        assert len(list(table.scan())) == 1
        nodes.start(2, range(3))
        with pytest.raises(chunkwise.InvalidInput, match="ahead of this client's"):
            table.set_retention("at", timedelta(days=900))
        wait_until(lambda: set_rule(900)[0] == 200, 30, "a rule, now that all hosts answer")
        assert len(list(table.scan())) == 1


@pytest.mark.parametrize("hidden", [{0, 1}, {2}, {0, 1, 2}], ids=str)
def test_nor_by_a_wrong_clock_where_containers_hide_their_machine(
    nodes, tmp_path, hidden  # noqa: F811
):
    container = ["unshare", "-m", "sh", "-c", OWN_BOOT_ID, str(tmp_path / "boot")]
    if subprocess.run([*container, "true"]).returncode:
        pytest.skip("this user cannot mount a file")
    build = ["clang-19", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "clock.so"]
    subprocess.run(build, input=CLOCK_A_YEAR_AHEAD, text=True, check=True)
    nodes.addresses[2] = nodes.addresses[2].replace("localhost", "127.0.0.1")
    program = nodes.program
    for node in (2, 0, 1):
        clock = ["env", f"LD_PRELOAD={tmp_path / 'clock.so'}"] * (node != 2)
        nodes.program = [*clock, *container * (node in hidden), *program]
        nodes.start(node, range(3), *["--found"] * (node == 0))
    nodes.wait_for_voters(3)
    with nodes.connect(0) as db:
        table = db.create_table("t", {"at": "timestamp"}, "at")
        now = datetime.now(UTC)
        table.write([{"at": now - timedelta(days=days)} for days in (0, 100)])
        table.set_retention("at", timedelta(days=90))
        wait_until(lambda: len(list(table.scan())) < 2)
        assert table.get(now) is not None


def test_a_tag_that_slow_clocks_have_dated_outlasts_their_correction(nodes, tmp_path):  # noqa: F811
    build = ["clang-19", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "clock.so"]
    subprocess.run(build, input=CLOCK_A_YEAR_AHEAD, text=True, check=True)
    for node in range(3):
        nodes.start(node, range(3), f"--set=machine=m{node}", *["--found"] * (node == 0))
    nodes.wait_for_voters(3)
    with nodes.connect(0) as db:
        db.create_table("t", {"n": "int"}, "n")
        db.tag("lasting", keep=timedelta(days=1))
    nodes.kill(0, 1, 2)
    nodes.program = ["env", f"LD_PRELOAD={tmp_path / 'clock.so'}", *nodes.program]
    for node in range(3):
        nodes.start(node, range(3), f"--set=machine=m{node}")
    with nodes.connect(0) as db:
        db.tag("short", keep=timedelta(seconds=1))
        wait_until(lambda: "short" not in [tag.name for tag in db.tags()])
        assert [tag.name for tag in db.tags()] == ["lasting"]
