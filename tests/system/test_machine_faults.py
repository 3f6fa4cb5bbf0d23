"""A machine's nodes share its disk, so copies, votes and the advice of `status` count machines."""

import collections
import json
import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from local_cluster import children, name_and_state, wait_until
from test_machines import HOSTS, machines  # noqa: F401

import chunkwise
from chunkwise.command import find_program


class Fleet:
    """Three machines, which all have each other as seeds."""

    def __init__(self, machines):  # noqa: F811
        self.machines = machines
        self.running = {}
        self.options = ["--nodes=2"]
        self.seeds = HOSTS  # With none, the others have the first.

    def start(self, *hosts, found=False):
        options = ["--set=node_memory_bytes=400M", "--set=workers=1", *self.options]
        for host in hosts:
            seeds = self.seeds if host == HOSTS[0] else self.seeds or HOSTS[:1]
            own = [f"--seed={seed}:{self.machines.port}" for seed in seeds]
            own += ["--found"] * (found and host == hosts[0])
            self.running[host] = self.machines.start(host, *options, *own)

    def stop(self, host):
        self.running[host].terminate()
        self.running[host].wait()

    def cut_power(self, *hosts):
        nodes = [pid for host in hosts for pid in children(self.running[host].pid)]
        for host in hosts:
            self.running[host].kill()
        wait_until(lambda: all(name_and_state(pid)[1] in (None, "Z") for pid in nodes))
        cluster = next(self.machines.folder.glob("keys/founded-*")).name.split("-")[1]
        for host in hosts:
            for marks in Path(f"/dev/shm/chunkwise-{os.getuid()}", cluster).glob(f"{host}:*"):
                shutil.rmtree(marks)

    def line(self, host, *words):
        keys, port = self.machines.folder / "keys", self.machines.port
        return [find_program(), *words, f"--address={host}:{port}", "--credentials", keys]

    def await_status(self, host, condition):
        line = self.line(host, "status", "--json")

        def look():
            status = json.loads(subprocess.run(line, capture_output=True).stdout or "{}")
            return status and condition(status) and status

        return wait_until(look)

    def await_seats(self, counts, nodes):
        return self.await_status(
            HOSTS[0],
            lambda status: sorted(seats(status).values()) == counts
            and len(status["nodes"]) == nodes
            and status["ranges_short_of_copies"] == 0,
        )

    def write(self, number):
        with self.machines.connect(HOSTS[0]) as db:
            if not db.tables():
                db.create_table("t", {"id": "int"}, "id")
            db.table("t").write([{"id": number}])

    def ids(self, host):
        self.await_status(host, lambda status: status["serving"])
        with self.machines.connect(host) as db:
            return [record.id for record in db.table("t").scan()]


@pytest.fixture
def fleet(machines):  # noqa: F811
    return Fleet(machines)


def host_of(address):
    return address.partition(":")[0]


def seats(status):
    return collections.Counter(map(host_of, status["log"]["voters"]))


def ranges_by_host(fleet):
    with fleet.machines.connect(HOSTS[0]) as db:
        table = db.create_table("t", {"id": "int"}, "id")
        table.presplit([{"id": i} for i in range(12)], total_bytes=1 << 60)
        held = collections.Counter()
        for node in db.status()["nodes"]:
            held[host_of(node["address"])] += node["ranges"]
        return held


@pytest.mark.parametrize("seeds", [HOSTS, HOSTS[:1], []], ids=["all", "itself", "none"])
def test_a_machine_that_was_once_the_whole_log_starts_no_second_history(fleet, tmp_path, seeds):
    fleet.options, fleet.seeds = ["--nodes=3"], []
    fleet.start(HOSTS[0], found=True)
    fleet.await_seats([3], 3)
    fleet.write(1)
    fleet.stop(HOSTS[0])
    shutil.copytree(tmp_path / HOSTS[0], tmp_path / "image")
    fleet.seeds = seeds
    fleet.start(*HOSTS)
    fleet.await_seats([1, 2, 2], 9)
    fleet.write(2)
    fleet.cut_power(*HOSTS)
    shutil.rmtree(tmp_path / HOSTS[0])
    (tmp_path / "image").rename(tmp_path / HOSTS[0])
    fleet.start(HOSTS[0])
    reason = HOSTS[1] if seeds == HOSTS else "none of its seeds is another node"
    alone = fleet.await_status(
        HOSTS[0], lambda status: status["serving"] or reason in status["log"]["waiting"]
    )
    assert not alone["serving"]
    fleet.start(*HOSTS[1:])
    assert [fleet.ids(host) for host in HOSTS] == [[1, 2]] * 3


@pytest.mark.parametrize("seeds", [HOSTS, HOSTS[:1]], ids=["all", "itself"])
def test_a_new_first_machine_takes_no_change_on_the_word_of_its_own_nodes(fleet, seeds):
    fleet.options, fleet.seeds = ["--nodes=3"], seeds
    fleet.start(HOSTS[0], found=True)
    status = fleet.await_seats([3], 3)
    token = (fleet.machines.folder / "keys/token").read_text()
    for node in status["nodes"]:
        with chunkwise.connect(node["address"], token=token) as db:
            with pytest.raises(chunkwise.Unavailable, match="takes no change until a second node"):
                db.create_table("t", {"id": "int"}, "id", timeout=2)
    fleet.start(*seeds[1:] or HOSTS[1:2])
    fleet.write(1)


