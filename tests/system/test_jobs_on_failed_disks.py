"""Jobs get their answers when one node's file system shuts down as after a device error, fills
or hangs.

Each scenario runs as a program, in a mount namespace of its own, so that no mount outlives it."""

import contextlib
import fcntl
import os
import random
import shutil
import struct
import subprocess
import sys
from pathlib import Path

import pytest
from ledgers import FIXED_RANGES, SHARED_ROUNDS, connect_through, probe, submit_stalled
from local_cluster import LocalCluster, wait_until

import chunkwise

EXT4_IOC_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, 2
BAD = 2  # The node whose disk fails.
RECORDS = 100_000


@pytest.fixture
def outcome_of(tmp_path):
    def run(scenario, *arguments):
        line = ["unshare", "-m", sys.executable, __file__, scenario.__name__, tmp_path]
        subprocess.run([*line, *map(str, arguments)], check=True)
        return (tmp_path / "outcome").read_text()

    image = tmp_path / "disk.img"
    make = 'truncate -s 700M "$0" && mkfs.ext4 -q "$0" && unshare -m mount -o loop "$0" "$1"'
    try:
        if subprocess.run(["sh", "-c", make, image, tmp_path]).returncode:
            pytest.skip("this user cannot mount a disk image in a namespace of its own")
        yield run
    finally:
        image.unlink(missing_ok=True)


@contextlib.contextmanager
def with_own_disk(folder, nodes, choose=lambda cluster: [BAD], **settings):
    with LocalCluster(folder / "cluster", nodes, settings).running() as cluster:
        points = [cluster.nodes[index]["dir"] for index in choose(cluster)]
        cluster.command("down")
        move = 'cd "$1" && mount -o loop "$0" "$1" && cp -a . "$1"'
        for point in points:
            image = folder / "mounted.img"
            subprocess.run(["cp", "--sparse=always", folder / "disk.img", image], check=True)
            subprocess.run(["sh", "-c", move, image, point], check=True)
            image.unlink()
        try:
            cluster.up()
            yield cluster
        finally:
            for point in points:
                subprocess.run(["fsfreeze", "--unfreeze", point], capture_output=True)
            cluster.kill_all()
            for point in points:
                subprocess.run(["umount", "--lazy", point], check=True)


def mount_point(cluster, index=BAD):
    point = Path(cluster.nodes[index]["dir"])
    assert point.stat().st_dev != cluster.folder.stat().st_dev, "the image is not mounted"
    return point


def fill_disk(cluster, index=BAD):
    point = mount_point(cluster, index)
    left = 8 << 20  # So that the store notices nothing.
    with open(point / "filler", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(point).free - left)


def hang_disk(cluster):
    subprocess.run(["fsfreeze", "--freeze", mount_point(cluster)], check=True)


def fail_disk(cluster):
    descriptor = os.open(mount_point(cluster), os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSH))
    os.close(descriptor)


def answer_or_error(job):
    try:
        return job.result()
    except chunkwise.Error as error:
        return error


def spill_after_the_failure(folder):
    memory = dict(node_memory_bytes="500M", job_memory_bytes="64M", hold_above=100)
    with with_own_disk(folder, 4, workers=1, replace_after="1s", **memory) as cluster:
        db, draw = connect_through(cluster, 0), random.Random(1)
        table = db.create_table("texts", {"id": "int", "text": "str"}, "id")
        table.load([{"id": i, "text": draw.randbytes(400).hex()} for i in range(RECORDS)])
        distinct = chunkwise.Source("def f(rows): return len({r.text for r in rows})", "f")
        assert table.run(distinct) == RECORDS
        fail_disk(cluster)

        def is_noticed():
            table.delete([-1])
            return any(node.get("disk_failing") for node in db.status()["nodes"])

        wait_until(is_noticed, 10, "a failing disk")
        return answer_or_error(table.submit(distinct, timeout=6))


