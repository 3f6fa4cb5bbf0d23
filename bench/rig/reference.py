"""What plain CPython returns for a job at a snapshot.

The records come from the seed and from the writes that were acknowledged, never from the store.
They are streamed a page at a time, so memory follows the writes and not the table.
"""

import bisect
import inspect
import itertools
import multiprocessing
import struct
from collections import namedtuple
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from types import CodeType
from typing import Any

from chunkwise.records import unpack_columns
from workload import data

from .dataset import Dataset
from .ingest import WriteLog
from .traffic import JOBS, Run

Row = tuple[Any, ...]  # The key columns come first.
KEY_SIZE = len(data.KEY)


def columns_read_by(function: Callable[..., Any]) -> list[str]:
    """The key, and the columns that it or its helpers name. Missing one fails loudly."""
    names: set[str] = set()
    pending = [function.__code__]
    while pending:
        code = pending.pop()
        helpers = map(function.__globals__.get, set(code.co_names) - names)
        pending += [helper.__code__ for helper in helpers if inspect.isfunction(helper)]
        pending += [constant for constant in code.co_consts if isinstance(constant, CodeType)]
        names.update(code.co_names)
    return [*data.KEY, *(name for name in data.COLUMNS if name in names and name not in data.KEY)]


def _columns(page: bytes) -> list[list[Any]]:
    return [column.to_list() for column in unpack_columns(page)[1]]


class Snapshot:
    """The table at a snapshot, for a job to loop over any number of times."""

    def __init__(self, dataset: Dataset, log: WriteLog, snapshot: int, columns: Sequence[str]):
        self._dataset = dataset
        self._columns = columns
        self._record: Any = namedtuple("Txn", columns)  # type: ignore[misc]
        latest: dict[Row, Row] = {}
        for writer, snapshots in enumerate(log.snapshots):
            batches = bisect.bisect_right(snapshots, snapshot)
            for page in dataset.pages(columns, end=batches, **log.generator_options(writer)):
                latest.update((row[:KEY_SIZE], row) for row in zip(*_columns(page)))
        self._written = [latest[key] for key in sorted(latest)]

    def __iter__(self) -> Iterator[Any]:
        rows = itertools.chain.from_iterable(self._runs())
        return map(tuple.__new__, itertools.repeat(self._record), rows)

    def _runs(self) -> Iterator[Iterable[Row]]:
        """Each must be used up before the next is taken."""
        written = iter(self._written)
        write = next(written, None)
        for columns in map(_columns, self._dataset.pages(self._columns)):

            def key_at(index: int) -> Row:
                return tuple(column[index] for column in columns[:KEY_SIZE])

            rows, places, done = zip(*columns), range(len(columns[0])), 0
            while write is not None and (key := write[:KEY_SIZE]) <= key_at(-1):
                place = bisect.bisect_left(places, key, done, key=key_at)
                yield itertools.islice(rows, place - done)
                yield [write]
                done = place
                if key_at(place) == key:
                    next(rows)
                    done += 1
                write = next(written, None)
            yield rows
        if write is not None:
            yield [write, *written]


def identical(a: Any, b: Any) -> bool:
    """Equal, with the same types, the same bits in floats and the same order in dicts."""
    if type(a) is not type(b):
        return False
    if isinstance(a, float):
        return struct.pack("d", a) == struct.pack("d", b)
    if isinstance(a, dict):
        return identical(list(a.items()), list(b.items()))
    if isinstance(a, list | tuple):
        return len(a) == len(b) and all(map(identical, a, b))
    return bool(a == b)


def _fault_of(dataset: Dataset, log: WriteLog, run: Run) -> str | None:
    job = JOBS[run.job]
    expected = job(Snapshot(dataset, log, run.snapshot, columns_read_by(job)), **run.params)
    if identical(run.value, expected):
        return None
    return (
        f"{run.job}(**{run.params}) at snapshot {run.snapshot} gave {run.value!r:.300}\n"
        f"  but CPython gives {expected!r:.300}"
    )


def wrong_answers(
    dataset: Dataset, log: WriteLog, runs: Sequence[Run], processes: int
) -> list[str]:
    """Describes each run that is not exactly right. Every write must have been acknowledged."""
    with ProcessPoolExecutor(processes, multiprocessing.get_context("spawn")) as pool:
        faults = pool.map(_fault_of, itertools.repeat(dataset), itertools.repeat(log), runs)
        return [fault for fault in faults if fault is not None]
