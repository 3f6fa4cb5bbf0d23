"""A connection to a cluster. Thread-safe."""

import contextlib
import json
import math
import os
import sys
import urllib.parse
import warnings
from collections.abc import Callable, Iterable, Mapping, Sequence
from datetime import timedelta
from pathlib import Path
from types import TracebackType
from typing import Any

from . import loading
from .errors import Denied, Error, InvalidInput, in_doubt
from .inference import check_types, infer_columns
from .job import Function, Job, job_path
from .parquet import ParquetFiles
from .reading import table_path
from .records import Record
from .sources import TextFiles, resolved
from .table import Table
from .transport import CHANGE_SHARE, DEFAULT_TIMEOUT, Request, Transport
from .users import Users
from .writers import Writers, new_id


def _describe(name: str, columns: Mapping[str, str], key: str | Sequence[str]) -> dict[str, Any]:
    if not isinstance(columns, Mapping) or not all(
        isinstance(text, str) for pair in columns.items() for text in pair
    ):
        raise InvalidInput('columns must map names to type names, as in {"id": "int"}')
    table_path(name)
    return {"name": name, "columns": dict(columns), "key": _key_columns(key)}


def _key_columns(key: object) -> list[str]:
    names = list(key) if isinstance(key, Iterable) and not isinstance(key, str) else [key]
    if key is not None and not all(isinstance(name, str) for name in names):
        raise InvalidInput(f"the key must be a column's name or a list of them, not {key!r}")
    return [] if key is None else names


def _tag_path(name: str) -> str:
    if not isinstance(name, str) or not name:
        raise InvalidInput(f"a tag's name must be a non-empty string, not {name!r}")
    return f"/v1/tags/{urllib.parse.quote(name, safe='', errors='replace')}"


