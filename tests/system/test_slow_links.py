"""Nodes on a network of their own, which carries 800 KB a second in all."""

import base64
import os
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest
from ledgers import transport_to
from local_cluster import LocalCluster

from chunkwise.transport import Request

LINK_UP = "ip link set lo up mtu 1500 gso_max_size 3000"
SLOW_DOWN = "tc qdisc add dev lo root tbf rate 6400kbit burst 8k latency 50ms"


def write_three_megabytes(folder, nodes):
    subprocess.run(LINK_UP.split(), check=True)
    cluster = LocalCluster(folder, nodes, {"node_memory_bytes": "700M"})
    try:
        cluster.up()
        cluster.connect().create_table("t", {"id": "int", "data": "bytes"}, "id")
        subprocess.run(SLOW_DOWN.split(), check=True)
        body = b'[{"id": 1, "data": "%s"}]' % base64.b64encode(os.urandom(3 << 20))
        with closing(transport_to(cluster, 0)) as transport:
            transport.call(Request("POST", "/v1/tables/t/write", body), 24, 24)
    finally:
        cluster.kill_all()
        cluster.destroy()


@pytest.mark.parametrize(
    "nodes", [3, pytest.param(9, marks=pytest.mark.known_issue("hang-30", race=True))]
)
def test_a_write_that_the_link_can_carry_in_its_timeout_is_stored(tmp_path, nodes):
    if subprocess.run(["unshare", "-n", "sh", "-c", f"{LINK_UP} && {SLOW_DOWN}"]).returncode:
        pytest.skip("this user cannot make a slow network")
    arguments = [tmp_path / "cluster", str(nodes)]
    subprocess.run(["unshare", "-n", sys.executable, __file__, *arguments], check=True)


if __name__ == "__main__":
    write_three_megabytes(Path(sys.argv[1]), int(sys.argv[2]))
