"""A Kafka broker on loopback that serves a log written by the test.

It is for what librdkafka's mocks cannot do: transactions' markers, compaction and added partitions.
"""

import contextlib
import socketserver
import struct
import threading
import time

from rig.kafka import TOPIC, encoded

REQUESTS = {1: "fetch", 2: "offsets", 3: "metadata", 17: "greet", 18: "versions", 36: "log_in"}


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


class Partition:
    def __init__(self):
        self.start = self.end = 0
        self.batches, self.aborted, self._open = [], [], {}

    @property
    def stable(self):
        return min(self._open.values(), default=self.end)

    def append(self, *values, producer=-1, key=b"", at=0):
        """One batch. A value of ... is a record that compaction has removed."""
        records = []
        for delta, value in enumerate(values):
            if value is not ...:
                fields = [varint(len(field)) + field for field in (key, encoded(value))]
                record = b"\0\0" + varint(delta) + b"".join(fields) + b"\0"
                records.append(varint(len(record)) + record)
        flags = (producer >= 0) << 4 | bool(key) << 5  # In a transaction; a marker.
        body = struct.pack(">hiqqqhi", flags, len(values) - 1, at, at, producer, 0, 0) + array(
            records
        )
        head = struct.pack(">qiibI", self.end, len(body) + 9, 0, 2, crc32c(body))
        if producer >= 0:
            self._open.setdefault(producer, self.end)
        self.batches.append([self.end, self.end + len(values), head + body])
        self.end += len(values)

    def end_transaction(self, producer, commits):
        self.append(bytes(6), producer=producer, key=struct.pack(">hh", 0, commits))
        if not commits:
            self.aborted.append((producer, self._open[producer], self.end))
        del self._open[producer]

    def fetch(self, offset):
        stable = self.stable
        error = 0 if self.start <= offset <= self.end else 1
        batches = [data for _, end, data in self.batches if offset < end <= stable and not error]
        aborted = [struct.pack(">qq", *each[:2]) for each in self.aborted if offset < each[2]]
        data = b"".join(batches)
        head = struct.pack(">hqq", error, self.end, stable)
        return head + array(aborted) + struct.pack(">i", len(data)) + data


class ScriptedBroker(socketserver.ThreadingTCPServer):
    daemon_threads = True

    def __init__(self, host="127.0.0.1"):
        super().__init__((host, 0), ScriptedHandler)
        self.address, self.partitions = f"{host}:{self.server_address[1]}", [Partition()]
        self.cluster_id = "scripted"
        self.before = lambda request: None  # Gets each request's name, and may wait.
        threading.Thread(target=self.serve_forever, args=[0.05], daemon=True).start()

    def close(self):
        self.shutdown()
        self.server_close()


class ScriptedHandler(socketserver.StreamRequestHandler):
    def handle(self):
        with contextlib.suppress(OSError):
            while size := self.rfile.read(4):
                request = self.rfile.read(int.from_bytes(size))
                kind, version, _, name_size = struct.unpack_from(">hhih", request)
                self.server.before(REQUESTS[kind])
                answer = getattr(self, REQUESTS[kind])
                reply = request[4:8] + answer(version, request[10 + name_size :])
                self.wfile.write(struct.pack(">i", len(reply)) + reply)

    def versions(self, version, body):
        newest = {0: 3, 1: 4, 2: 1, 3: 2, 17: 1, 18: 0, 36: 0, 11: 0}
        known = [struct.pack(">hhh", kind, 0, last) for kind, last in newest.items()]
        return struct.pack(">h", 35) + array([]) if version else bytes(2) + array(known)

    def greet(self, version, body):
        return bytes(2) + array([string("PLAIN"), string("SCRAM-SHA-512")])

    def log_in(self, version, body):
        return struct.pack(">h", 58 * (body[4:] != b"\0ann\0hunter2")) + string("wrong") + bytes(4)

    def metadata(self, version, body):
        one = struct.pack(">i", 1)
        host, port = self.server.server_address
        broker = one + string(host) + struct.pack(">ih", port, -1)
        numbers = range(len(self.server.partitions))
        partitions = [struct.pack(">hii", 0, number, 1) + array([one]) * 2 for number in numbers]
        topic = bytes(2) + string(TOPIC) + b"\0" + array(partitions)
        return array([broker]) + string(self.server.cluster_id) + one + array([topic])

    def offsets(self, version, body):
        answers = []
        for number, when in struct.iter_unpack(">iq", body[14 + len(TOPIC) :]):
            log = self.server.partitions[number]
            offset = log.start if when == -2 else log.stable
            answers.append(struct.pack(">ihqq", number, 0, -1, offset))
        return array([string(TOPIC) + array(answers)])

    def fetch(self, version, body):
        time.sleep(0.02)
        answers = [
            struct.pack(">i", number) + self.server.partitions[number].fetch(offset)
            for number, offset, _ in struct.iter_unpack(">iqi", body[27 + len(TOPIC) :])
        ]
        return bytes(4) + array([string(TOPIC) + array(answers)])
