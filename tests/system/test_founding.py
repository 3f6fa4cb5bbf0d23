"""Nodes started by hand: no old or emptied folder, and no --found, starts a second history."""

import contextlib
import os
import shutil
import subprocess
import time
from pathlib import Path

import chunkwise
import pytest
from chunkwise.command import find_program
from live_writes import COLUMNS, ids, rows
from local_cluster import free_ports, wait_until


class Deployment:
    """Each node has its own copy of the credentials, as on a machine of its own."""

    def __init__(self, folder, size):
        self.folder = folder
        self.program = [find_program()]
        self.processes = {}
        keys = folder / "keys"
        subprocess.run([find_program(), "init", "--dir", keys, "--host", "localhost"], check=True)
        self.login = {"token": (keys / "token").read_text().strip(), "ca_file": keys / "ca.pem"}
        self.addresses = [f"localhost:{port}" for port in free_ports(size)]
        for node in range(size):
            shutil.copytree(keys, folder / f"keys{node}")

    def start(self, node, seeds, *options):
        line = [*self.program, "node", "--dir", self.folder / f"data{node}", *options]
        line += ["--credentials", self.folder / f"keys{node}", "--address", self.addresses[node]]
        line += [f"--seed={self.addresses[seed]}" for seed in seeds]
        with open(self.folder / f"log{node}", "w") as log:
            self.processes[node] = subprocess.Popen(line, stdout=log, stderr=log)

    def log(self, node):
        return (self.folder / f"log{node}").read_text()

    def kill(self, *nodes):
        for node in nodes:
            self.processes[node].kill()
            self.processes[node].wait()

    def power_off(self, *nodes):
        self.kill(*nodes)
        for node in nodes:
            shutil.rmtree(self.marks() / self.addresses[node])

    def marks(self):
        cluster = next(self.folder.glob("data*/cluster-id")).read_text().split()[0]
        return Path(f"/dev/shm/chunkwise-{os.geteuid()}") / cluster

    def connect(self, node):
        return chunkwise.connect(self.addresses[node], **self.login)

    def wait_for_voters(self, count):
        with self.connect(0) as db:
            wait_until(lambda: len(db.status()["log"]["voters"]) == count)

    def members(self, node):
        with self.connect(node) as db:
            return db.status()["log"]["members"]

    def write(self):
        with self.connect(0) as db:
            db.create_table("t", COLUMNS, ["id"]).write(rows(0, 10))

    def assert_does_not_serve(self, node):
        wait_until(lambda: "starting at" in self.log(node))
        with pytest.raises(chunkwise.Unavailable, match="has not joined"):
            chunkwise.connect(self.addresses[node], timeout=4, **self.login)

    def assert_has_the_writes(self, node):
        with self.connect(node) as db:
            assert ids(db.table("t")) == list(range(10))


@pytest.fixture
def nodes(tmp_path):
    deployment = Deployment(tmp_path, 3)
    yield deployment
    deployment.kill(*deployment.processes)
    shutil.rmtree(deployment.marks(), ignore_errors=True)
    for node in deployment.processes:
        print(deployment.log(node))


@pytest.mark.parametrize("alias", [False, True])
def test_founder_whose_only_seed_is_itself_waits_on_an_old_disk(nodes, tmp_path, alias):
    nodes.start(0, [0], "--found")
    nodes.wait_for_voters(1)
    nodes.kill(0)
    shutil.copytree(tmp_path / "data0", tmp_path / "old")
    for node in range(3):
        nodes.start(node, [0])
    nodes.wait_for_voters(3)
    nodes.write()
    nodes.power_off(0, 1, 2)
    shutil.rmtree(tmp_path / "data0")
    (tmp_path / "old").rename(tmp_path / "data0")

    other_name = nodes.addresses[0].replace("localhost", "127.0.0.1")
    nodes.start(0, [0], *([f"--seed={other_name}"] if alias else []))
    nodes.assert_does_not_serve(0)
    nodes.start(1, [0])
    nodes.start(2, [0])
    nodes.assert_has_the_writes(0)


def test_node_without_seeds_survives_a_reboot_and_says_how_to_grow(nodes):
    nodes.start(0, [], "--found")
    nodes.wait_for_voters(1)
    nodes.write()
    nodes.power_off(0)
    nodes.start(0, [])
    nodes.start(1, [0])
    nodes.assert_has_the_writes(0)
    wait_until(lambda: f"Restart it with `--seed {nodes.addresses[1]}`" in nodes.log(1))
    # Until it has recovered from the reboot, an empty seed could not vouch for it.
    wait_until(lambda: [member["standing"] for member in nodes.members(0)] == ["sound"])
    nodes.kill(0)
    nodes.start(0, [1])
    nodes.assert_has_the_writes(1)


