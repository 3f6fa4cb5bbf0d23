"""A table: write to it, change it, and all that reading.py has. Thread-safe."""

import contextlib
import functools
import itertools
import json
import math
import numbers
import sys
import time
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping, Sequence
from datetime import timedelta
from typing import Any

from . import loading
from .batches import dicts_in, is_arrow, is_frame, pack_batch, pack_keys, updated_columns
from .errors import Denied, InvalidInput, Unavailable, in_doubt
from .foreign_frames import Spool, whole
from .job import JOB_TIMEOUT, Snapshot
from .parquet import ParquetFiles, Run
from .parquet_pages import pages_of, sample_of
from .reading import PAGE_SHARE, Readable, whole_number
from .records import CONTENT_TYPE, Record, count_in, unpack_lazily
from .repeats import RepeatCheck, check_repeats
from .shared_loads import Share, load_number, runs_of_share
from .sources import TextFiles, resolved
from .transport import DEFAULT_TIMEOUT, Attempt, Request, Transport, check_timeout
from .used_up import taking
from .writers import Ack, Writers

PURGE_RECHECK = 0.25  # Seconds.
ERASE_SHARE = 20.0  # Seconds. Another node would have to begin again.
# A larger update goes as a load.
BATCH_RECORDS = 100_000
BATCH_BYTES = 4 << 20
SPREAD_BYTES = 16 << 20  # A larger load first spreads an empty table over the nodes.


