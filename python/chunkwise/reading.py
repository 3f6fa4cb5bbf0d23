"""What a table and a sample of one share: reading their records, and running jobs. Thread-safe."""

import base64
import functools
import itertools
import json
import math
import operator
import sys
import time
import urllib.parse
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any, TypeVar

from . import frames
from .c_stream import Streams
from .columns import convert
from .errors import Error, InvalidInput, Refused
from .job import JOB_TIMEOUT, Function, Job, Snapshot
from .packing.packages import PYTHON
from .records import CONTENT_TYPE, MICROSECOND, UNIX_EPOCH, Record, unpack_columns, unpack_lazily
from .second_tables import TableParameter
from .transport import DEFAULT_TIMEOUT, Request, Transport, check_timeout

T = TypeVar("T")

PAGE_SHARE = 2.0  # Seconds.
FRAME_PAGE = 1 << 19  # Records.


def table_path(name: str) -> str:
    if not isinstance(name, str) or not name:
        raise InvalidInput(f"a table's name must be a non-empty string, not {name!r}")
    return f"/v1/tables/{urllib.parse.quote(name, safe='')}"


def whole_number(name: str, value: Any) -> int:
    if not hasattr(value, "__index__") or not 0 <= value < 2**63:
        raise InvalidInput(f"{name} must be a whole number from 0 to 2**63 - 1, not {value!r}")
    return operator.index(value)


class Readable(TableParameter):
    def __init__(self, transport: Transport, described: Mapping[str, Any]):
        self.name: str = described["name"]
        self.id: str = described["id"]
        self.columns: dict[str, str] = described["columns"]
        self.key: tuple[str, ...] = tuple(described["key"])
        self._transport = transport
        self._path = table_path(self.name)
        self._streams = Streams()

    def __len__(self) -> int:
        return self.count()

    def __bool__(self) -> bool:
        """Even if it is empty, and without asking the cluster."""
        return True

    def count(self, *, snapshot: Snapshot = None, timeout: float = DEFAULT_TIMEOUT) -> int:
        """The number of records."""
        request = self._read_request("count", {}, snapshot)
        return int(json.loads(self._transport.call(request, timeout, PAGE_SHARE)[0])["records"])

    def head(
        self, n: int = 5, columns: Sequence[str] | None = None, **options: Any
    ) -> list[Record]:
        """The first `n` records that `scan` gives for the other arguments."""
        n = whole_number("n", n)
        pages = self._pages({"limit": max(n, 1)}, columns, **options)
        records = itertools.chain.from_iterable(unpack_lazily(page, self.key) for page in pages)
        return list(itertools.islice(records, n))

    def scan(
        self,
        columns: Sequence[str] | None = None,
        *,
        prefix: Any = None,
        start: Any = None,
        before: Any = None,
        snapshot: Snapshot = None,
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

    def __arrow_c_stream__(self, requested_schema: Any = None) -> Any:
        """`to_arrow`, for Polars, DuckDB and the like."""
        caller = sys._getframe().f_back
        return self._streams.open(self.name, self._read_for_stream, caller, requested_schema)

    def _read_for_stream(self, snapshot: int | None, only_first: bool) -> tuple[Any, int]:
        request = self._read_request("scan", {"limit": 1}, snapshot)
        first, headers = self._transport.call(request, DEFAULT_TIMEOUT, PAGE_SHARE)
        snapshot = int(headers["chunkwise-snapshot"])
        records = frames.pages_to_arrow([first]) if only_first else self.to_arrow(snapshot=snapshot)
        return records, snapshot

    def _pages(
        self,
        members: dict[str, Any],
        columns: Sequence[str] | None,
        *,
        prefix: Any = None,
        start: Any = None,
        before: Any = None,
        snapshot: Snapshot = None,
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

        def fetch(at: Snapshot) -> tuple[bytes, Mapping[str, str]]:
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
        return self._run(function, params)

    def submit(
        self,
        function: Function,
        params: Mapping[str, Any] | None = None,
        *,
        snapshot: Snapshot = None,
        timeout: float = JOB_TIMEOUT,
    ) -> Job:
        """Returns as soon as a node has taken the job. Without `snapshot` it reads the latest."""
        if PYTHON in self._transport.pythons:  # Its refusal would come too late to pack it again.
            self._transport.learn_pythons()
        return self._prepare(function, params or {}, snapshot, timeout).submit()

    def save(
        self,
        function: Function,
        params: Mapping[str, Any] | None = None,
        *,
        to: str,
        mode: str = "create",
        columns: Sequence[str] | None = None,
        key: str | Sequence[str] | None = None,
        snapshot: Snapshot = None,
        timeout: float = JOB_TIMEOUT,
    ) -> int:
        """Makes the table `to` of the dict, list or set that `function` returns, which never leaves
        the cluster. If it exists, `mode` may be "replace", "append" or "update". Returns how many
        entries were saved."""
        key = [key] if isinstance(key, str) else key
        save_as = {"table": to, "columns": columns, "key": key, "mode": mode}
        return int(self._run(function, params or {}, snapshot, timeout, save_as=save_as))

    def explain(self, function: Function, /, **params: Any) -> str:
        """The function's own lines, marked with how each loop over the table is split, and why."""
        return str(self._run(function, params, explain=True))

    def _run(self, *job: Any, **members: Any) -> Any:
        """A job that was packed for an environment which has gone is packed again."""
        had_environment = PYTHON in self._transport.pythons
        try:
            return self._prepare(*job, **members).run()
        except Refused:
            if not had_environment or PYTHON in self._transport.pythons:
                raise
        return self._prepare(*job, **members).run()

    def _prepare(
        self,
        function: Function,
        params: Mapping[str, Any],
        snapshot: Snapshot = None,
        timeout: float = JOB_TIMEOUT,
        **members: Any,
    ) -> Job:
        return Job.prepare(
            self._transport,
            self._path,
            function,
            params,
            snapshot,
            timeout,
            self.sampling,
            **members,
        )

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

    def _read_request(self, verb: str, members: Mapping[str, Any], snapshot: Snapshot) -> Request:
        query: dict[str, object] = {} if snapshot is None else {"snapshot": snapshot}
        query |= self.sampling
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
