"""A node that has lost its links to some others, but not to the commit log."""

import contextlib
import json
import re
import socket
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from faulty_link import connect_to
from ledgers import FIXED_RANGES
from local_cluster import free_ports, wait_until

import chunkwise
from chunkwise.command import find_program
from chunkwise.transport import Request, Transport

NODES = 5


class Network:
    """Each node is known by the address of a proxy, which swallows what `broken` links carry."""

    def __init__(self, ends):
        self.broken = set()  # Of pairs of addresses.
        self._ends = ends

    def add(self, real):
        server = self._ends.enter_context(socket.create_server(("127.0.0.1", 0)))
        self._ends.callback(server.shutdown, socket.SHUT_RDWR)
        address = f"127.0.0.1:{server.getsockname()[1]}"
        threading.Thread(target=self._accept, args=[server, address, real], daemon=True).start()
        return address

    def _accept(self, server, address, real):
        with contextlib.suppress(OSError):
            while True:
                arguments = [server.accept()[0], address, real]
                threading.Thread(target=self._join, args=arguments, daemon=True).start()

    def _join(self, caller, address, real):
        with contextlib.suppress(OSError), caller, connect_to(real) as node:
            caller.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            node.sendall(greeting := caller.recv(4096))
            link = {address, *re.findall(r"127\.0\.0\.1:\d{5}", greeting.decode("latin-1"))}
            threading.Thread(target=self._pass, args=[node, caller, link], daemon=True).start()
            self._pass(caller, node, link)

    def _pass(self, source, target, link):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if frozenset(link) not in self.broken:
                    target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)


@pytest.fixture
def nodes(tmp_path):
    """The network, and for each node's address a transport that goes straight to it."""
    keys = tmp_path / "keys"
    subprocess.run([find_program(), "init", "--dir", keys], check=True)
    for certificate in keys.glob("*.pem"):
        certificate.unlink()
    token = (keys / "token").read_text().strip()
    with contextlib.ExitStack() as ends:
        network, transports = Network(ends), {}
        reals = [f"127.0.0.1:{port}" for port in free_ports(NODES)]
        addresses = list(map(network.add, reals))
        for address, real in zip(addresses, reals):
            line = [find_program(), "node", f"--dir={tmp_path}/{real}", f"--credentials={keys}"]
            line += [f"--address={address}", f"--listen={real}"]
            line += [f"--set={name}={value}" for name, value in FIXED_RANGES.items()]
            line += [f"--seed={','.join(addresses)}", *([] if transports else ["--found"])]
            ends.callback(ends.enter_context(subprocess.Popen(line)).kill)
            transports[address] = Transport(lambda real=real: [real], token, None)
            ends.callback(transports[address].close)
            transports[address].get_json("/v1/tables")
        yield network, transports


def test_a_node_that_cannot_reach_a_range_s_holders_gives_its_job_up(nodes):
    network, transports = nodes
    db = chunkwise.Database(next(iter(transports.values())))
    table = db.create_table("t", {"n": "int"}, "n")
    table.presplit([{"n": n} for n in range(100)], total_bytes=1 << 60)
    table.write([{"n": n} for n in range(100)])
    wait_until(lambda: db.status()["ranges_short_of_copies"] == 0)
    leader = db.status()["log"]["leader"]
    *others, lone = (address for address in transports if address != leader)
    job = {"source": "def f(t):\n  while True: sum(r.n for r in t)", "function": "f"}
    request = Request("POST", "/v1/tables/t/jobs", json.dumps(job).encode())
    with ThreadPoolExecutor(1) as pool:
        running = pool.submit(transports[lone].call, request, 40, 40)
        wait_until(lambda: any(job.state == "running" for job in db.jobs()), 20)
        network.broken |= {frozenset({lone, other}) for other in others}
        error = json.loads(running.result()[0])["error"]
    assert error["code"] == "Unavailable" and "to another node" in error["message"]
