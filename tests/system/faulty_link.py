"""A TCP proxy between a client and a cluster, which loses one reply or delays one request."""

import contextlib
import socket
import subprocess
import threading

import chunkwise
from chunkwise.command import find_program
from chunkwise.transport import Transport

SECONDS = 60


def connect_to(address):
    host, port = address.rsplit(":", 1)
    connection = socket.create_connection((host, int(port)))
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return connection


class Caught:
    """A request that no node has had yet. Its client waits until `cut`."""

    def __init__(self, client, request):
        self._client, self._request, self._node = client, request, None

    def deliver(self, address):
        self._node = connect_to(address)
        self._node.sendall(self._request.replace(b"\r\n", b"\r\nConnection: close\r\n", 1))

    def reply(self):
        """Waits for all of it. The client gets none."""
        with self._node:
            self._node.settimeout(SECONDS)
            return b"".join(iter(lambda: self._node.recv(1 << 16), b""))

    def cut(self):
        with contextlib.suppress(OSError):
            self._client.shutdown(socket.SHUT_RDWR)


class FaultyLink:
    """All requests go to the node at `address`, but for those that are caught."""

    def __init__(self, cluster, address):
        self._cluster, self._target = cluster, address
        self._server = socket.create_server(("127.0.0.1", 0))
        self._mark, self._caught, self._has_caught = None, None, threading.Event()
        self._clients = []
        self.answer = lambda request: None  # Bytes that it gives go in the node's place.
        self.address = f"127.0.0.1:{self._server.getsockname()[1]}"
        self.db = chunkwise.Database(Transport(lambda: [self.address], cluster.token, None))
        threading.Thread(target=self._accept, daemon=True).start()

    def command(self, *words):
        """Runs `chunkwise WORDS` through the link, and returns what it prints."""
        line = [find_program(), *map(str, words), f"--address={self.address}"]
        line.append(f"--credentials={self._cluster.folder}")
        done = subprocess.run(line, capture_output=True, text=True, timeout=300)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def catch(self, mark):
        """The next request that has these bytes."""
        self._has_caught.clear()
        self._mark = mark

    def was_used(self):
        return bool(self._clients)

    def has_caught(self):
        return self._has_caught.is_set()

    def caught(self):
        assert self._has_caught.wait(SECONDS), f"no request had {self._mark}"
        return self._caught

    def close(self):
        self.db.close()
        for end in self._server, *self._clients:
            with contextlib.suppress(OSError), end:
                end.shutdown(socket.SHUT_RDWR)

    def _accept(self):
        with contextlib.suppress(OSError):
            while True:
                self._clients.append(client := self._server.accept()[0])
                client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self._pass_requests, args=[client], daemon=True).start()

    def _pass_requests(self, client):
        with contextlib.suppress(OSError), connect_to(self._target) as node:
            threading.Thread(target=self._pass_replies, args=[node, client], daemon=True).start()
            with client.makefile("rb") as stream:
                while request := self._read_request(stream):
                    if self._mark and self._mark in request:
                        self._mark, self._caught = None, Caught(client, request)
                        self._has_caught.set()
                        break
                    if reply := self.answer(request):
                        client.sendall(reply)
                    else:
                        node.sendall(request)
            node.shutdown(socket.SHUT_RDWR)

    @staticmethod
    def _pass_replies(node, client):
        with contextlib.suppress(OSError):
            while data := node.recv(1 << 16):
                client.sendall(data)

    @staticmethod
    def _read_request(stream):
        head, size = b"", 0
        while (line := stream.readline()).strip():
            head += line
            if line.lower().startswith(b"content-length:"):
                size = int(line.split(b":")[1])
        return head and head + line + stream.read(size)
