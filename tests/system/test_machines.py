"""`chunkwise machine` runs a machine's nodes. Here each loopback address acts as a machine."""

import contextlib
import json
import os
import signal
import socket
import subprocess

import pytest
from local_cluster import children, free_ports, name_and_state, wait_until

import chunkwise
from chunkwise.command import find_program

HOSTS = ["127.0.9.1", "127.0.9.2", "127.0.9.3"]


class Machines:
    def __init__(self, folder):
        self.folder = folder
        self.port = free_ports(4)[0]
        self.processes = []
        subprocess.run([find_program(), "init", "--dir", folder / "keys"], check=True)
        for certificate in folder.glob("keys/*.pem"):
            certificate.unlink()

    def line(self, host, *options, command="machine"):
        line = [find_program(), command, "--dir", self.folder / host, *options]
        return [*line, "--credentials", self.folder / "keys", f"--address={host}:{self.port}"]

    def start(self, host, *options, **more):
        with open(self.folder / f"{host}.log", "a") as log:
            self.processes.append(subprocess.Popen(self.line(host, *options, **more), stdout=log))
        return self.processes[-1]

    def connect(self, host):
        token = (self.folder / "keys/token").read_text()
        return chunkwise.connect(f"{host}:{self.port}", token=token)

    def can_stop(self, host, target):
        line = [find_program(), "can-stop", target, f"--address={host}:{self.port}"]
        return subprocess.run([*line, "--credentials", self.folder / "keys"]).returncode == 0

    def nodes_up(self, host):
        with contextlib.suppress(chunkwise.Error), self.connect(host) as db:
            return {node["address"]: node for node in db.status()["nodes"] if node["up"]}
        return {}


@pytest.fixture
def machines(tmp_path):
    made = Machines(tmp_path)
    yield made
    for process in made.processes:
        process.terminate()
        process.wait()


def stop(process):
    nodes = children(process.pid)
    process.terminate()
    assert process.wait() == 0
    return nodes


def test_no_two_copies_share_a_machine_and_one_may_be_lost(machines):
    seeds = "--seed=" + ",".join(f"{host}:{machines.port}" for host in HOSTS)
    first = machines.start(HOSTS[0], "--nodes=2", seeds, "--found")
    for host in HOSTS[1:]:
        machines.start(host, "--nodes=2", seeds)
    wait_until(lambda: len(machines.nodes_up(HOSTS[1])) == 6, what="six nodes")
    with machines.connect(HOSTS[1]) as db:
        table = db.create_table("t", {"id": "int"}, "id")
        records = [{"id": i} for i in range(600)]
        table.presplit(records[::50], total_bytes=1 << 60)
        table.write(records)
        for host in HOSTS:
            nodes = [node for node in db.status()["nodes"] if node["domain"] == host]
            assert len(nodes) == 2 and sum(node["ranges"] for node in nodes) == 12
        wait_until(lambda: db.status()["ranges_short_of_copies"] == 0)
        wait_until(lambda: machines.can_stop(HOSTS[1], HOSTS[0]))

        nodes = children(first.pid)
        first.kill()
        wait_until(lambda: all(name_and_state(pid)[1] in (None, "Z") for pid in nodes))
        table.write([{"id": 600}])
        assert table.run(len) == 601
        wait_until(lambda: not machines.can_stop(HOSTS[1], HOSTS[2]))


