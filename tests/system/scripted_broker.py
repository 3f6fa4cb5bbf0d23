"""A Kafka broker on loopback that serves a log written by the test.

It is for what librdkafka's mocks cannot do: transactions' markers, compaction and added partitions.
"""

import base64
import contextlib
import gzip
import hashlib
import hmac
import socketserver
import struct
import threading
import time

from rig.kafka import TOPIC, encoded

REQUESTS = {1: "fetch", 2: "offsets", 3: "metadata", 17: "greet", 18: "versions", 36: "log_in"}
REQUESTS[32] = "settings"


def varint(number):
    number, out = (number << 1) ^ (number >> 63), b""
    while number > 127:
        out, number = out + bytes([number & 127 | 128]), number >> 7
    return out + bytes([number])


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def array(items):
    return struct.pack(">i", len(items)) + b"".join(items)


def string(text):
    return struct.pack(">h", len(text)) + text.encode()


def short_string(text):
    """As the flexible versions have it."""
    size = len(text) + 1
    return (bytes([size]) if size < 128 else bytes([size & 127 | 128, size >> 7])) + text.encode()


def scram_sha_512(first):
    """The server's side for ann, by RFC 5802. It is sent each message, and gives None to refuse."""
    bare = first.removeprefix(b"n,,")
    nonce = bare.removeprefix(b"n=ann,r=") + b"more"
    challenge = b"r=%s,s=%s,i=4096" % (nonce, base64.b64encode(b"salt"))
    last, proof = (yield challenge).split(b",p=")
    salted = hashlib.pbkdf2_hmac("sha512", b"hunter2", b"salt", 4096)
    key, server_key = (hmac.digest(salted, k, "sha512") for k in (b"Client Key", b"Server Key"))
    said = b",".join([bare, challenge, last])
    signature = hmac.digest(hashlib.sha512(key).digest(), said, "sha512")
    is_right = base64.b64decode(proof) == bytes(a ^ b for a, b in zip(key, signature))
    answer = b"v=" + base64.b64encode(hmac.digest(server_key, said, "sha512"))
    yield answer if is_right and last.endswith(nonce) else None


class Partition:
    def __init__(self):
        self.start = self.end = 0
        self.batches, self.aborted, self._open = [], [], {}

    @property
    def stable(self):
        return min(self._open.values(), default=self.end)

    def append(self, *values, producer=-1, key=b"", at=0, zipped=False):
        """One batch. A value of ... is a record that compaction has removed."""
        records = []
        for delta, value in enumerate(values):
            if value is not ...:
                fields = [varint(len(field)) + field for field in (key, encoded(value))]
                record = b"\0\0" + varint(delta) + b"".join(fields) + b"\0"
                records.append(varint(len(record)) + record)
        flags = zipped | (producer >= 0) << 4 | bool(key) << 5  # In a transaction; a marker.
        body = struct.pack(
            ">hiqqqhii", flags, len(values) - 1, at, at, producer, 0, 0, len(records)
        )
        body += gzip.compress(b"".join(records)) if zipped else b"".join(records)
        head = struct.pack(">qiibI", self.end, len(body) + 9, 0, 2, crc32c(body))
        if producer >= 0:
            self._open.setdefault(producer, self.end)
        self.batches.append([self.end, self.end + len(values), head + body])
        self.end += len(values)

    def repeat_last(self, times):
        begin, end, data = self.batches[-1]
        for _ in range(times):
            self.batches.append(
                [self.end, self.end + end - begin, struct.pack(">q", self.end) + data[8:]]
            )
            self.end += end - begin

    def end_transaction(self, producer, commits):
        self.append(bytes(6), producer=producer, key=struct.pack(">hh", 0, commits))
        if not commits:
            self.aborted.append((producer, self._open[producer], self.end))
        del self._open[producer]

    def fetch(self, offset, room):
        """The first batch comes whole, unless there is no room at all."""
        stable = self.stable
        error = 0 if self.start <= offset <= self.end else 1
        batches = [data for _, end, data in self.batches if offset < end <= stable and not error]
        aborted = [struct.pack(">qq", *each[:2]) for each in self.aborted if offset < each[2]]
        data = b""
        for batch in batches:
            if room <= 0 or data and len(data + batch) > room:
                break
            data += batch
        head = struct.pack(">hqq", error, self.end, stable)
        return head + array(aborted) + struct.pack(">i", len(data)) + data


