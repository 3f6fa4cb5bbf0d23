"""Bulk load: pages are staged in parallel, and appear together at one snapshot."""

import contextlib
import itertools
import json
import os
import re
import sys
import tempfile
import threading
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence, Sized
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

from .arrow import values_of, with_index
from .batches import (
    Columns,
    dicts_in,
    is_arrow,
    is_frame,
    names_updated_by,
    pack_batch,
    updated_columns,
)
from .command import run_program
from .cores import usable_cores
from .errors import Cancelled, Error, InvalidInput
from .foreign_frames import Spool
from .parquet import ParquetFiles
from .progress import ProgressBar
from .records import CONTENT_TYPE, count_in
from .transport import Attempt, Request, Transport
from .writers import Ack, new_id

FIRST_PAGE_RECORDS = 1000
MAX_PAGE_RECORDS = 500_000
PAGE_BYTES = 32 << 20
MAX_PAGE_FIELDS = 8_000_000
LOOK_EVERY = 100  # Dicts, to judge the size of a page.
PAGES_IN_FLIGHT = min(max(6, usable_cores() // 2), 16)
SAMPLE_RECORDS = 20_000
MAX_ARGUMENT_BYTES = 1 << 15  # More paths than that reach the program in a file.
ABANDON_TIMEOUT = 1.0
STAGE_SHARE = 10.0  # Seconds. Staging a page again is costly, so a slow node gets longer.


def load_text_files(
    transport: Transport,
    table: str,
    files: Sequence[str],
    reading: Mapping[str, Any],
    command: str = "load",
) -> Ack:
    """CSV and JSON Lines are read by the chunkwise program, so both read a file alike. `reading`
    has that program's options."""
    if "dry_run" in reading:
        raise InvalidInput("a dry run is for the command line: `chunkwise load --dry-run`")
    options, environment = transport.command_options()
    for name, value in reading.items():
        if name in ("types", "rename"):
            if not isinstance(value, Mapping):
                raise InvalidInput(f"{name}= takes a dict, not {value!r}")
            name, value = name.removesuffix("s"), [f"{one}={other}" for one, other in value.items()]
        words = value if isinstance(value, Iterable) and not isinstance(value, str) else [value]
        options += [f"--{name.replace('_', '-')}={word}" for word in words]
    with _as_arguments(files) as paths:
        printed = run_program(command, table, *paths, *options, environment=environment)
    sys.stderr.writelines(re.findall(r"^created .*\n", printed, re.M))
    records, snapshot = re.findall(r"^(?:loaded|applied) (\d+) .* snapshot (\d+)$", printed, re.M)[
        -1
    ]
    return Ack(int(snapshot), int(records))


def refuse_text_options(names: Collection[str]) -> None:
    if names:
        files = "files" if {*names} <= {"ignore", "rename"} else "CSV and JSON files"
        raise InvalidInput(f"{', '.join(sorted(names))} is only for {files}")


@contextlib.contextmanager
def _as_arguments(files: Sequence[str]) -> Iterator[list[str]]:
    paths = [os.path.join(".", file) for file in files]  # So that none is taken for an option.
    listed = b"".join(os.fsencode(path) + b"\0" for path in paths)
    if len(listed) <= MAX_ARGUMENT_BYTES:
        yield paths
        return
    with tempfile.NamedTemporaryFile() as file:
        file.write(listed)
        file.flush()
        yield [file.name, "--listed"]


def count_records(source: Any) -> int | None:
    if isinstance(source, ParquetFiles):
        return source.records
    return len(source) if isinstance(source, Sized) and not isinstance(source, Mapping) else None


def sample_keys(source: Any, columns: Columns, key: Sequence[str], records: int) -> Any:
    """The key columns of records drawn evenly from any source that has a length."""
    step = max(1, records // SAMPLE_RECORDS)
    if is_frame(source):
        sample = source.iloc[::step]
        return sample.loc[:, sample.columns.isin(key)]
    if isinstance(source, list | tuple):
        return [{name: row.get(name) for name in key} for row in source[::step]]
    if isinstance(source, Spool):
        return [row for part in source.parts() for row in sample_keys(part, columns, key, records)]
    part = with_index(source)
    names = [name for name in key if name in part.schema.names and len(part)]
    taken = [values_of(name, part[name].take(list(range(0, len(part), step)))) for name in names]
    return [dict(zip(names, row)) for row in zip(*taken)]


def _take_dicts(dicts: Iterator[Any], most: int) -> list[Any]:
    """Fewer if their text is long, which the page before cannot tell."""
    rows: list[Any] = []
    size = 0
    while size < PAGE_BYTES and (more := list(itertools.islice(dicts, min(LOOK_EVERY, most)))):
        rows += more
        most -= len(more)
        values = more[-1].values() if isinstance(more[-1], Mapping) else ()
        size += len(more) * sum(len(value) for value in values if isinstance(value, str | bytes))
    return rows


def parts_in(source: Any) -> Iterable[Any]:
    return source.parts() if isinstance(source, Spool) else [source]


def parts_of_update(rows: Any, most: int) -> Iterator[Any]:
    """At least one: frames, or lists of up to `most` dicts that all name the same columns."""
    if is_frame(rows) or is_arrow(rows) or isinstance(rows, Spool):
        yield from parts_in(rows)
        return
    dicts = iter(dicts_in(rows))
    yield (part := _take_dicts(dicts, most))
    first, done = part[:1], len(part)
    while part := _take_dicts(dicts, most):
        names_updated_by(first + part, done - 1)
        yield part
        done += len(part)


def pages_of_update(columns: Columns, parts: Iterable[Any]) -> Iterator[bytes]:
    done = 0
    for part in parts:
        yield from paginate(updated_columns(columns, part), [part], len(columns), done)
        done += len(part)


def _cut(rows: Any, start: int, count: int) -> Any:
    return (rows.iloc if is_frame(rows) else rows)[start : start + count]


def _pack_pages(columns: Columns, rows: Any, first: int) -> Iterator[bytes]:
    """One page, or several if it comes out too large."""
    page = pack_batch(columns, rows, first)
    if len(page) <= PAGE_BYTES * 3 // 2 or len(rows) == 1:
        yield page
        return
    count = max(len(rows) * PAGE_BYTES // len(page), 1)
    del page
    for start in range(0, len(rows), count):
        yield from _pack_pages(columns, _cut(rows, start, count), first + start)


def paginate(
    columns: Columns, sources: Iterable[Any], width: int = 0, before: int = 0
) -> Iterator[bytes]:
    """Each source is a DataFrame, an Arrow table or an iterable of dicts. `width` is the number of
    the table's columns, if `columns` has only some. `before` records came before these."""
    # The node counts the fields that a page leaves out, too.
    most = min(MAX_PAGE_RECORDS, MAX_PAGE_FIELDS // (width or len(columns)))
    size, done = FIRST_PAGE_RECORDS, 0
    for source in sources:
        source = with_index(source) if is_arrow(source) else source
        dicts = None if is_frame(source) or is_arrow(source) else iter(dicts_in(source))
        start = 0
        while len(rows := _cut(source, start, size) if dicts is None else _take_dicts(dicts, size)):
            for page in _pack_pages(columns, rows, before + done):
                size = min(max(count_in(page) * PAGE_BYTES // len(page), 1), most)
                yield page
            start, done = start + len(rows), done + len(rows)
    if done == 0:
        yield pack_batch(columns, [])


class Load:
    """The calls of one load. `timeout` is for each, and `staging` goes into each page's query."""

    def __init__(
        self,
        transport: Transport,
        path: str,
        table_id: str,
        number: int,
        timeout: float,
        **staging: object,
    ) -> None:
        self._transport, self._path, self._timeout = transport, path, timeout
        self._query, self._staging = {"id": table_id, "load": number}, staging

    def stage(
        self,
        pages: Iterable[tuple[int, bytes]],
        total: int | None = None,
        on_staged: Callable[[bytes], None] = lambda page: None,
    ) -> list[int]:
        """Takes pages with their numbers, and returns how many records each had."""
        has_ended = threading.Event()

        def stage_one(number: int, page: bytes) -> int:
            request = self._post("stage", page, page=number, **self._staging)

            def send(attempt: Attempt) -> bytes:
                if has_ended.is_set():
                    raise Cancelled("the load was abandoned")
                return self._transport.send(attempt, request)[0]

            share = STAGE_SHARE + request.transfer_seconds()
            reply = self._transport.fail_over(send, self._timeout, share)
            on_staged(page)
            return int(json.loads(reply)["records"])

        staged: list[Future[int]] = []
        sent = 0
        pool = ThreadPoolExecutor(PAGES_IN_FLIGHT)
        try:
            with ProgressBar() as bar:
                for number, page in pages:
                    if len(staged) >= PAGES_IN_FLIGHT:
                        sent += staged[-PAGES_IN_FLIGHT].result()
                        bar.show(f"loading: {sent} records", sent / total if total else None)
                    staged.append(pool.submit(stage_one, number, page))
                return [future.result() for future in staged]
        finally:
            has_ended.set()
            pool.shutdown(wait=False)  # The cluster refuses a page that arrives after an abandon.

    def commit(self, pages: int) -> int:
        """Returns the snapshot."""
        request, transport = self._post("commit", pages=pages), self._transport
        reply = transport.fail_over(
            lambda attempt: transport.send(attempt, request)[0], self._timeout, STAGE_SHARE, True
        )
        return int(json.loads(reply)["snapshot"])

    def abandon(self) -> None:
        """It cannot undo a commit. If it fails, the cluster drops the pages after a while."""
        with contextlib.suppress(Error):
            self._transport.call(self._post("abandon"), ABANDON_TIMEOUT)

    def progress(self) -> Any:
        request = Request("GET", f"{self._path}/load", query=dict(self._query))
        return json.loads(self._transport.call(request, self._timeout)[0])

    def _post(self, verb: str, body: bytes = b"", **query: object) -> Request:
        headers = {"Content-Type": CONTENT_TYPE}
        return Request("POST", f"{self._path}/{verb}", body, self._query | query, headers)


def load_pages(
    transport: Transport,
    path: str,
    table_id: str,
    pages: Iterable[bytes],
    timeout: float,
    total: int | None = None,
    on_staged: Callable[[bytes], None] = lambda page: None,
    before_commit: Callable[[], None] = lambda: None,
    **staging: object,
) -> Ack:
    load = Load(transport, path, table_id, new_id(), timeout, **staging)
    try:
        counts = load.stage(enumerate(pages), total, on_staged)
        before_commit()
        return Ack(load.commit(len(counts)), sum(counts))
    except BaseException:
        load.abandon()
        raise
