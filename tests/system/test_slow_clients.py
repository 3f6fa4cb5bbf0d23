"""Clients that are slow, silent or many keep no other client waiting for long."""

import contextlib
import json
import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from ledgers import probe
from local_cluster import wait_until

import chunkwise

MEMORY = 32 << 20
ROWS = [{"id": n, "data": os.urandom(1 << 20)} for n in range(12)]
LARGE_RESULT = "def f(t): return [bytes([n]).hex() * (1 << 19) for n in range(60)]"


@pytest.fixture
def node(start_cluster):
    cluster = start_cluster(1, request_memory_bytes=MEMORY, max_client_connections=40)
    table = cluster.connect().create_table("t", {"id": "int", "data": "bytes"}, "id")
    with contextlib.ExitStack() as sockets:
        yield Node(cluster, table, sockets)


class Node:
    def __init__(self, cluster, table, sockets):
        self.cluster, self.table, self._sockets = cluster, table, sockets

    def open(self, sent=b""):
        host, port = self.cluster.nodes[0]["address"].split(":")
        raw = self._sockets.enter_context(socket.create_connection((host, int(port)), timeout=60))
        raw.sendall(sent)
        return raw

    def post(self, target, body, length=None, token=None):
        head = f"POST {target} HTTP/1.1\r\nAuthorization: Bearer {token or self.cluster.token}\r\n"
        return self.open(f"{head}Content-Length: {length or len(body)}\r\n\r\n".encode() + body)

    def vital(self, name):
        return self.cluster.metrics(0)[name]


def test_an_upload_without_the_right_is_refused_before_its_body(node):
    token = node.cluster.connect().users.add("ann")
    upload = node.post("/v1/tables/t/write", b"[", 128 << 20, token)
    assert upload.recv(4096).startswith(b"HTTP/1.1 403")


def test_a_body_that_is_only_announced_takes_no_memory_and_ends_at_its_timeout(node):
    for _ in range(8):
        node.post("/v1/tables/t/write?timeout=600", b"[", 128 << 20)
    short = node.post("/v1/tables/t/write?timeout=1", b"[", 128 << 20)
    assert node.table.write(ROWS).records == len(ROWS)
    assert probe(node.cluster, "server.waited_for_memory") == 0
    answer = short.recv(4096)
    assert answer.startswith(b"HTTP/1.1 503") and b"did not arrive" in answer


def test_uploads_that_stall_give_their_memory_to_others(node):
    for _ in range(2):
        node.post("/v1/tables/t/write?timeout=600", b" " * (1 << 20), 16 << 20)
    wait_until(lambda: node.vital("client_memory_bytes") == MEMORY)
    assert node.table.write(ROWS).records == len(ROWS)
    assert probe(node.cluster, "server.evicted_for_memory") > 0


def test_a_slow_upload_gets_its_time_for_work_once_it_has_arrived(start_cluster):
    cluster = start_cluster(2, node_memory_bytes="1G", request_memory_bytes=64 << 20)
    token = cluster.connect().users.add("ann")
    with contextlib.ExitStack() as stack:
        ann = stack.enter_context(chunkwise.connect(cluster.folder, token=token))
        node = Node(cluster, ann.create_table("t", {"id": "int"}, "id"), stack)
        upload = node.post("/v1/tables/t/write", b'[{"id": 1}'.ljust(2 << 20), 8 << 20, token)
        wait_until(lambda: node.vital("client_memory_bytes") == 8 << 20)
        node.post("/v1/tables/t/write?timeout=600", b" " * (16 << 20), 60 << 20)
        wait_until(lambda: probe(cluster, "server.waited_for_memory"))
        for _ in range(95):  # For longer than a request may work.
            upload.sendall(b" " * (64 << 10))
            time.sleep(0.11)
        cluster.pause(1)  # So that the work takes a while.
        try:
            upload.sendall(b"]".ljust(64 << 10))
            time.sleep(0.5)
        finally:
            cluster.resume(1)
        assert upload.recv(12) == b"HTTP/1.1 200"
        assert len(node.table) == 1


def test_uploads_that_together_are_over_the_budget_all_finish(node):
    body = b" " * (40 << 20) + b'{"id": 1, "data": ""}'
    with ThreadPoolExecutor(4) as pool:
        uploads = list(pool.map(lambda _: node.post("/v1/tables/t/write", body), range(4)))
    assert [upload.recv(12) for upload in uploads] == [b"HTTP/1.1 200"] * 4


def test_pages_that_nobody_reads_stay_within_the_budget(node):
    node.table.write(ROWS)
    for _ in range(20):
        node.post("/v1/tables/t/scan?timeout=600", b"{}")
    held = []
    wait_until(
        lambda: held.append(node.vital("client_memory_bytes"))
        or probe(node.cluster, "server.evicted_for_memory") > 0
    )
    assert max(held) <= 2 * MEMORY
    token = node.cluster.connect().users.add("ann")
    node.cluster.command("grant", "ann", "read", "t")
    with chunkwise.connect(node.cluster.nodes[0]["address"], token=token) as db:
        assert len(list(db.table("t").scan())) == len(ROWS)


def test_a_user_s_stalled_scans_do_not_keep_that_user_s_other_clients_waiting(node):
    node.table.write([*ROWS, {"id": 99, "data": b"small"}])
    for _ in range(30):
        node.post("/v1/tables/t/scan?timeout=600", b"{}")
    wait_until(lambda: probe(node.cluster, "server.evicted_for_memory") > 0)
    assert node.table.get(99).data == b"small"
    assert node.table.write(ROWS[:4]).records == 4
    assert probe(node.cluster, "server.evicted_for_memory") < 15


def test_a_result_that_nobody_reads_gives_way(node):
    node.post("/v1/tables/t/jobs", json.dumps({"source": LARGE_RESULT, "function": "f"}).encode())
    wait_until(lambda: node.vital("client_memory_bytes") > MEMORY)
    assert node.table.write(ROWS).records == len(ROWS)
    assert probe(node.cluster, "server.evicted_for_memory") == 1


@pytest.mark.parametrize(
    "sent", [b"", b"GET /hea", b"GET /health HTTP/1.1\r\n\r\n"], ids=["silent", "slow", "idle"]
)
def test_more_connections_than_places_keep_nobody_out(node, sent):
    for _ in range(100):
        node.open(sent)
    assert node.cluster.connect().table("t").write(ROWS[:1]).records == 1
    assert node.vital("client_connections") <= 40


def test_a_head_that_never_ends_is_answered(node):
    assert b"head did not arrive" in node.open(b"GET /health HTTP/1.1\r\nx: y").recv(4096)
