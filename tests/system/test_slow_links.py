"""Nodes on a network of their own, which carries 800 KB a second in all."""

import base64
import os
import socket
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
SLOW_DOWN_NODES = (
    "tc qdisc add dev lo root handle 1: htb default 1"
    " && tc class add dev lo parent 1: classid 1:1 htb rate 6400kbit"
    " && tc qdisc add dev lo parent 1:1 bfifo limit 48k"
)
UNSLOWED = 1 << 16  # The handle 1:, as a socket's priority.


def write_in_one_attempt(cluster):
    body = b'[{"id": 1, "data": "%s"}]' % base64.b64encode(os.urandom(3 << 20))
    with closing(transport_to(cluster, 0)) as transport:
        transport.call(Request("POST", "/v1/tables/t/write", body), 24, 24)


def write_as_the_client_does(cluster):
    def let_pass(event, arguments):
        if event == "socket.connect":
            arguments[0].setsockopt(socket.SOL_SOCKET, socket.SO_PRIORITY, UNSLOWED)

    sys.addaudithook(let_pass)
    cluster.connect().table("t").write([{"id": 1, "data": os.urandom(3 << 20)}], timeout=24)


def on_a_slow_network(write, folder, nodes, slow_down):
    subprocess.run(LINK_UP.split(), check=True)
    cluster = LocalCluster(folder, nodes, {"node_memory_bytes": "700M"})
    try:
        cluster.up()
        cluster.connect().create_table("t", {"id": "int", "data": "bytes"}, "id")
        subprocess.run(slow_down, shell=True, check=True)
        write(cluster)
    finally:
        cluster.kill_all()
        cluster.destroy()


def run_apart(write, tmp_path, nodes, slow_down):
    if subprocess.run(["unshare", "-n", "sh", "-c", f"{LINK_UP} && {slow_down}"]).returncode:
        pytest.skip("this user cannot make a slow network")
    arguments = [write.__name__, tmp_path / "cluster", str(nodes), slow_down]
    subprocess.run(["unshare", "-n", sys.executable, __file__, *arguments], check=True)


@pytest.mark.parametrize("nodes", [3, 9])
def test_a_write_that_the_link_can_carry_in_its_timeout_is_stored(tmp_path, nodes):
    run_apart(write_in_one_attempt, tmp_path, nodes, SLOW_DOWN)


def test_a_client_s_short_attempts_leave_the_link_to_its_last(tmp_path):
    run_apart(write_as_the_client_does, tmp_path, 3, SLOW_DOWN_NODES)


if __name__ == "__main__":
    on_a_slow_network(globals()[sys.argv[1]], Path(sys.argv[2]), int(sys.argv[3]), sys.argv[4])
