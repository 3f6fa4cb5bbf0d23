"""Parquet files as the pages of a load. Arrow reads and converts without Python's lock, so threads
use all the cores."""

import threading
from collections import deque
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

from . import loading
from .batches import Columns
from .cores import usable_cores
from .parquet import ParquetFiles, Run

T = TypeVar("T")

BYTES_AHEAD = 64 << 20  # For each thread.
MOST_SAMPLED_RUNS = 2000


def in_order(
    make: Callable[[T], Iterable[bytes]], items: Sequence[T], threads: int
) -> Generator[bytes, None, None]:
    """What `make` gives for each item in turn, made ahead on other threads in bounded memory."""
    changed = threading.Condition()
    made: list[deque[bytes | None]] = [deque() for _ in items]
    held, current, is_closed = 0, 0, False

    def work(number: int) -> None:
        nonlocal held

        def may_go_on() -> bool:
            is_awaited = number == current and not made[number]
            return is_closed or is_awaited or held < threads * BYTES_AHEAD

        try:
            with changed:
                changed.wait_for(may_go_on)
            for page in () if is_closed else make(items[number]):
                with changed:
                    made[number].append(page)
                    held += len(page)
                    changed.notify_all()
                    changed.wait_for(may_go_on)
                if is_closed:
                    return
        finally:
            with changed:
                made[number].append(None)
                changed.notify_all()

    def take() -> bytes | None:
        nonlocal held, current
        with changed:
            changed.wait_for(lambda: made[current])
            page = made[current].popleft()
            held -= len(page or b"")
            current += page is None
            changed.notify_all()
        return page

    pool = ThreadPoolExecutor(threads)
    try:
        for future in [pool.submit(work, number) for number in range(len(items))]:
            yield from iter(take, None)
            future.result()
    finally:
        with changed:
            is_closed = True
            changed.notify_all()
        pool.shutdown(cancel_futures=True)


def pages_of(
    files: ParquetFiles, columns: Columns, runs: Sequence[Run], only: Sequence[str] | None = None
) -> Generator[bytes, None, None]:
    """The same runs always give the same pages, whatever other columns the table has."""
    read = files.reader(columns, only)
    columns = columns if only is None else {name: columns[name] for name in only}

    def pack(run: Run) -> Iterator[bytes]:
        done = run.first
        for part in read(run):
            most = min(loading.MAX_PAGE_RECORDS, loading.MAX_PAGE_FIELDS // (part.num_columns or 1))
            pages = max(-(-part.nbytes // loading.PAGE_BYTES), -(-len(part) // most), 1)
            size = max(-(-len(part) // pages), 1)
            for start in range(0, len(part), size):
                yield from loading._pack_pages(columns, part[start : start + size], done + start)
            done += len(part)

    yield from in_order(pack, runs, usable_cores())
    if not any(run.records for run in runs):
        yield from loading.paginate(columns, [])


def sample_of(files: ParquetFiles, columns: Columns, key: Sequence[str]) -> list[Any]:
    """The key columns of records drawn evenly from the files."""
    read, runs = files.reader(columns, key), files.runs[:: len(files.runs) // MOST_SAMPLED_RUNS + 1]
    records = sum(run.records for run in runs)

    def draw(run: Run) -> list[Any]:
        return [
            row for part in read(run) for row in loading.sample_keys(part, columns, key, records)
        ]

    with ThreadPoolExecutor(usable_cores()) as pool:
        return [row for rows in pool.map(draw, runs) for row in rows]
