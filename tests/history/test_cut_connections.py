"""Connections that die in silence while new ones work, as when a firewall forgets them."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

import chunkwise

from .machines import PORT, Machines

# The kernel gives such a connection up after 8 s.
TIMEOUT = 7
ENDS = ("sport", "dport")
DEAD_END = (
    "neighbour replace 192.0.2.253 lladdr 02:00:00:00:00:00 dev eth nud permanent",
    "route replace default via 192.0.2.253 table 7",
)


def inside(node: dict, *words: str, lines: tuple[str, ...] = ()) -> str:
    line = ["nsenter", "-n", "-t", str(node["holder"].pid), *words]
    return subprocess.check_output(line, input="\n".join(lines), text=True)


def cut_connections(nodes: list[dict]) -> None:
    """Both ways, by the ports from which they were dialled."""
    dialled = ("ss", "-Htn", "state", "established", "dport", "=", f":{PORT}")
    rows = [row for node in nodes for row in inside(node, *dialled).splitlines()]
    ports = {row.split()[2].rpartition(":")[2] for row in rows}
    assert ports
    rules = [f"rule add ipproto tcp {end} {port} table 7" for port in ports for end in ENDS]
    for node in nodes:
        inside(node, "ip", "-batch", "-", lines=(*DEAD_END, *rules))


def write_across_the_cut(folder: str) -> None:
    with Machines(folder, 3) as machines:
        cluster = machines.for_clients()
        keys = {"token": cluster.token, "ca_file": cluster.ca_file}
        table = chunkwise.connect(cluster.addresses, **keys).create_table("t", {"id": "int"}, "id")
        table.write([{"id": 1}])
        cut_connections(machines.nodes())
        table.write([{"id": 2}], timeout=TIMEOUT)


def test_stuck_connections_are_replaced_before_the_kernel_gives_them_up(tmp_path: Path) -> None:
    needs = "ip link add type bridge && ip link add type veth && ip rule add sport 1 && ss"
    if subprocess.run(["unshare", "-n", "sh", "-c", needs], capture_output=True).returncode:
        pytest.skip("this user cannot make a network")
    # In a process of its own, since that moves to the new network.
    paths = [Path(__file__).parents[1], Path(chunkwise.__file__).parents[1]]
    environment = {**os.environ, "PYTHONPATH": os.pathsep.join(map(str, paths))}
    subprocess.run([sys.executable, "-m", __name__, tmp_path], env=environment, check=True)


if __name__ == "__main__":
    write_across_the_cut(sys.argv[1])
