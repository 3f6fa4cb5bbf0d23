"""A table: write to it, read it, and run jobs on it. Thread-safe."""

import base64
import contextlib
import functools
import itertools
import json
import math
import time
import urllib.parse
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from datetime import timedelta
from typing import Any, TypeVar

from . import frames, loading
from .batches import is_arrow, is_frame, pack_batch, pack_keys
from .columns import convert
from .errors import Denied, Error, InvalidInput
from .job import JOB_TIMEOUT, Function, Job
from .parquet import ParquetFiles
from .records import (
    CONTENT_TYPE,
    MICROSECOND,
    UNIX_EPOCH,
    Record,
    count_in,
    unpack_columns,
    unpack_lazily,
)
from .repeats import RepeatCounter
from .second_tables import TableParameter
from .sources import TextFiles, resolve
from .transport import DEFAULT_TIMEOUT, Request, Transport, check_timeout
from .writers import Ack, Writers

T = TypeVar("T")

PAGE_SHARE = 2.0  # Seconds.
FRAME_PAGE = 1 << 19  # Records.
SPREAD_BYTES = 16 << 20  # A larger load first spreads an empty table over the nodes.


def table_path(name: str) -> str:
    if not isinstance(name, str) or not name:
        raise InvalidInput(f"a table's name must be a non-empty string, not {name!r}")
    return f"/v1/tables/{urllib.parse.quote(name, safe='')}"


