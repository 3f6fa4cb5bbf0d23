"""Nodes whose library files differ never mix their results."""

import colorsys
import resource
import shutil
import subprocess
import time
from collections import Counter
from datetime import datetime, timezone
from zoneinfo import ZoneInfo

import pytest
from ledgers import FIXED_RANGES, SHARED_ROUNDS, connect_through, probe
from local_cluster import wait_until

from chunkwise.command import find_program

RECORDS = 6000
RESIDUES = (1000, 6)
ZONE = "/usr/share/zoneinfo/America/Mexico_City"


def hours(rows):
    zone = ZoneInfo("America/Mexico_City")
    return dict(Counter(r.at.astimezone(zone).hour for r in rows))


def greys(rows):
    return dict(Counter(colorsys.rgb_to_yiq(r.id % 1, 0, 1)[0] for r in rows))


def total(rows):
    return sum(r.id for r in rows)


def residues(rows):
    counts = Counter(r.id % 1000 for r in rows)
    return len(counts), max(counts.values())


def skip_without_namespaces():
    if subprocess.run(["unshare", "-m", "true"]).returncode:
        pytest.skip("this user cannot make a mount namespace")


def fill(cluster):
    table = cluster.connect().create_table("t", {"id": "int", "at": "timestamp"}, "id")
    table.presplit([{"id": n} for n in range(0, RECORDS, 200)], total_bytes=1 << 60)
    moment = datetime(2025, 7, 1, 18, 30, tzinfo=timezone.utc)
    table.write([{"id": n, "at": moment} for n in range(RECORDS)])


@pytest.fixture
def cluster(start_cluster):
    skip_without_namespaces()
    cluster = start_cluster(3, workers=1, **SHARED_ROUNDS, **FIXED_RANGES)
    fill(cluster)
    return cluster


def restart_with(cluster, node, file, in_place_of):
    cluster.kill(node)
    script = 'mount --bind "$1" "$2" && exec "$3" up --dir "$4"'
    words = [file, in_place_of, find_program(), cluster.folder]
    subprocess.run(["unshare", "-m", "sh", "-c", script, "sh", *words], check=True)


def restart_last_node_with(cluster, file, in_place_of):
    restart_with(cluster, 2, file, in_place_of)
    return [connect_through(cluster, node).table("t") for node in (0, 2)]


def test_zones_that_differ_or_change(cluster, tmp_path):
    zone = shutil.copy("/usr/share/zoneinfo/America/Chicago", tmp_path / "zone")
    usual, odd = restart_last_node_with(cluster, zone, ZONE)
    # Jobs without zones still use every node.
    wait_until(lambda: usual.submit(total).receipt["passes"][0]["nodes"] == 3)
    for _ in range(5):
        assert (usual.run(hours), odd.run(hours)) == ({12: RECORDS}, {13: RECORDS})

    shutil.copyfile(ZONE, zone)
    wait_until(lambda: odd.run(hours) == {12: RECORDS})
    wait_until(lambda: usual.submit(hours).receipt["passes"][0]["nodes"] == 3)
    assert usual.run(hours) == {12: RECORDS}


def test_zones_that_change_under_a_round(cluster, tmp_path):
    zone = shutil.copy("/usr/share/zoneinfo/America/Chicago", tmp_path / "zone")
    _, odd = restart_last_node_with(cluster, zone, ZONE)
    assert odd.run(hours) == {13: RECORDS}
    cluster.stall(2)
    job = odd.submit(hours, timeout=30)
    wait_until(lambda: job.done() or job.progress.get("text", "").startswith("round"))
    shutil.copyfile(ZONE, zone)
    assert job.result() == {12: RECORDS}


def hours_in(rows, name):
    return dict(Counter(r.at.astimezone(ZoneInfo(name)).hour for r in rows))