@pytest.mark.parametrize("given_to", [0, 1])
def test_found_is_spent_when_all_seeds_are_emptied(nodes, tmp_path, given_to):
    for node in range(3):
        nodes.start(node, [0, 1], *(["--found"] if node == 0 else []))
    nodes.wait_for_voters(3)
    wait_until(lambda: list(tmp_path.glob("keys1/founded-*")))
    nodes.power_off(0, 1, 2)
    for node in (0, 1):
        shutil.rmtree(tmp_path / f"data{node}")
        nodes.start(node, [0, 1], *(["--found"] if node == given_to else []))
    nodes.assert_does_not_serve(given_to)
    assert "--found is ignored" in nodes.log(given_to)


def test_founding_that_cannot_be_recorded_does_not_serve(nodes, tmp_path):
    (tmp_path / "keys0").chmod(0o500)
    if os.geteuid() == 0:
        nodes.program = ["setpriv", "--bounding-set=-dac_override", find_program()]
    nodes.start(0, [], "--found")
    assert nodes.processes[0].wait(60) == 0
    assert "the cluster is created. Now start this node without --found" in nodes.log(0)
    nodes.start(0, [])
    nodes.write()
    nodes.assert_has_the_writes(0)


def test_up_grows_one_node_after_a_reboot(start_cluster):
    cluster = start_cluster(1)
    cluster.connect().create_table("t", COLUMNS, ["id"]).write(rows(0, 10))
    cluster.kill(0)
    shutil.rmtree(cluster.nodes[0]["marks"])
    cluster.command("up", "--nodes", 3)
    assert len(cluster.status()["log"]["voters"]) == 3
    assert ids(cluster.connect().table("t")) == list(range(10))


def go_back_to_being_alone(nodes, tmp_path, folders):
    nodes.start(0, [], "--found")
    nodes.wait_for_voters(1)
    nodes.kill(0)
    for folder in folders:
        shutil.copytree(tmp_path / folder, tmp_path / "old" / folder)
    for node in range(3):
        nodes.start(node, range(3))
    nodes.wait_for_voters(3)
    nodes.write()
    nodes.power_off(0, 1, 2)
    for folder in folders:
        shutil.rmtree(tmp_path / folder)
        (tmp_path / "old" / folder).rename(tmp_path / folder)
    nodes.start(0, [])


@pytest.mark.parametrize(
    "folders",
    [["data0"], pytest.param(["data0", "keys0"], marks=pytest.mark.known_issue("loss-10"))],
    ids=["data", "whole_machine"],
)
def test_disk_and_command_line_both_go_back_to_when_it_was_alone(nodes, tmp_path, folders):
    go_back_to_being_alone(nodes, tmp_path, folders)
    with pytest.raises(chunkwise.Unavailable):
        chunkwise.connect(nodes.addresses[0], timeout=15, **nodes.login)


def test_a_whole_machine_that_goes_back_to_being_alone_stops_when_another_meets_it(nodes, tmp_path):
    go_back_to_being_alone(nodes, tmp_path, ["data0", "keys0"])
    nodes.connect(0).close()
    nodes.start(1, range(3))
    nodes.start(2, range(3))
    assert nodes.processes[0].wait(60) != 0 and "started on an old disk" in nodes.log(0)


@pytest.mark.parametrize("form", ["plain", "restarted", "with_a_new_node", "its_own_seed"])
def test_a_first_machine_that_is_set_up_again_acknowledges_nothing(nodes, tmp_path, form):
    for node in range(3):
        nodes.start(node, range(3), *["--found"] * (node == 0))
    nodes.wait_for_voters(3)
    nodes.write()
    nodes.kill(1, 2)
    nodes.power_off(0)
    for folder in ("data0", "keys0"):
        shutil.rmtree(tmp_path / folder)
    shutil.copytree(tmp_path / "keys", tmp_path / "keys0")
    seeds = {"its_own_seed": [0], "with_a_new_node": [1, 2]}.get(form, range(3))
    nodes.start(0, seeds, "--found")
    nodes.wait_for_voters(1)
    asked = [0]
    if form == "restarted":
        nodes.kill(0)
        nodes.start(0, range(3))
    if form == "with_a_new_node":
        nodes.addresses.append(f"localhost:{free_ports(1)[0]}")
        shutil.copytree(tmp_path / "keys", tmp_path / "keys3")
        nodes.start(3, range(3))
        asked.append(3)
    for node in asked:
        with nodes.connect(node) as db:
            with pytest.raises(chunkwise.Unavailable, match="takes no change until a second node"):
                db.create_table("t", COLUMNS, ["id"], timeout=4)
    nodes.start(1, range(3))
    nodes.start(2, range(3))
    nodes.assert_has_the_writes(1)