class Table(Readable):
    def __init__(self, transport: Transport, writers: Writers, described: Mapping[str, Any]):
        super().__init__(transport, described)
        self._writers = writers

    def __repr__(self) -> str:
        return f"<Table {self.name} with {len(self.columns)} columns and key {self.key}>"

    def write(self, rows: Any, *, timeout: float = DEFAULT_TIMEOUT) -> Ack:
        """Puts dicts, a DataFrame or an Arrow table, as one atomic batch."""
        with taking(rows):
            rows = whole(rows)
            rows = rows if is_frame(rows) or is_arrow(rows) else list(dicts_in(rows))
            page = self._packed(lambda: pack_batch(self.columns, rows), timeout)
            return self.write_page(page, timeout=timeout)

    def write_page(self, page: bytes, *, timeout: float = DEFAULT_TIMEOUT) -> Ack:
        """`write` for records that are already in the HTTP API's packed format."""
        return self._commit("write", page, timeout)

    def update(self, rows: Any, *, timeout: float = DEFAULT_TIMEOUT, **reading: Any) -> Ack:
        """Sets the columns that `rows` name in the records that have their keys, all or nothing.
        Keys that have no record are passed over. It takes what `load` does."""
        with resolved(rows, reading) as source:
            return self._update(source, timeout, reading)

    def _update(self, rows: Any, timeout: float, reading: dict[str, Any]) -> Ack:
        if isinstance(rows, TextFiles):
            return self._send_text_files("update", rows, timeout, reading)
        loading.refuse_text_options(reading)
        if isinstance(rows, ParquetFiles):
            table_id = self._current_id(timeout)
            parts = rows.read(self.columns, self.key)
        else:
            parts = loading.parts_of_update(rows, BATCH_RECORDS)
            first, *second = itertools.islice(parts, 2)
            if not second and len(first) <= BATCH_RECORDS:
                page = self._packed(
                    lambda: pack_batch(updated_columns(self.columns, first), first), timeout
                )
                if len(page) <= BATCH_BYTES:
                    return self._commit("update", page, timeout)
            table_id, parts = self._current_id(timeout), itertools.chain([first], second, parts)
        pages, total = loading.pages_of_update(self.columns, parts), loading.count_records(rows)
        return loading.load_pages(
            self._transport, self._path, table_id, pages, timeout, total, update=1
        )

    def delete(
        self, keys: Any = None, *, prefix: Any = None, timeout: float = DEFAULT_TIMEOUT
    ) -> Ack:
        """Deletes the records with these keys, which need not exist, or all those whose first key
        columns have the values in `prefix`. Either is one atomic batch."""
        if prefix is not None:
            if keys is not None:
                raise InvalidInput("delete takes keys or a prefix, not both")
            members = {"prefix": self._json_key(prefix, whole=False)}
            reply = self._change("delete-prefix", members, timeout)
            return Ack(reply["snapshot"], reply["records"])
        with taking(keys):
            return self._delete(keys, timeout)

    def _delete(self, keys: Any, timeout: float) -> Ack:
        if not (is_frame(keys) or is_arrow(keys)):
            if not isinstance(keys, Iterable) or isinstance(keys, str | bytes | Mapping):
                raise InvalidInput("delete takes a list of keys; for one key, pass [key]")
            keys = [dict(zip(self.key, self._key_fields(key))) for key in keys]
        key_columns = {name: self.columns[name] for name in self.key}
        return self._commit("delete", pack_keys(key_columns, keys), timeout)

    def purge(self, *, timeout: float = JOB_TIMEOUT) -> list[str]:
        """Returns once no node's files hold the records that were deleted or replaced before the
        call. Older snapshots of the table expire. Gives the addresses of any nodes that are down,
        which do their part when they return."""
        check_timeout(timeout)
        deadline = time.monotonic() + timeout
        state = self._change("purge", None, timeout, wait="false")
        ask = Request("GET", f"{self._path}/purge", query={"id": self.id})
        if "epoch" in state:
            ask.query.update(epoch=state["epoch"], snapshot=state["snapshot"])
        with in_doubt(f"the purge of {self.name} has not finished in time, and goes on"):
            while not state["done"]:
                if (left := deadline - time.monotonic()) <= 0:
                    raise Unavailable("; ".join(state["waiting"]))
                time.sleep(min(PURGE_RECHECK, left))
                state = json.loads(self._transport.call(ask, max(left, 1))[0])
        for address in state["away"]:
            print(f"note: {address} is down, and purges when it returns", file=sys.stderr)
        remains = state.get("remains") or {}
        if places := [f"{name}: {it}" for name, it in remains.items() if it]:
            print(f"note: erased data may remain in {', '.join(places)}", file=sys.stderr)
        return list(state["away"])

    def load(self, source: Any, *, timeout: float = 10 * DEFAULT_TIMEOUT, **reading: Any) -> Ack:
        """Adds any amount of data, all or nothing: files or folders (CSV, JSON Lines, Parquet), or
        anything that `write` takes. `reading` has options of `chunkwise load`, for text. Parquet
        takes `ignore` and `rename`, and all take `repeats`."""
        with resolved(source, reading) as records:
            return self._load(records, timeout, reading)

    def _load(self, source: Any, timeout: float, reading: dict[str, Any]) -> Ack:
        if isinstance(source, TextFiles):
            return self._send_text_files("load", source, timeout, reading)
        keys = RepeatCheck(self.key, reading.pop("repeats", None))
        loading.refuse_text_options(reading)
        table_id = self._current_id(timeout)
        total = loading.count_records(source)

        def check() -> None:
            keys.check(None if total is None else self._pages_with_keys(source))

        with contextlib.closing(self._spread_and_paginate(source)) as pages:
            return loading.load_pages(
                self._transport, self._path, table_id, pages, timeout, total, keys.add, check
            )

    def _send_text_files(
        self, command: str, files: TextFiles, timeout: float, reading: dict[str, Any]
    ) -> Ack:
        options = reading | {"table_id": self._current_id(timeout)}
        return loading.load_text_files(self._transport, self.name, files.paths, options, command)

    def load_share(
        self,
        source: Any,
        *,
        name: str,
        share: int,
        of: int,
        wait: bool = True,
        repeats: str | None = None,
        timeout: float = 10 * DEFAULT_TIMEOUT,
        **reading: Any,
    ) -> Ack | None:
        """`load` for Parquet files, by several machines. Each names all the files, and sends its
        `share` of them, counted from 0. Without `wait` it returns None if others are yet to end."""
        with resolved(source, reading) as files:
            if reading or not isinstance(files, ParquetFiles):
                raise InvalidInput("load_share takes Parquet files, with ignore= and rename=")
            return self._load_share(files, name, share, of, wait, repeats, timeout)

    def _load_share(
        self,
        files: ParquetFiles,
        name: str,
        share: int,
        of: int,
        wait: bool,
        repeats: str | None,
        timeout: float,
    ) -> Ack | None:
        runs, table_id = runs_of_share(files.runs, share, of), self._current_id(timeout)
        check_repeats(repeats)
        number = load_number(name, of, table_id, repeats, files.fingerprint(self.columns))
        load = loading.Load(self._transport, self._path, table_id, number, timeout)
        own = Share(load, share, of, pack_batch(self.columns, []))
        with contextlib.closing(self._spread_and_paginate(files, runs)) as pages:

            def checked() -> Iterator[bytes]:
                if share == 0 and repeats != "last":
                    self._check_keys_of_shares(files)
                yield from pages

            own.send(checked(), sum(run.records for run in runs))
        snapshot = own.finish(wait)
        return None if snapshot is None else Ack(snapshot, files.records)

    def _check_keys_of_shares(self, files: ParquetFiles) -> None:
        keys = RepeatCheck(self.key, "refuse")
        with contextlib.closing(self._pages_with_keys(files)) as pages:
            for page in pages:
                keys.add(page)
        keys.check(self._pages_with_keys(files))

    def _pages_with_keys(self, source: Any) -> Generator[bytes, None, None]:
        if isinstance(source, ParquetFiles):
            yield from pages_of(source, self.columns, source.runs, self.key)
        else:
            yield from loading.paginate(self.columns, loading.parts_in(source))

    def _spread_and_paginate(
        self, source: Any, runs: Sequence[Run] | None = None
    ) -> Generator[bytes, None, None]:
        """The first page shows whether the source is large enough to spread an empty table for."""
        total = loading.count_records(source) or 0
        if isinstance(source, ParquetFiles):
            pages = pages_of(source, self.columns, source.runs if runs is None else runs)
            sample = functools.partial(sample_of, source, self.columns, self.key)
        else:
            pages = (page for page in loading.paginate(self.columns, loading.parts_in(source)))
            sample = functools.partial(loading.sample_keys, source, self.columns, self.key, total)
        can_sample = (
            isinstance(source, list | ParquetFiles | Spool) or is_frame(source) or is_arrow(source)
        )
        with contextlib.closing(pages):
            first = next(pages)
            size = count_in(first) and len(first) * total // count_in(first)
            if can_sample and size > SPREAD_BYTES:
                with contextlib.suppress(InvalidInput):  # The load itself says which record it was.
                    keys = sample()
                    # Another share may have spread it, and be sending its pages.
                    if runs is None or self._transport.get_json(self._path)["ranges"] == 1:
                        self.presplit(keys, size)
            yield first
            yield from pages

    def load_pages(self, pages: Iterable[bytes], *, timeout: float = 10 * DEFAULT_TIMEOUT) -> Ack:
        """`load` for records that are already in the HTTP API's packed format."""
        table_id = self._current_id(timeout)
        with taking(pages):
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
        self, key: Any, *, snapshot: Snapshot = None, timeout: float = DEFAULT_TIMEOUT
    ) -> Record | None:
        request = self._read_request("get", {"key": self._json_key(key)}, snapshot)
        reply = self._send(request, lambda: self._transport.call(request, timeout), timeout)
        return next(unpack_lazily(reply[0], self.key), None)

    def sample(self, fraction: float, seed: int = 0) -> "Sample":
        """About `fraction` of the leading key's values, with all their records. A seed always picks
        the same values, in every table, and a larger fraction has those of a smaller one."""
        if not isinstance(fraction, numbers.Real) or not 0 <= fraction <= 1:
            raise InvalidInput(f"a sample needs a fraction from 0 to 1, not {fraction!r}")
        sample = Sample(self._transport, vars(self))
        sample.sampling = {"sample": float(fraction), "seed": whole_number("the seed", seed)}
        return sample

    def add_column(self, name: str, kind: str) -> None:
        """Adds a column of a type such as "int?". Records that exist have None in it."""
        members = {"name": name, "type": kind.rstrip("?") + "?"}
        changed = self._transport.change("POST", f"{self._path}/columns", members, id=self.id)
        self.columns = changed.get("columns", self.columns)

    def set_retention(
        self,
        column: str,
        keep: timedelta,
        *,
        unit: str | None = None,
        oldest_year: int | None = None,
    ) -> None:
        """Records go once `column` is older than `keep`. For an int column, `unit` is what that
        counts since 1970: "s", "ms", "us" or "ns". `oldest_year` is needed if the times go
        back before 1980, or an int's over nine years."""
        if not isinstance(keep, timedelta):
            raise InvalidInput(
                f"keep must be a timedelta, such as timedelta(days=90), not {keep!r}; "
                "no rule was set"
            )
        members = {"column": column, "keep_seconds": math.ceil(keep.total_seconds()), "unit": unit}
        members["oldest_year"] = oldest_year
        members["client_time"] = math.ceil(time.time())
        self._transport.change("POST", f"{self._path}/retention", members, id=self.id)

    def clear_retention(self) -> None:
        self._transport.change("DELETE", f"{self._path}/retention", id=self.id)

    def _packed(self, pack: Callable[[], bytes], timeout: float) -> bytes:
        """Another client may have added a column that the records name."""
        try:
            return pack()
        except InvalidInput as error:
            if not str(error).startswith("unknown column"):
                raise
        self._current_id(timeout)
        return pack()

    def _commit(self, verb: str, body: bytes, timeout: float) -> Ack:
        headers = {"Content-Type": CONTENT_TYPE}
        request = Request("POST", f"{self._path}/{verb}", body, headers=headers)
        return self._send(request, lambda: self._writers.commit(request, timeout), timeout)

    def _change(self, verb: str, members: object, timeout: float, **query: object) -> Any:
        request = Request("POST", f"{self._path}/{verb}", json.dumps(members or {}).encode(), query)

        def send(attempt: Attempt) -> bytes:
            return self._transport.send(attempt, request)[0]

        def call() -> bytes:
            return self._transport.fail_over(send, timeout, ERASE_SHARE, True)

        return json.loads(self._send(request, call, timeout))

    def _current_id(self, timeout: float) -> str:
        """It also learns of columns that were added, which the names of folders may fill."""
        request = Request("GET", self._path)
        with contextlib.suppress(Denied):  # The load itself says which right it needs.
            reply = self._send(request, lambda: self._transport.call(request, timeout), timeout)
            self.columns = json.loads(reply[0])["columns"]
        return str(request.query["id"])


class Sample(Readable):
    def __repr__(self) -> str:
        return f"<Sample of {self.sampling['sample']} of {self.name}, seed {self.sampling['seed']}>"