class ScriptedBroker(socketserver.ThreadingTCPServer):
    def __init__(self, host="127.0.0.1", port=0):
        self.allow_reuse_address = port != 0
        super().__init__((host, port), ScriptedHandler)
        self.address, self.partitions = f"{host}:{self.server_address[1]}", [Partition()]
        self.cluster_id = "scripted"
        self.topic_id = None  # 16 bytes. Without, it is as Kafka before 2.8.
        self.takes_scram = False
        self.listeners = []  # One for each broker of its cluster.
        self.leaders = {}  # By partition, where it is not the first.
        self.controller = 1
        self.leaderless = set()  # Partitions.
        self.settings = {"cleanup.policy": "delete"}  # With None, it refuses to tell them.
        self.send = lambda write, reply: write(reply)
        self.before = lambda request: None  # Gets each request's name, and may wait.
        self._listen(self)

    def add_broker(self):
        def handle(request, client, _):
            ScriptedHandler(request, client, self)

        self._listen(socketserver.ThreadingTCPServer((self.server_address[0], 0), handle))

    def _listen(self, listener):
        listener.daemon_threads = True
        self.listeners.append(listener)
        threading.Thread(target=listener.serve_forever, args=[0.05], daemon=True).start()

    def close(self):
        for listener in self.listeners:
            listener.shutdown()
            listener.server_close()


class ScriptedHandler(socketserver.StreamRequestHandler):
    scram = None

    def handle(self):
        with contextlib.suppress(OSError):
            while size := self.rfile.read(4):
                request = self.rfile.read(int.from_bytes(size))
                kind, version, _, name_size = struct.unpack_from(">hhih", request)
                self.server.before(REQUESTS[kind])
                answer = getattr(self, REQUESTS[kind])
                reply = request[4:8] + answer(version, request[10 + name_size :])
                self.server.send(self.wfile.write, struct.pack(">i", len(reply)) + reply)

    def versions(self, version, body):
        newest = {0: 3, 1: 4, 2: 1, 3: 2, 17: 1, 18: 0, 36: 0, 11: 0, 32: 0}
        newest[3] = 10 if self.server.topic_id else 2
        known = [struct.pack(">hhh", kind, 0, last) for kind, last in newest.items()]
        return struct.pack(">h", 35) + array([]) if version else bytes(2) + array(known)

    def greet(self, version, body):
        return bytes(2) + array([string("PLAIN"), string("SCRAM-SHA-512")])

    def log_in(self, version, body):
        if self.server.takes_scram:
            is_first, self.scram = not self.scram, self.scram or scram_sha_512(body[4:])
            said = self.scram.send(None if is_first else body[4:]) or b""
            return struct.pack(">hhi", 0 if said else 58, -1, len(said)) + said
        return struct.pack(">h", 58 * (body[4:] != b"\0ann\0hunter2")) + string("wrong") + bytes(4)

    def metadata_with_id(self, body):
        """Version 10, without the partitions. The broker has a tag that no client knows."""
        assert body == b"\0\2" + bytes(16) + short_string(TOPIC) + bytes(5)
        host, port = self.server.server_address
        broker = struct.pack(">i", 1) + short_string(host) + struct.pack(">i", port) + b"\0\1\7\2ab"
        cluster = short_string(self.server.cluster_id) + struct.pack(">i", self.server.controller)
        topic = bytes(2) + short_string(TOPIC) + self.server.topic_id + b"\0\1" + bytes(5)
        return bytes(5) + b"\2" + broker + cluster + b"\2" + topic + bytes(5)

    def metadata(self, version, body):
        if version == 10:
            return self.metadata_with_id(body)
        one = struct.pack(">i", 1)
        brokers = [
            struct.pack(">i", n) + string(host) + struct.pack(">ih", port, -1)
            for n, (host, port) in enumerate((s.server_address for s in self.server.listeners), 1)
        ]
        leaders = [
            -1 if n in self.server.leaderless else self.server.leaders.get(n, 1)
            for n in range(len(self.server.partitions))
        ]
        partitions = [
            struct.pack(">hii", 0, *each) + array([one]) * 2 for each in enumerate(leaders)
        ]
        topic = bytes(2) + string(TOPIC) + b"\0" + array(partitions)
        controller = struct.pack(">i", self.server.controller)
        whole = array(brokers) + string(self.server.cluster_id) + controller + array([topic])
        return bytes(4 if version > 2 else 0) + whole

    def settings(self, version, body):
        given = self.server.settings or {}
        entries = [string(name) + string(str(value)) + bytes(3) for name, value in given.items()]
        topic = struct.pack(">hhb", 0 if given else 29, -1, 2) + string(TOPIC) + array(entries)
        return bytes(4) + array([topic])

    def offsets(self, version, body):
        answers = []
        for number, when in struct.iter_unpack(">iq", body[14 + len(TOPIC) :]):
            log = self.server.partitions[number]
            offset = log.start if when == -2 else log.stable
            answers.append(struct.pack(">ihqq", number, 0, -1, offset))
        return array([string(TOPIC) + array(answers)])

    def fetch(self, version, body):
        time.sleep(0.02)
        answers, (room,) = [], struct.unpack_from(">i", body, 12)
        for number, offset, own_room in struct.iter_unpack(">iqi", body[27 + len(TOPIC) :]):
            if number in self.server.leaderless:
                answer = struct.pack(">hqqii", 6, -1, -1, 0, 0)
            else:
                answer = self.server.partitions[number].fetch(offset, min(room, own_room))
            answers.append(struct.pack(">i", number) + answer)
            room -= len(answer)
        return bytes(4) + array([string(TOPIC) + array(answers)])