@pytest.mark.parametrize("seeds", ["far", "by_other_names"])
def test_nodes_that_are_started_by_hand_beside_the_founder(nodes, seeds):
    names = [address.replace("localhost", "127.0.0.1") for address in nodes.addresses]
    if seeds == "far":
        names[2] = "127.0.9.9:1"
    nodes.start(0, [], "--found", f"--seed={','.join(names)}")
    nodes.start(1, [0])
    nodes.start(2, [0])
    nodes.wait_for_voters(3)
    if seeds != "far":
        return nodes.write()
    for node in range(3):
        with nodes.connect(node) as db:
            with pytest.raises(chunkwise.Unavailable, match=f"Start {names[2]}"):
                db.create_table("t", COLUMNS, ["id"], timeout=2)


def test_node_that_gives_up_its_seeds_survives_a_reboot(nodes, tmp_path):
    nodes.start(0, [], "--found")
    nodes.write()
    nodes.kill(0)
    nodes.start(0, [1])
    nodes.assert_has_the_writes(0)
    wait_until(lambda: list(tmp_path.glob("keys0/*-seeded-*")))
    nodes.kill(0)
    nodes.start(0, [])
    nodes.assert_has_the_writes(0)
    wait_until(lambda: not list(tmp_path.glob("keys0/*-seeded-*")))
    landmark = tmp_path / "data0/commit-log-voters"  # It ends with `seeded` and `trusted`.
    wait_until(lambda: not landmark.read_bytes()[-2], what="the same on its disk")
    nodes.power_off(0)
    nodes.start(0, [])
    nodes.assert_has_the_writes(0)


@pytest.mark.parametrize("rebooted", [False, True])
def test_cluster_of_two_goes_on_without_the_disk_of_its_voter(nodes, tmp_path, rebooted):
    nodes.start(0, [0, 1], "--found")
    nodes.start(1, [0, 1])
    with nodes.connect(1) as db:
        nodes.write()
        epoch = db.status()["epoch"]
        wait_until(lambda: [each["epoch"] >= epoch for each in nodes.members(1)] == [True, True])
        wait_until(
            lambda: db.status()["ranges_short_of_copies"] == 0 and db.status()["copies"] == 2
        )
        nodes.power_off(0) if rebooted else nodes.kill(0)
        shutil.rmtree(tmp_path / "data0")
        nodes.start(0, [0, 1])
        wait_until(
            lambda: len(nodes.members(1)) == 2 and "trust-disks" in db.status()["log"]["waiting"]
        )
    trust = [find_program(), "trust-disks", "--accept-loss", "--address", nodes.addresses[1]]
    subprocess.run([*trust, "--credentials", tmp_path / "keys"], check=True)
    nodes.assert_has_the_writes(0)


def test_cluster_of_two_goes_on_from_a_copy_of_the_log_that_fell_behind(nodes, tmp_path):
    nodes.start(0, [0, 1], "--found", "--set=flush_interval=200ms")
    nodes.start(1, [0, 1], "--set=flush_interval=200ms")
    wait_until(lambda: [m["standing"] for m in nodes.members(1)] == ["sound"] * 2)
    nodes.write()
    log = tmp_path / "data1" / "commit-log"
    with nodes.connect(0) as db:
        table = db.table("t")
        wait_until(lambda: db.status()["ranges_short_of_copies"] == 0)
        # Its log can no longer be written, but its replicas can.
        log.rename(tmp_path / "log")
        log.mkdir()
        acknowledged = set(range(10))
        with contextlib.suppress(chunkwise.OutcomeUnknown):
            table.write(rows(10, 11), timeout=3)
            acknowledged.add(10)
        time.sleep(2)
    nodes.power_off(0, 1)
    log.rmdir()
    (tmp_path / "log").rename(log)
    shutil.rmtree(tmp_path / "data0")
    nodes.start(0, [0, 1])
    nodes.start(1, [0, 1])

    trust = [find_program(), "trust-disks", "--accept-loss", "--address", nodes.addresses[1]]
    trust += ["--credentials", tmp_path / "keys"]
    wait_until(lambda: all("starting at" in nodes.log(node) for node in (0, 1)))
    wait_until(lambda: subprocess.run(trust) and "leads the commit log" in nodes.log(1))
    with nodes.connect(1) as db:
        assert acknowledged <= set(ids(db.table("t"))) <= set(range(11))


