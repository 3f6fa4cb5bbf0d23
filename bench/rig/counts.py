"""What one job costs a local cluster that runs nothing else, in counts and processor time."""

import math
import time
from collections import Counter
from dataclasses import dataclass
from typing import Any

import chunkwise

from .processes import nodes_of, processor_clock
from .target import Target
from .traffic import Run, run_job

IDLE_SECONDS = 2.0


@dataclass(frozen=True)
class Counts:
    """Times are the processor's, in milliseconds. What a receipt does not say is NaN."""

    run: Run
    steps: float
    driver: float
    path: float  # Of the pieces on the critical path.
    node: float  # The most that one node spent outside its workers: merging, sorting and sending.
    piece: float  # The largest.
    piece_records: float
    messages_by_node: list[Counter[str]]  # That each sent, by method.
    bytes_by_node: list[Counter[str]]

    @property
    def serial(self) -> float:
        return math.inf if self.run.error else self.driver + self.path + self.node

    @property
    def messages(self) -> float:
        return sum(node.total() for node in self.messages_by_node) / len(self.messages_by_node)

    @property
    def kilobytes(self) -> float:
        return sum(node.total() for node in self.bytes_by_node) / len(self.bytes_by_node) / 1e3


class Meter:
    """One node drives all the jobs, so that only a job's first run compiles."""

    def __init__(self, target: Target) -> None:
        nodes = nodes_of(target.folder)
        self._pids = [node["pid"] for node in nodes]
        self._nodes = [Target(target.folder, [node["address"]]).transport() for node in nodes]
        self._table = chunkwise.Database(self._nodes[-1]).table(target.table)
        before = self._clocks()
        time.sleep(IDLE_SECONDS)
        self._idle = [(new - old) / IDLE_SECONDS for old, new in zip(before, self._clocks())]

    def close(self) -> None:
        for node in self._nodes:
            node.close()

    def count(self, job: str, params: dict[str, Any], timeout: float) -> Counts:
        sent_before, clocks_before = self._sent(), self._clocks()
        run = run_job(self._table, job, params, timeout=timeout)
        clocks, sent = self._clocks(), self._sent()
        busiest = max(
            new - old - idle * run.seconds
            for old, new, idle in zip(clocks_before, clocks, self._idle)
        )
        serial = (run.receipt or {}).get("serial", {})

        def since(unit: str) -> list[Counter[str]]:
            return [
                Counter({method: new[method][unit] for method in new})
                - Counter({method: old[method][unit] for method in old})
                for old, new in zip(sent_before, sent)
            ]

        return Counts(
            run,
            steps=serial.get("steps", math.nan),
            driver=serial.get("driver_nanoseconds", math.nan) / 1e6,
            path=serial.get("path_nanoseconds", math.nan) / 1e6,
            node=max(busiest, 0) * 1e3,
            piece=serial.get("largest_piece_nanoseconds", math.nan) / 1e6,
            piece_records=serial.get("largest_piece_records", math.nan),
            messages_by_node=since("messages_sent"),
            bytes_by_node=since("bytes_sent"),
        )

    def _clocks(self) -> list[float]:
        return [processor_clock(pid) for pid in self._pids]

    def _sent(self) -> list[dict[str, Any]]:
        """By node and method. Heartbeats and the log are not the job's."""
        every = (node.get_json("/v1/node")["methods"] for node in self._nodes)
        return [
            {name: sent for name, sent in own.items() if name.startswith(("jobs.", "exchange."))}
            for own in every
        ]
