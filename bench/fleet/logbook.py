"""Entries as compressed JSON Lines, a file for each process. Times are Unix time. Thread-safe."""

import contextlib
import gzip
import json
import threading
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

FLUSH_INTERVAL = 1.0

Entry = dict[str, Any]
Entries = dict[str, list[Entry]]  # By kind.


class Logbook:
    def __init__(self, path: Path) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        self._file = gzip.open(f"{path}.jsonl.gz", "xt", compresslevel=4)
        self._lock = threading.Lock()
        self._flushed = 0.0

    def add(self, kind: str, **fields: object) -> None:
        line = json.dumps({"kind": kind, **fields}, separators=(",", ":")) + "\n"
        with self._lock:
            self._file.write(line)
            if time.monotonic() > self._flushed + FLUSH_INTERVAL:
                self._file.flush()
                self._flushed = time.monotonic()

    def flush(self) -> None:
        with self._lock:
            self._file.flush()

    def close(self) -> None:
        self._file.close()


def read(folder: Path) -> Entries:
    """Everything in and below the folder, including logs that are still being written."""
    entries: Entries = defaultdict(list)
    for path in sorted(folder.rglob("*.jsonl.gz")):
        with gzip.open(path, "rt") as lines, contextlib.suppress(EOFError):
            for entry in map(json.loads, lines):
                entries[entry["kind"]].append(entry)
    return entries