def test_cluster_of_two_with_one_seed_comes_back_from_a_power_cut(nodes):
    nodes.start(0, [0], "--found")
    nodes.start(1, [0])
    wait_until(lambda: [m["standing"] for m in nodes.members(1)] == ["sound"] * 2)
    nodes.write()
    nodes.power_off(0, 1)
    nodes.start(0, [0])
    nodes.start(1, [0])
    nodes.assert_has_the_writes(1)


def test_new_credentials_installed_over_the_old_found_a_new_cluster(nodes, tmp_path):
    def init(folder):
        line = [find_program(), "init", "--dir", folder, "--host", "localhost"]
        return subprocess.run(line, check=True, capture_output=True, text=True).stdout

    nodes.start(0, [], "--found")
    nodes.wait_for_voters(1)
    nodes.write()
    nodes.kill(0)
    shutil.rmtree(nodes.marks())
    shutil.rmtree(tmp_path / "data0")
    assert "kept the existing cluster's secret" in init(tmp_path / "keys")

    new = tmp_path / "new"
    assert "Made credentials" in init(new)
    shutil.copytree(new, tmp_path / "keys0", dirs_exist_ok=True)
    nodes.login = {"token": (new / "token").read_text().strip(), "ca_file": new / "ca.pem"}
    nodes.start(0, [], "--found")
    nodes.wait_for_voters(1)
    nodes.write()
    assert "--found is ignored" not in nodes.log(0)


def test_a_founder_that_is_stopped_at_once_has_created_its_cluster(nodes):
    nodes.start(0, [], "--found")
    while not any(nodes.folder.glob("keys0/founded-*")):
        assert nodes.processes[0].poll() is None
    nodes.processes[0].terminate()
    nodes.processes[0].wait()
    nodes.start(0, [], "--found")
    nodes.write()


def test_a_folder_that_cannot_be_written_does_not_spend_found(nodes, tmp_path):
    (obstacle := tmp_path / "data0" / "cluster-id").mkdir(parents=True)
    nodes.start(0, [], "--found")
    assert nodes.processes[0].wait(30) != 0 and "cannot be written" in nodes.log(0)
    obstacle.rmdir()
    nodes.start(0, [], "--found")
    nodes.write()


def test_a_founder_that_is_killed_at_once_can_still_create_its_cluster(nodes):
    nodes.start(0, [], "--found")
    while not any(nodes.folder.glob("keys0/founded-" + "?" * 16)):
        assert nodes.processes[0].poll() is None
    nodes.kill(0)
    nodes.start(0, [], "--found")
    wait_until(lambda: "serving as" in nodes.log(0) or nodes.processes[0].poll() is not None)
    chunkwise.connect(nodes.addresses[0], timeout=4, **nodes.login).close()


@pytest.mark.parametrize("options", [["--found"], []])
def test_a_founding_that_was_cut_short_ends_before_the_cluster_serves(nodes, tmp_path, options):
    nodes.start(0, [], "--found")
    nodes.wait_for_voters(1)
    nodes.kill(0)
    # As a kill leaves it just after the log was created.
    [record] = tmp_path.glob("keys0/founded-*")
    os.link(record, f"{record}-begun-{nodes.addresses[0]}")
    nodes.start(0, [], *options)
    nodes.write()
    nodes.power_off(0)
    shutil.rmtree(tmp_path / "data0")
    nodes.start(0, [], "--found")
    nodes.assert_does_not_serve(0)


def test_a_founding_that_made_no_log_is_resumed_by_its_founder_alone(nodes, tmp_path):
    nodes.start(0, [], "--found")
    nodes.wait_for_voters(1)
    nodes.power_off(0)
    shutil.rmtree(tmp_path / "data0")
    # As a kill leaves it just before the log was created.
    [record] = tmp_path.glob("keys0/founded-*")
    os.link(record, f"{record}-begun-{nodes.addresses[0]}")
    shutil.rmtree(tmp_path / "keys1")
    (tmp_path / "keys1").symlink_to("keys0")
    nodes.start(1, [], "--found")
    wait_until(lambda: "--found is ignored" in nodes.log(1))
    nodes.start(0, [], "--found")
    nodes.write()