def test_a_machine_without_seeds_comes_back_from_a_power_cut_alone_and_once_it_has_grown(fleet):
    fleet.options, fleet.seeds = ["--nodes=3"], []
    fleet.start(HOSTS[0], found=True)
    fleet.await_seats([3], 3)
    fleet.write(1)
    fleet.cut_power(HOSTS[0])
    fleet.start(HOSTS[0])
    assert fleet.ids(HOSTS[0]) == [1]
    fleet.start(HOSTS[1])
    fleet.await_seats([2, 3], 6)
    fleet.cut_power(*HOSTS[:2])
    fleet.start(*HOSTS[:2])
    assert fleet.ids(HOSTS[1]) == [1]


def serves_beside_an_empty_machine(fleet, host):
    def all_have_answered(waiting):
        return waiting.count("empty or damaged") == 2 and "does not answer" not in waiting

    fleet.await_status(
        host, lambda status: status["serving"] or all_have_answered(status["log"]["waiting"])
    )
    time.sleep(2)  # A few more elections.
    return fleet.await_status(host, bool)["serving"]


def lose_two_seats_in_a_power_cut(fleet, tmp_path):
    """Returns a host that has kept its disk."""
    fleet.start(*HOSTS, found=True)
    dead, other, _ = dict(seats(fleet.await_seats([1, 2, 2], 6)).most_common())
    fleet.write(1)
    fleet.cut_power(*HOSTS)
    shutil.rmtree(tmp_path / dead)
    fleet.start(*HOSTS)
    return other


@pytest.mark.known_issue("promise-200", raises=AssertionError)
def test_empty_nodes_stand_in_for_a_machine_that_died_in_a_power_cut(fleet, tmp_path):
    host = lose_two_seats_in_a_power_cut(fleet, tmp_path)
    assert serves_beside_an_empty_machine(fleet, host) and fleet.ids(host) == [1]


def test_trusted_disks_go_on_without_a_machine_that_died_in_a_power_cut(fleet, tmp_path):
    host = lose_two_seats_in_a_power_cut(fleet, tmp_path)
    assert not serves_beside_an_empty_machine(fleet, host)
    subprocess.run(fleet.line(host, "trust-disks", "--accept-loss"), check=True)
    assert fleet.ids(host) == [1]


@pytest.mark.parametrize("is_rebooted", [True, False])
def test_the_log_waits_if_one_machine_is_empty_and_another_was_put_back(
    fleet, tmp_path, is_rebooted
):
    fleet.start(*HOSTS, found=True)
    emptied, old, third = dict(seats(fleet.await_seats([1, 2, 2], 6)).most_common())
    fleet.write(1)
    if is_rebooted:
        fleet.cut_power(third)
    else:
        fleet.stop(third)
    fleet.stop(old)
    shutil.copytree(tmp_path / old, tmp_path / "image")
    fleet.start(old)
    fleet.await_status(old, lambda status: status["serving"])
    with fleet.machines.connect(old) as db:
        db.table("t").write([{"id": 2}])
    fleet.cut_power(emptied, old)
    (tmp_path / emptied).rename(tmp_path / "mislaid")
    shutil.rmtree(tmp_path / old)
    (tmp_path / "image").rename(tmp_path / old)
    fleet.start(*HOSTS)
    assert not serves_beside_an_empty_machine(fleet, third)
    fleet.cut_power(emptied)
    shutil.rmtree(tmp_path / emptied)
    (tmp_path / "mislaid").rename(tmp_path / emptied)
    fleet.start(emptied)
    assert fleet.ids(third) == [1, 2]


def test_copies_on_two_machines_do_not_make_up_for_a_dead_third(fleet):
    fleet.options = ["--nodes=3", "--set=replace_after=3s"]
    fleet.start(*HOSTS, found=True)
    fleet.await_seats([1, 2, 2], 9)
    ranges_by_host(fleet)
    fleet.cut_power(HOSTS[2])

    def is_replaced(status):
        held = [node["ranges"] for node in status["nodes"] if host_of(node["address"]) == HOSTS[2]]
        return not any(held) and sorted(seats(status).values()) == [2, 3]

    fleet.await_status(HOSTS[0], is_replaced)
    for _ in range(5):
        status = fleet.await_status(HOSTS[0], lambda s: s["ranges_short_of_copies"] is not None)
        assert status["ranges_short_of_copies"] == 12
    fleet.start(HOSTS[2])
    fleet.await_seats([1, 2, 2], 9)


def test_the_machines_of_one_rack_each_have_a_copy(fleet):
    fleet.options = ["--nodes=3", "--set=failure_domain=rack1"]
    for count, host in enumerate(HOSTS, 1):
        fleet.start(host, found=count == 1)
        fleet.await_status(HOSTS[0], lambda status: len(status["nodes"]) == 3 * count)
    assert ranges_by_host(fleet) == dict.fromkeys(HOSTS, 12)
    fleet.await_seats([1, 2, 2], 9)
    for host in HOSTS:
        wait_until(lambda: fleet.machines.can_stop(HOSTS[0], host))


def test_two_names_of_a_machine_have_one_copy(fleet):
    fleet.start(*HOSTS, found=True)
    alias = "127.0.2307"  # The last host, with its last two bytes as one number.
    port, fleet.machines.port = fleet.machines.port, fleet.machines.port + 2
    listen = f"--listen={HOSTS[2]}:{port + 2}"
    fleet.machines.start(alias, "--nodes=2", listen, f"--seed={HOSTS[0]}:{port}")
    fleet.machines.port = port
    fleet.await_status(HOSTS[0], lambda status: len(status["nodes"]) == 8)
    held = ranges_by_host(fleet)
    assert held[HOSTS[2]] + held[alias] == 12
