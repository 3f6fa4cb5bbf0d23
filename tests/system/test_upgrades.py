"""Rolls between this build and one that stands for the next release (tests/upgrade)."""

import signal

import pytest
from ledgers import FIXED_RANGES
from local_cluster import free_ports, wait_until
from rolling import Fleet, Load, next_program

from chunkwise.command import find_program

# The log saves its state often, so that each build has to read what the other has saved.
SETTINGS = {"workers": 1, "node_memory_bytes": "1G", "hold_above": 100, "log_snapshot_epochs": 16}
CLIENTS = {"write": 1, "get": 1, "totals": 1, "best_paid": 1}


@pytest.fixture
def fleet(tmp_path):
    with Fleet(
        tmp_path, free_ports(6), {**SETTINGS, **FIXED_RANGES, "replace_after": "1h"}
    ) as made:
        made.found(find_program())
        yield made
        for node in range(6):
            print(f"--- node {node}", *made.log(node).splitlines()[-20:], sep="\n")


def test_an_upgrade_is_rolled_back_done_again_and_finished_under_load(fleet):
    old, new = find_program(), next_program()
    load = Load(fleet, accounts=300, ranges=24)

    def roll(program, *zones):
        for zone in zones:
            fleet.roll_zone(zone, program)
            load.wait_for_each_kind(CLIENTS)

    with load.running(CLIENTS, pause=0.1):
        roll(new, 0)
        assert "Build next (protocol 8): nodes " in fleet.succeed("status")
        assert "first upgrade it" in fleet.command("finish-upgrade").stderr
        # Zone 0 alone has the new build, so what this node held is borrowed meanwhile.
        fleet.succeed("can-stop", fleet.addresses[3], "--wait=120")
        fleet.stop([3], signal.SIGKILL)
        load.wait_for_each_kind(CLIENTS)
        assert "not safe to stop zone1" in fleet.command("can-stop", "--domain=zone1").stderr
        fleet.start([3], new)
        roll(new, 1, 2)
        assert "can be rolled back" in fleet.succeed("status")
        roll(old, 2, 1, 0)
        assert {node["protocol"] for node in fleet.status()["nodes"]} == {7}

        # In this order neither build has a copy of every range.
        for node in range(6):
            fleet.roll_node(node, new)
            load.wait_for_each_kind(CLIENTS)
        assert "Protocol 8 is in force" in fleet.succeed("finish-upgrade")
        load.wait_for_each_kind(CLIENTS)

        fleet.succeed("can-stop", fleet.addresses[5], "--wait=120")
        fleet.stop([5])
        fleet.launch(5, old)
        refusals = ("cannot be rolled back", "no way back", "upgrade it")
        wait_until(lambda: any(words in fleet.log(5) for words in refusals))
        fleet.stop([5], signal.SIGKILL)
        fleet.start([5], new)
        load.wait_for_each_kind(CLIENTS)

    # Now the new format is all that they have to go by.
    fleet.stop(range(6), signal.SIGKILL)
    fleet.start(range(6), new)
    assert fleet.status()["protocol"] == 8
    load.check()
