"""Streams generated batches into the table at a steady rate, and notes each acknowledgement."""

import contextlib
import math
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import chunkwise

from .dataset import Dataset

LEAST_WRITERS = 4
MOST_BATCH_RECORDS = 1000  # A higher rate takes more writers.
BATCH_INTERVAL = 0.1  # Seconds between one writer's batches.
# Long enough to outlast any fault, since a write with an unknown outcome cannot be checked.
WRITE_TIMEOUT = 90.0


@dataclass(frozen=True)
class Write:
    """Times are on the monotonic clock. A batch is sent late if the one before it was slow."""

    due: float
    acknowledged: float
    snapshot: int


@dataclass(frozen=True)
class WriteLog:
    """All that the reference needs to know about the writes."""

    batch_records: int
    snapshots: list[list[int]]  # By writer, and then by batch.

    def generator_options(self, writer: int) -> dict[str, int]:
        return {
            "writers": len(self.snapshots),
            "writer": writer,
            "page_records": self.batch_records,
        }

    @property
    def records(self) -> int:
        return self.batch_records * sum(map(len, self.snapshots))

    @property
    def last_snapshot(self) -> int:
        return max((snapshots[-1] for snapshots in self.snapshots if snapshots), default=0)


class Ingest:
    """Writes for as long as its `with` block. A failed write is raised when the block ends."""

    def __init__(self, table: chunkwise.Table, dataset: Dataset, records_per_second: float) -> None:
        per_interval = records_per_second * BATCH_INTERVAL
        threads = max(LEAST_WRITERS, math.ceil(per_interval / MOST_BATCH_RECORDS))
        writers = threads if records_per_second > 0 else 0
        batch_records = math.ceil(per_interval / threads)
        self.log = WriteLog(batch_records, [[] for _ in range(writers)])
        self.writes: list[Write] = []
        self._table = table
        self._dataset = dataset
        self._rate = records_per_second
        self._stopping = threading.Event()
        self._pool = ThreadPoolExecutor(threads)

    def __enter__(self) -> "Ingest":
        self._writers = [self._pool.submit(self._write, w) for w in range(len(self.log.snapshots))]
        return self

    def __exit__(self, *_: object) -> None:
        self._stopping.set()
        self._pool.shutdown()
        for writer in self._writers:
            writer.result()

    def _write(self, writer: int) -> None:
        writers = len(self.log.snapshots)
        interval = self.log.batch_records * writers / self._rate
        with contextlib.closing(
            self._dataset.pages((), **self.log.generator_options(writer))
        ) as pages:
            due = 0.0
            for page in pages:
                due = due + interval if due else time.monotonic() + interval * writer / writers
                if self._stopping.wait(due - time.monotonic()):
                    return
                ack = self._table.write_page(page, timeout=WRITE_TIMEOUT)
                self.writes.append(Write(due, time.monotonic(), ack.snapshot))
                self.log.snapshots[writer].append(ack.snapshot)
