"""The record: a folder of JSON Lines files, one for each process.

An operation is two lines with one id: what was sent, written before sending, and what came back.
Times are the monotonic clock of the one machine that runs all clients. Any thread may use a Log.
"""

import hashlib
import itertools
import json
import threading
import time
from collections import namedtuple
from pathlib import Path

TABLE = "history"
COLUMNS = {
    "account": "int",
    "ts": "int",
    "id": "int",
    "batch": "int",
    "amount": "float",
    "status": "str",
    "device": "int?",
}
KEY = ("account", "ts", "id")
Row = namedtuple("Row", COLUMNS)

BATCH_KINDS = ("write", "load", "delete")
READ_KINDS = ("get", "scan", "job", "count", "head")
# Two outcomes are the recorder's own: no connection was made, or one was and no answer came.
UNREACHABLE = "Unreachable"
NO_REPLY = "NoReply"
UNKNOWN_OUTCOMES = ("OutcomeUnknown", NO_REPLY)
LONGEST_ANSWER = 50_000


def abridged(answer):
    """A long answer is recorded, and compared, as its start, its length and its digest."""
    if len(answer) <= LONGEST_ANSWER:
        return answer
    return f"{answer[:200]}... {len(answer)} {hashlib.sha256(answer.encode()).hexdigest()}"


class Failure(Exception):
    """An operation's error, by the name that the documentation gives it."""

    def __init__(self, code, message, **details):
        super().__init__(f"{code}: {message}")
        self.code = code
        self.message = message
        self.details = details


class Log:
    def __init__(self, folder, name, number):
        self._file = open(Path(folder) / f"{name}.jsonl", "x", buffering=1)
        self._lock = threading.Lock()
        self._ids = itertools.count(number * 10**8 + 1)

    def new_id(self):
        return next(self._ids)

    def note(self, kind, **fields):
        self._append(id=self.new_id(), kind=kind, start=time.monotonic(), **fields)

    def perform(self, request, action):
        """Logs `request`, calls `action` with it, and logs and returns the outcome."""
        request = {"id": self.new_id(), **request}
        self._append(start=time.monotonic(), **request)
        try:
            outcome = action(request)
        except Failure as failure:
            outcome = {"error": failure.code, "message": failure.message, **failure.details}
        self._append(id=request["id"], end=time.monotonic(), **outcome)
        return outcome

    def close(self):
        self._file.close()

    def _append(self, **fields):
        line = json.dumps(fields, separators=(",", ":")) + "\n"
        with self._lock:
            self._file.write(line)


def read(folder, is_growing=False):
    """Returns the operations and notes in the order they began, each as one dict."""
    entries = {}
    for path in sorted(Path(folder).glob("*.jsonl")):
        with open(path) as lines:
            for line in lines:
                if is_growing and not line.endswith("\n"):
                    break
                fields = json.loads(line)
                entries.setdefault(fields["id"], {}).update(fields)
    return sorted(entries.values(), key=lambda entry: entry["start"])