def test_a_machine_restarts_its_nodes_and_keeps_their_number(machines):
    host = HOSTS[0]
    machine = machines.start(host, "--nodes=3", "--found")
    wait_until(lambda: len(machines.nodes_up(host)) == 3, what="three nodes")
    with machines.connect(host) as db:
        db.create_table("t", {"id": "int"}, "id").write([{"id": 1}])
        wait_until(lambda: machines.can_stop(host, f"{host}:{machines.port}"))
        assert not machines.can_stop(host, host)
    killed = children(machine.pid)[-1]
    os.kill(killed, signal.SIGKILL)
    wait_until(lambda: len(set(children(machine.pid)) - {killed}) == 3, what="the restart")
    assert not any(name_and_state(pid)[0] for pid in stop(machine))

    fewer = subprocess.run(machines.line(host, "--nodes=2"), capture_output=True, text=True)
    assert fewer.returncode == 1 and f"drain {host}:{machines.port + 2}" in fewer.stderr
    machine = machines.start(host)
    wait_until(lambda: len(machines.nodes_up(host)) == 3, what="three nodes")
    with machines.connect(host) as db:
        assert db.table("t").run(len) == 1


def test_a_founder_that_is_told_to_stop_is_restarted_like_any_node(machines):
    machine = machines.start(HOSTS[0], "--nodes=2", "--found")
    wait_until(lambda: len(machines.nodes_up(HOSTS[0])) == 2, what="two nodes")
    founder, other = children(machine.pid)
    os.kill(founder, signal.SIGTERM)
    wait_until(lambda: machine.poll() is not None or set(children(machine.pid)) - {founder, other})
    assert machine.poll() is None and other in children(machine.pid)


def test_a_machine_stops_after_founding_if_that_cannot_be_recorded(machines):
    if subprocess.run(["unshare", "-m", "true"]).returncode:
        pytest.skip("this user cannot make a folder read-only")
    script = 'mount --bind -o ro "$0" "$0" && exec "$@"'
    line = ["unshare", "-m", "sh", "-c", script, machines.folder / "keys"]
    machines.processes.append(
        subprocess.Popen(line + machines.line(HOSTS[0], "--nodes=2", "--found"))
    )
    assert machines.processes[0].wait(60) == 0


def test_a_new_machine_has_a_node_for_every_eight_cores(machines):
    machines.start(HOSTS[0], "--found")
    memory = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    count = max(1, min(len(os.sched_getaffinity(0)) // 8, memory >> 31))
    wait_until(lambda: len(machines.nodes_up(HOSTS[0])) == count, what=f"{count} nodes")
    assert len(list(machines.folder.rglob("cluster-id"))) == count


def test_a_lone_node_s_folder_stays_one_node_until_more_are_asked_for(machines):
    host = HOSTS[0]
    node = machines.start(host, "--found", command="node")
    wait_until(lambda: machines.nodes_up(host))
    with machines.connect(host) as db:
        db.create_table("t", {"id": "int"}, "id").write([{"id": 1}])
    stop(node)
    for options, count in [([], 1), (["--nodes=2"], 2)]:
        machine = machines.start(host, *options)
        wait_until(lambda: len(machines.nodes_up(host)) == count, what=f"{count} nodes")
        with machines.connect(host) as db:
            assert db.table("t").run(len) == 1
        assert len(list(machines.folder.rglob("cluster-id"))) == count
        stop(machine)


def test_the_first_node_clears_away_only_its_own_unfinished_files(machines):
    host = HOSTS[0]
    names = ["a.partial~", "segments/a.partial~", "node2/a.partial~", "node2/segments/a.partial~"]
    paths = [machines.folder / host / name for name in names]
    for path in paths:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.touch()
    machines.start(host, "--found", command="node")
    wait_until(lambda: machines.nodes_up(host))
    assert [path.exists() for path in paths] == [False, False, True, True]


def test_a_node_s_failure_domain_is_its_host(machines):
    name, listen = socket.gethostname(), f"{HOSTS[0]}:{machines.port}"
    line = machines.line(name, "--found", f"--listen={listen}", command="node")
    machines.processes.append(subprocess.Popen(line))
    line = [find_program(), "status", "--json", f"--address={listen}"]
    line += ["--credentials", machines.folder / "keys"]
    nodes = wait_until(
        lambda: json.loads(subprocess.run(line, capture_output=True).stdout or "{}").get("nodes")
    )
    assert nodes[0]["domain"] == (nodes[0]["address"] if name == "localhost" else name)