class Database:
    def __init__(self, transport: Transport, folder: Path | None = None) -> None:
        self.folder = folder
        self.users = Users(transport)
        self._transport = transport
        self._writers = Writers(transport)
        self._on_close: list[Callable[[], None]] = [transport.close]

    def create_table(
        self,
        name: str,
        columns: Mapping[str, str],
        key: str | Sequence[str],
        *,
        exist_ok: bool = False,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> Table:
        """`columns` maps names to types such as "int" or "str?". `key` names the primary key."""
        wanted = _describe(name, columns, key) | {"exist_ok": exist_ok}
        return self._open(self._transport.change("POST", "/v1/tables", wanted, timeout))

    def load(
        self,
        name: str,
        source: Any,
        key: str | Sequence[str] | None = None,
        *,
        types: Mapping[str, str] | None = None,
        **reading: Any,
    ) -> Table:
        """`Table.load`, but a table that does not exist is made with the columns that `source`
        has, which are shown on standard error. `types` overrides those of some."""
        names = _key_columns(key)
        with resolved(source, reading) as records:
            return self._load(name, records, names, types, reading)

    def _load(
        self,
        name: str,
        source: Any,
        key: list[str],
        types: Mapping[str, str] | None,
        reading: dict[str, Any],
    ) -> Table:
        if isinstance(source, TextFiles):
            table_path(name)
            reading |= {"key": key, "types": types or {}}
            loading.load_text_files(self._transport, name, source.paths, reading)
            with in_doubt(f"the load was made, but {name} could not be opened afterwards"):
                return self.table(name)
        loading.refuse_text_options(reading.keys() - {"repeats"})
        table = self._find(name)
        if isinstance(source, ParquetFiles):
            known = () if table is None else table.columns
            key = [source.column_called(each, known) for each in key]
            types = {source.column_called(n, known): kind for n, kind in (types or {}).items()}
        if table is None:
            wanted = _describe(name, infer_columns(source, key, types or {}), key)
            try:
                return self._make_table(wanted, source, reading)
            except InvalidInput:
                if (table := self._find(name)) is None:  # Or else another client has just made it.
                    raise
        if key and key != list(table.key):
            raise InvalidInput(f"the table '{name}' exists with the key {list(table.key)}")
        check_types(table.columns, types or {})
        table.load(source, **reading)
        return table

    def _find(self, name: str) -> Table | None:
        return next((table for table in self.tables() if table.name == name), None)

    def _make_table(
        self, wanted: Mapping[str, Any], source: Any, reading: Mapping[str, Any]
    ) -> Table:
        """Nobody else sees the table until it has its records."""
        draft = new_id()
        try:
            table = self._open(self._transport.change("POST", "/v1/tables", wanted, draft=draft))
            table.load(source, **reading)
            self._transport.change("POST", f"/v1/drafts/{draft}/publish")
        except BaseException:
            # If this fails too, the cluster drops the table by itself after a while.
            with contextlib.suppress(Error):
                discard = Request("DELETE", f"/v1/drafts/{draft}")
                self._transport.call(discard, loading.ABANDON_TIMEOUT)
            raise
        shown = ", ".join(f"{column}: {kind}" for column, kind in table.columns.items())
        print(f"created {table.name} ({shown})", file=sys.stderr)
        return table

    def table(self, name: str, *, timeout: float = DEFAULT_TIMEOUT) -> Table:
        return self._open(self._transport.get_json(table_path(name), timeout))

    def tables(self) -> list[Table]:
        return [self._open(table) for table in self._transport.get_json("/v1/tables")["tables"]]

    def drop_table(self, name: str, *, timeout: float = DEFAULT_TIMEOUT) -> None:
        # However late the request arrives, it is for the table that has the name now.
        query = {}
        with contextlib.suppress(Denied):  # The drop itself says which right it needs.
            query["id"] = self.table(name, timeout=timeout).id
        self._transport.change("DELETE", table_path(name), None, timeout, **query)

    def tag(
        self, name: str, keep: timedelta | None = None, *, timeout: float = DEFAULT_TIMEOUT
    ) -> Record:
        """Keeps the present snapshot of all tables for `keep`, or else until `untag`.
        `snapshot=name` then works wherever a number does."""
        if keep is not None and not (isinstance(keep, timedelta) and keep > timedelta()):
            raise InvalidInput(
                f"keep must be a positive timedelta, such as timedelta(days=90), not {keep!r}"
            )
        _tag_path(name)
        wanted = {"name": name, "keep_seconds": keep and math.ceil(keep.total_seconds())}
        return Record(self._transport.change("POST", "/v1/tags", wanted, timeout))

    def tags(self) -> list[Record]:
        """Each has its `name`, `snapshot`, `owner`, the times `made` and `expires`, and the `bytes`
        that it keeps on all disks."""
        return [Record(tag) for tag in self._transport.inquire("/v1/tags")["tags"]]

    def untag(self, name: str, *, timeout: float = DEFAULT_TIMEOUT) -> None:
        self._transport.change("DELETE", _tag_path(name), None, timeout)

    def jobs(
        self, *, user: str | None = None, table: str | None = None, limit: int = 100
    ) -> list[Record]:
        """Your running jobs, then your recent ones. An administrator gets everybody's."""
        return self._list("/v1/jobs", "jobs", user=user, table=table, limit=limit)

    def _list(self, path: str, member: str, **query: Any) -> list[Record]:
        listing = self._transport.inquire(path, **query)
        if listing["silent"]:
            message = f"nodes {listing['silent']} did not answer, so some {member} may be missing"
            warnings.warn(message, stacklevel=3)
        return [Record(each) for each in listing[member]]

    def job(self, job_id: str, function: Function | None = None) -> Job:
        """Picks up a submitted job. Its `function` is needed if it returns its own classes."""
        return Job.pick_up(self._transport, job_id, function)

    def cancel(self, job_id: str) -> None:
        cancel = Request("POST", f"{job_path(job_id)}/cancel")
        self._transport.call(cancel, first_share=CHANGE_SHARE)

    def audit(
        self, *, user: str | None = None, table: str | None = None, limit: int = 100
    ) -> list[Record]:
        """The record of who did what, newest first."""
        return self._list("/v1/audit", "events", user=user, table=table, limit=limit)

    def status(self) -> Any:
        """What `chunkwise status --json` prints."""
        return self._transport.get_status()

    def on_close(self, action: Callable[[], None]) -> None:
        self._on_close.append(action)

    def close(self) -> None:
        while self._on_close:
            self._on_close.pop(0)()

    def __enter__(self) -> "Database":
        return self

    def __exit__(
        self,
        kind: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        self.close()

    def _open(self, description: Mapping[str, Any]) -> Table:
        return Table(self._transport, self._writers, description)


def connect(
    where: str | os.PathLike[str] | Sequence[str],
    *,
    token: str | Callable[[], str] | None = None,
    ca_file: str | os.PathLike[str] | None = None,
    timeout: float = DEFAULT_TIMEOUT,
) -> Database:
    """Connects to a cluster by its folder, or by the "host:port" of one or more of its nodes.

    With addresses, `token` defaults to $CHUNKWISE_TOKEN, and `ca_file` turns on TLS.
    A function as `token` is called for each request, so that it can renew one that expires.
    """
    if isinstance(token, str) and not (token := token.strip()):
        raise Denied("the token is empty")
    if isinstance(where, os.PathLike) or (
        isinstance(where, str) and (":" not in where or os.path.isdir(where))
    ):
        folder = Path(where)
        _addresses_in(folder)
        if ca_file is None and (folder / "ca.pem").exists():
            ca_file = folder / "ca.pem"
        transport = Transport(lambda: _addresses_in(folder), token or _read_token(folder), ca_file)
        if token:  # An issuer's may be good for another cluster too.
            transport.find_cluster(timeout)
        return Database(transport, folder)

    addresses = [part.strip() for part in (where.split(",") if isinstance(where, str) else where)]
    token = token or os.environ.get("CHUNKWISE_TOKEN")
    if not addresses:
        raise InvalidInput("connect needs a cluster's folder, or at least one address")
    if not token:
        raise Denied("pass token=, or set CHUNKWISE_TOKEN; it is in the cluster's file 'token'")
    transport = Transport(lambda: addresses, token, ca_file)
    transport.find_cluster(timeout)
    transport.learn_nodes(timeout)
    return Database(transport)


def _addresses_in(folder: Path) -> list[str]:
    try:
        nodes = json.loads((folder / "cluster.json").read_text())["nodes"]
        return [node["address"] for node in nodes]
    except (OSError, ValueError, LookupError) as error:
        raise InvalidInput(
            f"{folder} holds no cluster ({error}); start one with `chunkwise up --dir {folder}`"
        ) from error


def _read_token(folder: Path) -> str:
    try:
        return (folder / "token").read_text().strip()
    except OSError as error:
        raise Denied(f"cannot read the cluster's credential: {error}") from error
