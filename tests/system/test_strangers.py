"""A client passes over a node of another cluster that has taken one of its addresses."""

import contextlib
import http.client
import socket
import subprocess
import threading

import pytest
from scripted_issuer import Issuer

import chunkwise
from chunkwise.command import find_program


class Port:
    """An address that leads to one node or another, and keeps what was sent to each."""

    def __init__(self, node):
        self.node = node
        self.sent = {}
        self.sockets = []
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        with contextlib.suppress(OSError):
            while True:
                client = self.listener.accept()[0]
                node = socket.create_connection(self.node.split(":"))
                self.sockets += [client, node]
                kept = self.sent.setdefault(self.node, [])
                for ends in (client, node, kept), (node, client, []):
                    threading.Thread(target=self.carry, args=ends, daemon=True).start()

    @staticmethod
    def carry(source, target, kept):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                kept.append(data)
                target.sendall(data)

    def lead_to(self, node):
        self.node = node
        while self.sockets:
            with self.sockets.pop() as each, contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)


@pytest.fixture
def stranger(start_cluster):
    return start_cluster(1, node_memory_bytes="400M", workers=1).nodes[0]["address"]


@pytest.fixture
def port(shared_cluster):
    made = Port(shared_cluster.nodes[0]["address"])
    yield made
    made.listener.shutdown(socket.SHUT_RDWR)
    made.listener.close()
    made.lead_to(None)


def assert_it_was_met_but_sent_no_data(port, stranger):
    sent = b"".join(port.sent[stranger])
    assert b"GET " in sent and b"POST " not in sent


def test_the_python_client(shared_cluster, table, stranger, port):
    name = table({"id": "int"}, "id").name
    addresses = [port.address, shared_cluster.nodes[1]["address"]]
    own = port.node
    # Each takes the nodes in turn, and passes over one that has failed for a while.
    for first in range(0, 40, 10):
        port.lead_to(own)
        with chunkwise.connect(addresses, token=shared_cluster.token) as db:
            mine = db.table(name)
            mine.write([{"id": first}])
            port.lead_to(stranger)
            for number in range(first + 1, first + 10):
                mine.write([{"id": number}])
    for _ in range(20):
        with chunkwise.connect(addresses, token=shared_cluster.token) as db:
            assert len(db.table(name)) == 40
    assert_it_was_met_but_sent_no_data(port, stranger)
    with pytest.raises(chunkwise.Denied, match="token is wrong"):
        chunkwise.connect(addresses, token="wrong")


def test_the_command(shared_cluster, table, stranger, port, tmp_path):
    mine = table({"id": "int"}, "id")
    addresses = f"--address={port.address},{shared_cluster.nodes[1]['address']}"
    port.lead_to(stranger)

    def run(token, *words):
        line = [find_program(), *words, addresses, f"--token={token}"]
        return subprocess.run(line, capture_output=True, text=True)

    for number in range(20):  # It takes the addresses in a random order.
        (tmp_path / "a.jsonl").write_text(f'{{"id": {number}}}\n')
        loaded = run(shared_cluster.token, "load", mine.name, tmp_path / "a.jsonl")
        assert loaded.returncode == 0, loaded.stderr
    assert len(mine) == 20
    assert_it_was_met_but_sent_no_data(port, stranger)
    assert "token is wrong" in run("wrong", "count", mine.name).stderr


@pytest.fixture
def twins(start_cluster):
    """The addresses of two clusters with a table t, and a token that both take."""
    issuer = Issuer()
    token = issuer.token("ann@example.com")
    settings = dict(node_memory_bytes="400M", workers=1) | issuer.settings
    clusters = [start_cluster(1, **settings) for _ in range(2)]
    for cluster in clusters:
        cluster.connect().create_table("t", {"id": "int"}, "id")
        cluster.command("user", "add", "ann@example.com", "--admin")
    yield [cluster.nodes[0]["address"] for cluster in clusters], token
    issuer.shutdown()


def test_a_client_keeps_to_its_cluster_though_another_takes_its_token(twins, port, tmp_path):
    (own, other), token = twins
    (tmp_path / "a.csv").write_text("id\n1\n")
    port.lead_to(own)
    with chunkwise.connect(port.address, token=token) as db:
        for _ in range(4):
            table = db.table("t")
            port.lead_to(other)
            db.table("t").write([{"id": 0}])
            table.load(tmp_path / "a.csv")
            db.tables()
    with chunkwise.connect(own, token=token) as db:
        assert len(db.table("t")) == 2
    assert_it_was_met_but_sent_no_data(port, other)


def test_a_node_refuses_a_request_for_another_cluster(twins):
    (own, other), token = twins

    def send(address, method, path, **headers):
        with contextlib.closing(http.client.HTTPConnection(address)) as link:
            link.request(method, path, None, {"Authorization": f"Bearer {token}", **headers})
            response = link.getresponse()
            return response.status, response.getheader("Chunkwise-Cluster")

    name = {"Chunkwise-Cluster": send(own, "GET", "/health")[1]}
    assert send(other, "DELETE", "/v1/tables/t", **name)[0] == 421
    assert send(other, "GET", "/v1/tables/t")[0] == 200
    assert send(own, "DELETE", "/v1/tables/t", **name)[0] == 200


def test_addresses_of_two_clusters_stop_a_client_and_the_command(twins):
    addresses, token = twins
    with pytest.raises(chunkwise.InvalidInput, match="different clusters"):
        chunkwise.connect(addresses, token=token)
    line = [find_program(), "drop", "t", f"--address={','.join(addresses)}", f"--token={token}"]
    assert "different clusters" in subprocess.run(line, capture_output=True, text=True).stderr
    for address in addresses:
        with chunkwise.connect(address, token=token) as db:
            assert len(db.tables()) == 1


def test_a_stranger_that_answers_first_is_not_taken_for_a_slow_cluster(start_cluster, stranger):
    own = start_cluster(1, node_memory_bytes="400M", workers=1)
    addresses = [stranger, own.nodes[0]["address"]]
    line = [find_program(), "tables", f"--address={','.join(addresses)}", f"--token={own.token}"]
    own.pause(0)
    threading.Timer(2, own.resume, [0]).start()
    assert subprocess.run(line).returncode == 0


def test_asking_for_names_stays_within_the_timeout_of_connect(monkeypatch):
    waits = []

    def refuse(address, timeout, *_):
        waits.append(timeout)
        raise ConnectionRefusedError

    monkeypatch.setattr(socket, "create_connection", refuse)
    with pytest.raises(chunkwise.Unavailable):
        chunkwise.connect(["127.0.0.1:1", "127.0.0.1:2"], token="any", timeout=0.4)
    assert max(waits[:2]) <= 0.4