def test_a_zone_that_is_replaced_as_a_job_starts(cluster, tmp_path):
    """No node has looked at the new file yet, and none has read the old one."""
    zones = shutil.copytree("/usr/share/zoneinfo", tmp_path / "zones", symlinks=True)
    usual, odd = restart_last_node_with(cluster, zones, "/usr/share/zoneinfo")
    for table, name in zip([usual, usual, odd], ["Mexico_City", "Monterrey", "Regina"]):
        paris = {"name": "Europe/Paris"}
        wait_until(lambda: table.submit(hours_in, paris).receipt["passes"][0]["nodes"] == 3)
        zone = zones / "America" / name
        old = zone.read_bytes()
        shutil.move(shutil.copy(zones / "America/Chicago", zones / "zone.new"), zone)
        assert table.run(hours_in, name=f"America/{name}") in [{12: RECORDS}, {13: RECORDS}]
        zone.write_bytes(old)


def test_files_that_are_touched_while_descriptors_are_short(cluster, tmp_path):
    module = shutil.copy(colorsys.__file__, tmp_path / "colorsys.py")
    usual, _ = restart_last_node_with(cluster, module, colorsys.__file__)
    node = cluster.nodes[2]["pid"]
    limits = resource.prlimit(node, resource.RLIMIT_NOFILE)
    resource.prlimit(node, resource.RLIMIT_NOFILE, (3, limits[1]))
    module.touch()
    time.sleep(3)  # It looks every second.
    resource.prlimit(node, resource.RLIMIT_NOFILE, limits)
    wait_until(lambda: usual.submit(total).receipt["passes"][0]["nodes"] == 3)


def test_modules_that_differ(cluster, tmp_path):
    module = tmp_path / "colorsys.py"
    module.write_text("def rgb_to_yiq(r, g, b): return 0.5, 0, 0\n")
    usual, _ = restart_last_node_with(cluster, module, colorsys.__file__)
    for _ in range(20):
        job = usual.submit(greys)
        assert job.result() == {0.11: RECORDS} and job.receipt["passes"][0]["nodes"] < 3


def id_sum(rows):
    return sum(r.id / 7 for r in rows)


def test_samples_of_borrowed_records(start_cluster, tmp_path):
    """Of five nodes, the odd one lacks some ranges."""
    skip_without_namespaces()
    cluster = start_cluster(5, workers=1, **SHARED_ROUNDS, **FIXED_RANGES)
    fill(cluster)
    module = shutil.copy(colorsys.__file__, tmp_path / "colorsys.py")
    module.write_text(module.read_text() + "# Patched.\n")
    restart_with(cluster, 4, module, colorsys.__file__)
    table = connect_through(cluster, 4).table("t")
    for sample in table.sample(0.5, 1), table.sample(0.5, 2):
        assert sample.run(id_sum) == id_sum(sample.scan())
    assert probe(cluster, "jobs.borrowed", [4]) > 0


def test_patching_node_after_node_fails_no_job(start_cluster, tmp_path):
    """Of five nodes, one or two lack some ranges. Each has a file of its own for one module."""
    skip_without_namespaces()
    cluster = start_cluster(5, workers=1, hold_above=100, **SHARED_ROUNDS, **FIXED_RANGES)
    fill(cluster)
    modules = [shutil.copy(colorsys.__file__, tmp_path / f"{node}.py") for node in range(5)]
    for node in range(5):
        restart_with(cluster, node, modules[node], colorsys.__file__)
    tables = [connect_through(cluster, node).table("t") for node in range(5)]

    def crews_after_a_job():
        assert tables[4].run(residues) == RESIDUES
        return [node["crew"] for node in cluster.status()["nodes"]]

    before = crews_after_a_job()[0]
    for node in range(4):
        with modules[node].open("a") as module:
            module.write("def rgb_to_yiq(r, g, b): return 0.5, 0, 0\n")
        wait_until(lambda: crews_after_a_job().count(before) == 4 - node)
        for driver, table in enumerate(tables):
            assert table.run(greys) == {0.5 if driver <= node else 0.11: RECORDS}
            assert table.run(residues) == RESIDUES
    assert "differ, so jobs run apart" in cluster.command("status").stdout
    assert probe(cluster, "jobs.borrowed") and probe(cluster, "server.job_sent_elsewhere")

    # One that starts on the new files is like those that have seen them change.
    modules[4].write_text(modules[0].read_text())
    restart_with(cluster, 4, modules[4], colorsys.__file__)
    assert len(set(crews_after_a_job())) == 1