class Table(TableParameter):
    def __init__(self, transport: Transport, writers: Writers, described: Mapping[str, Any]):
        self.name: str = described["name"]
        self.id: str = described["id"]
        self.columns: dict[str, str] = described["columns"]
        self.key: tuple[str, ...] = tuple(described["key"])
        self._transport = transport
        self._writers = writers
        self._path = table_path(self.name)

    def __repr__(self) -> str:
        return f"<Table {self.name} with {len(self.columns)} columns and key {self.key}>"

    def write(self, rows: Any, *, timeout: float = DEFAULT_TIMEOUT) -> Ack:
        """Puts dicts, a DataFrame or an Arrow table, as one atomic batch."""
        return self.write_page(pack_batch(self.columns, rows), timeout=timeout)

    def write_page(self, page: bytes, *, timeout: float = DEFAULT_TIMEOUT) -> Ack:
        """`write` for records that are already in the HTTP API's packed format."""
        return self._commit("write", page, timeout)

    def delete(self, keys: Any, *, timeout: float = DEFAULT_TIMEOUT) -> Ack:
        """Deletes the records with these keys, as one atomic batch. They need not exist."""
        if not (is_frame(keys) or is_arrow(keys)):
            if not isinstance(keys, Iterable) or isinstance(keys, str | bytes | Mapping):
                raise InvalidInput("delete takes a list of keys; for one key, pass [key]")
            keys = [dict(zip(self.key, self._key_fields(key))) for key in keys]
        key_columns = {name: self.columns[name] for name in self.key}
        return self._commit("delete", pack_keys(key_columns, keys), timeout)

    def load(self, source: Any, *, timeout: float = 10 * DEFAULT_TIMEOUT, **reading: Any) -> Ack:
        """Adds any amount of data, all or nothing: files or folders (CSV, JSON Lines, Parquet), or
        anything that `write` takes. `reading` has options of `chunkwise load`, for text. Parquet
        takes `ignore`."""
        source = resolve(source, reading)
        if isinstance(source, TextFiles):
            return loading.load_text_files(self._transport, self.name, source.paths, reading)
        if reading:
            raise InvalidInput(f"{', '.join(reading)} is only for CSV and JSON files")
        table_id = self._current_id(timeout)
        total = loading.count_records(source)
        parts = source.read(self.columns) if isinstance(source, ParquetFiles) else [source]
        pages = loading.paginate(self.columns, parts)
        first = next(pages)
        can_sample = isinstance(source, list | ParquetFiles) or is_frame(source) or is_arrow(source)
        if can_sample and total and (size := len(first) * total // count_in(first)) > SPREAD_BYTES:
            with contextlib.suppress(InvalidInput):  # The load itself says which record it was.
                self.presplit(loading.sample_keys(source, self.columns, self.key, total), size)
        pages = itertools.chain([first], pages)
        repeats = RepeatCounter(self.key)
        ack = loading.load_pages(
            self._transport, self._path, table_id, pages, timeout, total, repeats.add
        )
        repeats.note()
        return ack

    def load_pages(self, pages: Iterable[bytes], *, timeout: float = 10 * DEFAULT_TIMEOUT) -> Ack:
        """`load` for records that are already in the HTTP API's packed format."""
        table_id = self._current_id(timeout)
        return loading.load_pages(self._transport, self._path, table_id, pages, timeout)

    def presplit(self, sample: Any, total_bytes: int) -> int:
        """Spreads an empty table over the cluster for a load of about `total_bytes`, whose keys
        are like those of `sample`. Returns the number of ranges."""
        body = pack_keys({name: self.columns[name] for name in self.key}, sample)
        query: dict[str, object] = {"bytes": total_bytes}
        headers = {"Content-Type": CONTENT_TYPE}
        request = Request("POST", f"{self._path}/presplit", body, query, headers)
        reply = self._send(request, lambda: self._transport.call(request, first_share=PAGE_SHARE))
        return int(json.loads(reply[0])["ranges"])

    def get(
        self, key: Any, *, snapshot: int | None = None, timeout: float = DEFAULT_TIMEOUT
    ) -> Record | None:
        request = self._read_request("get", {"key": self._json_key(key)}, snapshot)
        reply = self._send(request, lambda: self._transport.call(request, timeout), timeout)
        return next(unpack_lazily(reply[0], self.key), None)

    def scan(
        self,
        columns: Sequence[str] | None = None,
        *,
        prefix: Any = None,
        start: Any = None,
        before: Any = None,
        snapshot: int | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> Iterator[Record]:
        """The records in key order, at one snapshot. `prefix`, `start` and `before` are values of
        the first key columns. `timeout` is for each page."""
        options = {"prefix": prefix, "start": start, "before": before, "snapshot": snapshot}
        pages = self._pages({}, columns, timeout=timeout, **options)
        return itertools.chain.from_iterable(unpack_lazily(page, self.key) for page in pages)

    def to_pandas(self, columns: Sequence[str] | None = None, **options: Any) -> Any:
        """What `scan` gives for the same arguments, as a DataFrame."""
        return frames.pages_to_pandas(self._pages({"limit": FRAME_PAGE}, columns, **options))

    def to_arrow(self, columns: Sequence[str] | None = None, **options: Any) -> Any:
        """What `scan` gives for the same arguments, as an Arrow table."""
        return frames.pages_to_arrow(self._pages({"limit": FRAME_PAGE}, columns, **options))

    def _pages(
        self,
        members: dict[str, Any],
        columns: Sequence[str] | None,
        *,
        prefix: Any = None,
        start: Any = None,
        before: Any = None,
        snapshot: int | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> Iterator[bytes]:
        bounds = {"prefix": prefix, "from": start, "before": before}
        members |= {
            name: self._json_key(bound, whole=False)
            for name, bound in bounds.items()
            if bound is not None
        }
        if columns is not None:
            members["columns"] = [columns] if isinstance(columns, str) else list(columns)

        def fetch(at: int | None) -> tuple[bytes, Mapping[str, str]]:
            request = self._read_request("scan", members, at)
            call = functools.partial(self._transport.call, request, timeout, PAGE_SHARE)
            return self._send(request, call, timeout) if members.keys() & bounds else call()

        def pages(body: bytes, headers: Mapping[str, str]) -> Iterator[bytes]:
            yield body
            while "chunkwise-resume" in headers:
                if "columns" not in members:  # One may be added meanwhile.
                    members["columns"] = [column.name for column in unpack_columns(body)[1]]
                members["resume"] = headers["chunkwise-resume"]
                body, headers = fetch(int(headers["chunkwise-snapshot"]))
                yield body

        # The first page is fetched now, so that the snapshot is that of this call.
        return pages(*fetch(snapshot))

    def run(self, function: Function, /, **params: Any) -> Any:
        """Returns what `function(records, **params)` returns, or raises what it raises."""
        return Job.prepare(self._transport, self._path, function, params).run()

    def submit(
        self,
        function: Function,
        params: Mapping[str, Any] | None = None,
        *,
        snapshot: int | None = None,
        timeout: float = JOB_TIMEOUT,
    ) -> Job:
        """Returns as soon as a node has taken the job. Without `snapshot` it reads the latest."""
        job = Job.prepare(self._transport, self._path, function, params or {}, snapshot, timeout)
        return job.submit()

    def save(
        self,
        function: Function,
        params: Mapping[str, Any] | None = None,
        *,
        to: str,
        mode: str = "create",
        columns: Sequence[str] | None = None,
        key: str | Sequence[str] | None = None,
        snapshot: int | None = None,
        timeout: float = JOB_TIMEOUT,
    ) -> int:
        """Makes the table `to` of the dict, list or set that `function` returns, which never leaves
        the cluster. If it exists, `mode` may be "replace" or "append". Returns how many records
        were saved."""
        key = [key] if isinstance(key, str) else key
        save_as = {"table": to, "columns": columns, "key": key, "mode": mode}
        job = Job.prepare(
            self._transport, self._path, function, params or {}, snapshot, timeout, save_as=save_as
        )
        return int(job.run())

    def explain(self, function: Function, /, **params: Any) -> str:
        """The function's own lines, marked with how each loop over the table is split, and why."""
        job = Job.prepare(self._transport, self._path, function, params, explain=True)
        return str(job.run())

    def add_column(self, name: str, kind: str) -> None:
        """Adds a column of a type such as "int?". Records that exist have None in it."""
        members = {"name": name, "type": kind.rstrip("?") + "?"}
        changed = self._transport.change("POST", f"{self._path}/columns", members, id=self.id)
        self.columns = changed.get("columns", self.columns)

    def set_retention(
        self,
        column: str,
        keep: timedelta | float,
        *,
        unit: str | None = None,
        oldest_year: int | None = None,
    ) -> None:
        """Records go once `column` is older than `keep` (seconds, if a number). For an int column,
        `unit` is "s", "ms", "us" or "ns" since 1970, and `oldest_year` is needed if its times go
        back over nine years."""
        seconds = keep.total_seconds() if isinstance(keep, timedelta) else keep
        members = {"column": column, "keep_seconds": math.ceil(seconds), "unit": unit}
        members["oldest_year"] = oldest_year
        self._transport.change("POST", f"{self._path}/retention", members, id=self.id)

    def clear_retention(self) -> None:
        self._transport.change("DELETE", f"{self._path}/retention", id=self.id)

    def _commit(self, verb: str, body: bytes, timeout: float) -> Ack:
        headers = {"Content-Type": CONTENT_TYPE}
        request = Request("POST", f"{self._path}/{verb}", body, headers=headers)
        return self._send(request, lambda: self._writers.commit(request, timeout), timeout)

    def _send(self, request: Request, call: Callable[[], T], timeout: float = DEFAULT_TIMEOUT) -> T:
        """Has `call` send the request for this very table, so that no late copy reaches another.
        If the table has been made anew with the same key, this object moves on to that one."""
        request.query["id"] = self.id
        check_timeout(timeout)
        deadline = time.monotonic() + timeout
        try:
            return call()
        except InvalidInput as error:
            try:
                current = self._transport.get_json(self._path, max(deadline - time.monotonic(), 1))
            except Error:
                raise error from None
            if tuple(current["key"]) != self.key or current["id"] == request.query["id"]:
                raise
        self.id = request.query["id"] = current["id"]
        self.columns = current["columns"]
        return call()

    def _current_id(self, timeout: float) -> str:
        request = Request("GET", self._path)
        with contextlib.suppress(Denied):  # The load itself says which right it needs.
            self._send(request, lambda: self._transport.call(request, timeout), timeout)
        return str(request.query["id"])

    def _read_request(self, verb: str, members: Mapping[str, Any], snapshot: int | None) -> Request:
        query: dict[str, object] = {} if snapshot is None else {"snapshot": snapshot}
        body = json.dumps(members).encode()
        return Request("POST", f"{self._path}/{verb}", body, query, {"Accept": CONTENT_TYPE})

    def _key_fields(self, key: Any, whole: bool = True) -> Sequence[Any]:
        """A key is a tuple, a dict or record with the key's columns, or a lone value."""
        if isinstance(key, Mapping):
            return [key.get(name) for name in self.key]
        fields = key if isinstance(key, tuple | list) else [key]
        if len(fields) > len(self.key) or (whole and len(fields) < len(self.key)):
            raise InvalidInput(f"the key of {self.name} is ({', '.join(self.key)}), not {key!r}")
        return fields

    def _json_key(self, key: Any, whole: bool = True) -> list[Any]:
        fields = zip(self.key, self._key_fields(key, whole))
        return [_to_json(self.columns[n], convert(n, self.columns[n], v)) for n, v in fields]


def _to_json(kind: str, stored: Any) -> Any:
    if kind == "timestamp":
        return (UNIX_EPOCH + stored * MICROSECOND).isoformat()
    if kind == "float" and not math.isfinite(stored):
        return json.dumps(stored)
    if kind == "bytes":
        stored = base64.b64encode(stored)
    return stored.decode() if isinstance(stored, bytes) else stored
