"""What a job that is mostly in its driver loses with that node."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from local_cluster import wait_until


def spin(table, turns):
    value = 1
    while turns:
        value, turns = pow(value + 2, 65537, 2**1279 - 1), turns - 1
    return value


def driver_seconds(cluster, node):
    """Of processor time."""
    stats = (Path(f"/proc/{pid}/stat").read_text() for pid in cluster.processes(node, "cw-driver"))
    return sum(sum(map(int, stat.split()[13:15])) for stat in stats) / os.sysconf("SC_CLK_TCK")


@pytest.mark.known_issue("hang-745", race=True)
def test_a_long_job_keeps_the_work_of_its_driver(start_cluster):
    cluster = start_cluster(3, node_memory_bytes="1G", checkpoint_interval="200ms")
    table = cluster.connect().create_table("t", {"id": "int"}, "id")
    began = time.process_time()
    spin(None, 2000)
    job = table.submit(spin, {"turns": int(2000 * 6 / (time.process_time() - began))})
    (lost,) = wait_until(lambda: [node for node in range(3) if driver_seconds(cluster, node) > 4])
    others = {0, 1, 2} - {lost}
    spent = [sum(driver_seconds(cluster, node) for node in others)]
    cluster.kill(lost)
    with ThreadPoolExecutor() as pool:
        result = pool.submit(job.result)
        while not result.done():
            spent.append(sum(driver_seconds(cluster, node) for node in others))
            time.sleep(0.05)
    assert result.result() > 1
    assert max(spent) - spent[0] < 4  # Two seconds were left.
