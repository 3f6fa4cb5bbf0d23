"""What plain CPython returns for a job at a snapshot.

The records come from the seed and from the writes that were acknowledged, never from the store.
They are streamed a page at a time, so memory follows the writes and not the table.
"""

import bisect
import contextlib
import dataclasses
import functools
import hashlib
import inspect
import itertools
import multiprocessing
import pickle
import struct
from collections import namedtuple
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from decimal import Decimal
from pathlib import Path
from types import CodeType
from typing import Any

from chunkwise.records import Record, unpack_columns
from workload import data

from .dataset import Dataset
from .ingest import WriteLog
from .traffic import Run, function_of

Row = tuple[Any, ...]  # The key columns come first.
KEY_SIZE = len(data.KEY)


def columns_read_by(
    function: Callable[..., Any], columns: Iterable[str] = data.COLUMNS
) -> list[str]:
    """The key, and the columns that it or its helpers name. Missing one fails loudly."""
    names: set[str] = set()
    pending = [function.__code__]
    while pending:
        code = pending.pop()
        helpers = map(function.__globals__.get, set(code.co_names) - names)
        pending += [helper.__code__ for helper in helpers if inspect.isfunction(helper)]
        pending += [constant for constant in code.co_consts if isinstance(constant, CodeType)]
        names.update(code.co_names)
    return [*data.KEY, *(name for name in columns if name in names and name not in data.KEY)]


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

    def __len__(self) -> int:
        """An overwrite keeps its record's id, and new records have higher ones."""
        records = self._dataset.records
        return records + sum(
            int(row[2]) >= records * self._dataset.thinning for row in self._written
        )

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
    """Equal, with the same types, the same digits in numbers and the same order in dicts."""
    if isinstance(a, Record) and hasattr(b, "_asdict"):
        return identical(dict(a), b._asdict())
    if type(a) is not type(b):
        return False
    if isinstance(a, Decimal):
        return bool(a.as_tuple() == b.as_tuple())
    if dataclasses.is_dataclass(a):
        return all(identical(getattr(a, f.name), getattr(b, f.name)) for f in dataclasses.fields(a))
    if isinstance(a, float):
        return struct.pack("d", a) == struct.pack("d", b)
    if isinstance(a, dict):
        return identical(list(a.items()), list(b.items()))
    if isinstance(a, list | tuple):
        return len(a) == len(b) and all(map(identical, a, b))
    return bool(a == b)


def _answer(dataset: Dataset, log: WriteLog, run: Run) -> Any:
    """Reads only the columns that the job names, unless it turns out to need others."""
    job = function_of(run.job)
    with contextlib.suppress(AttributeError):
        named = columns_read_by(job, dataset.columns)
        answer = job(Snapshot(dataset, log, run.snapshot, named), **run.params)
        if identical(run.value, answer):
            return run.value
    return job(Snapshot(dataset, log, run.snapshot, list(dataset.columns)), **run.params)


def _fault_of(dataset: Dataset, log: WriteLog, kept: Path | None, run: Run) -> str | None:
    question = repr((dataset, log, run.job, run.params)).encode()
    path = kept / hashlib.sha256(question).hexdigest() if kept else None
    if path and path.exists() and identical(run.value, pickle.loads(path.read_bytes())):
        return None
    expected = _answer(dataset, log, run)
    if not identical(run.value, expected):
        return (
            f"{run.job}(**{run.params}) at snapshot {run.snapshot} gave {run.value!r:.300}\n"
            f"  but CPython gives {expected!r:.300}"
        )
    if path:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(pickle.dumps(run.value))
    return None


def wrong_answers(
    dataset: Dataset, log: WriteLog, runs: Sequence[Run], processes: int, kept: Path | None = None
) -> list[str]:
    """Describes each run that is not exactly right. Every write must have been acknowledged.

    Answers that were found right stay in the folder `kept`, which spares CPython a second run.
    """
    with ProcessPoolExecutor(processes, multiprocessing.get_context("spawn")) as pool:
        faults = pool.map(functools.partial(_fault_of, dataset, log, kept), runs)
        return [fault for fault in faults if fault is not None]