def fail_before_a_worker_maps_a_segment(folder):
    settings = dict(node_memory_bytes="900M", workers=1, **FIXED_RANGES, **SHARED_ROUNDS)
    with with_own_disk(folder, 3, **settings) as cluster:
        db, draw = connect_through(cluster, 0), random.Random(1)
        table = db.create_table("floats", {"id": "int", "f": "float"}, "id")
        rows = [{"id": i, "f": draw.random()} for i in range(RECORDS)]
        count = chunkwise.Source("def f(rows): return sum(1 for r in rows if r.f >= 0)", "f")
        table.load(rows)
        wait_until(
            lambda: table.run(count) and all(map(cluster.processes, range(3))), 10, "workers"
        )
        table.load(rows)  # Segments that the worker has yet to map.
        job = submit_stalled(cluster, table, count, {})
        workers = set(cluster.processes(BAD))
        fail_disk(cluster)
        cluster.release(BAD)
        with contextlib.suppress(AssertionError):  # A worker need not end.
            wait_until(lambda: workers.isdisjoint(cluster.processes(BAD)), 2)
        cluster.release(0, 1)
        return answer_or_error(job)


DISTINCT = "def f(rows): return len({r.text for r in rows})"
HOT_LIST = """
def f(rows):
    notes = {}
    for r in rows:
        notes.setdefault(max(r.id, 60_000), []).append(r.text)
    return max(len(sorted(each)[len(each) // 2]) for each in notes.values())
"""


def meet_a_bad_disk(folder, fault, driver, moment):
    """The disk goes bad as soon as the probe `moment` has fired."""
    settings = dict(node_memory_bytes="900M", job_memory_bytes="32M", disk_timeout="3s")
    with with_own_disk(folder, 3, workers=1, **settings) as cluster:
        db, draw = connect_through(cluster, int(driver)), random.Random(1)
        table = db.create_table("texts", {"id": "int", "text": "str"}, "id")
        table.load([{"id": i, "text": draw.randbytes(400).hex()} for i in range(RECORDS)])
        source = HOT_LIST if moment == "worker.paged" else DISTINCT
        job = table.submit(chunkwise.Source(source, "f"), timeout=100)
        wait_until(lambda: probe(cluster, moment), 100, moment)
        globals()[fault](cluster)
        return answer_or_error(job)


def each_others_backups(cluster):
    """The two with the highest ids, for a job that begins on the last."""
    ids = {node["address"]: node["id"] for node in connect_through(cluster, 0).status()["nodes"]}
    return sorted(range(3), key=lambda index: ids[cluster.nodes[index]["address"]])[1:]


def begin_on_one_of_two_full_disks(folder):
    settings = dict(workers=1, node_memory_bytes="900M", job_memory_bytes="32M")
    with with_own_disk(folder, 3, each_others_backups, **settings) as cluster:
        full = each_others_backups(cluster)
        db, draw = connect_through(cluster, full[-1]), random.Random(1)
        table = db.create_table("texts", {"id": "int", "text": "str"}, "id")
        table.load([{"id": i, "text": draw.randbytes(400).hex()} for i in range(RECORDS)])
        for index in full:
            fill_disk(cluster, index)
        job = table.submit(chunkwise.Source(HOT_LIST, "f"), timeout=100)
        return answer_or_error(db.job(job.id))  # Which cannot submit it again.


def test_a_job_is_not_passed_between_two_full_disks(outcome_of):
    assert outcome_of(begin_on_one_of_two_full_disks) == "800"


@pytest.mark.parametrize("fault", ["fail_disk", "fill_disk", "hang_disk"])
@pytest.mark.parametrize("driver", [0, BAD])
@pytest.mark.parametrize("moment, answer", [("exchange.spilled", RECORDS), ("worker.paged", 800)])
def test_a_disk_that_goes_bad_under_a_job_costs_time(outcome_of, fault, driver, moment, answer):
    assert outcome_of(meet_a_bad_disk, fault, driver, moment) == repr(answer)


def test_a_job_spills_to_the_sound_disks(outcome_of):
    assert outcome_of(spill_after_the_failure) == repr(RECORDS)


def test_a_piece_that_cannot_be_mapped_goes_to_another_holder(outcome_of, stalled_shares_stay):
    assert outcome_of(fail_before_a_worker_maps_a_segment) == repr(RECORDS)


if __name__ == "__main__":
    scenario, folder = globals()[sys.argv[1]], Path(sys.argv[2])
    (folder / "outcome").write_text(repr(scenario(folder, *sys.argv[3:])))
