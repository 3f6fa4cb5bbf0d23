"""A connection to a cluster. Thread-safe."""

import contextlib
import json
import os
import sys
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from types import TracebackType
from typing import Any

from . import loading
from .errors import Denied, Error, InvalidInput
from .inference import infer_columns
from .job import Function, Job, job_path
from .packing import Source, fresh
from .records import Record
from .table import Table, table_path
from .transport import CHANGE_SHARE, DEFAULT_TIMEOUT, Attempt, Request, Transport
from .users import Users
from .writers import Ack, Writers

_COUNT = Source("def count_loaded(records):\n    return len(records)\n", "count_loaded")


def _note_repeated_keys(table: Table, ack: Ack) -> None:
    """A new table that is shorter than its load has a key that does not tell records apart."""
    try:
        repeats = ack.records - table.submit(_COUNT, snapshot=ack.snapshot).result()
    except Error as error:  # The load itself is done.
        print(f"note: repeated keys could not be counted: {error}", file=sys.stderr)
        return
    if repeats > 0:
        print(
            f"note: {repeats} of {ack.records} records have the key ({', '.join(table.key)}) "
            "of an earlier one, and replace it",
            file=sys.stderr,
        )


class Database:
    def __init__(self, transport: Transport, folder: Path | None = None) -> None:
        self.folder = folder
        self.users = Users(transport)
        self._transport = transport
        self._writers = Writers(transport)
        self._on_close: list[Callable[[], None]] = [transport.close]
        fresh.prepare()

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
        if not isinstance(columns, Mapping) or not all(
            isinstance(text, str) for pair in columns.items() for text in pair
        ):
            raise InvalidInput('columns must map names to type names, as in {"id": "int"}')
        table_path(name)
        wanted = {"name": name, "columns": dict(columns)}
        key_columns = [key] if isinstance(key, str) else list(key)

        def send(attempt: Attempt) -> bytes:
            may_exist = exist_ok or attempt.unanswered_before
            body = json.dumps({**wanted, "key": key_columns, "exist_ok": may_exist})
            return self._transport.send(attempt, Request("POST", "/v1/tables", body.encode()))[0]

        reply = self._transport.fail_over(send, timeout, CHANGE_SHARE, changes_data=True)
        return self._open(json.loads(reply))

    def load(
        self,
        name: str,
        source: Any,
        key: str | Sequence[str] = (),
        *,
        types: Mapping[str, str] | None = None,
        **reading: Any,
    ) -> Table:
        """`Table.load`, but a table that does not exist is made with the columns that `source`
        has, which are shown on standard error. `types` overrides those of some."""
        files = loading.files_in(source)
        if loading.are_text(files):
            table_path(name)
            reading |= {"key": key, "types": types or {}}
            loading.load_text_files(self._transport, name, files, reading)
            return self.table(name)
        table = next((table for table in self.tables() if table.name == name), None)
        key = [key] if isinstance(key, str) else list(key)
        if table is not None:
            if key and key != list(table.key):
                raise InvalidInput(f"the table '{name}' exists with the key {list(table.key)}")
            table.load(source, **reading)
            return table
        columns = infer_columns(source, key, types or {})
        try:
            table, ack = self._load_new(name, columns, key, source, reading)
        except InvalidInput:
            if all(table.name != name for table in self.tables()):
                raise
            return self.load(name, source, key, **reading)  # Another load has made it meanwhile.
        shown = ", ".join(f"{column}: {kind}" for column, kind in table.columns.items())
        print(f"created {name} ({shown})", file=sys.stderr)
        _note_repeated_keys(table, ack)
        return table

    def _load_new(
        self,
        name: str,
        columns: Mapping[str, str],
        key: list[str],
        source: Any,
        reading: Mapping[str, Any],
    ) -> tuple[Table, Ack]:
        """The table appears together with its records, or not at all."""
        table_path(name)
        body = json.dumps({"name": name, "columns": columns, "key": key, "pending": True})
        request = Request("POST", "/v1/tables", body.encode())
        described = json.loads(self._transport.call(request, first_share=CHANGE_SHARE)[0])
        pending = self._open(described)
        try:
            return self._open({**described, "name": name}), pending.load(source, **reading)
        except BaseException:
            # If this fails too, the cluster drops it by itself after a while.
            with contextlib.suppress(Error):
                self.drop_table(pending.name, timeout=loading.ABANDON_TIMEOUT)
            raise

    def table(self, name: str, *, timeout: float = DEFAULT_TIMEOUT) -> Table:
        return self._open(self._transport.get_json(table_path(name), timeout))

    def tables(self) -> list[Table]:
        return [self._open(table) for table in self._transport.get_json("/v1/tables")["tables"]]

    def drop_table(self, name: str, *, timeout: float = DEFAULT_TIMEOUT) -> None:
        def send(attempt: Attempt) -> None:
            try:
                self._transport.send(attempt, Request("DELETE", table_path(name)))
            except InvalidInput:
                if not attempt.unanswered_before:
                    raise

        self._transport.fail_over(send, timeout, CHANGE_SHARE, changes_data=True)

    def jobs(
        self, *, user: str | None = None, table: str | None = None, limit: int = 100
    ) -> list[Record]:
        """Your running jobs, then your recent ones. An administrator gets everybody's."""
        listing = self._transport.inquire("/v1/jobs", user=user, table=table, limit=limit)
        return [Record(job) for job in listing["jobs"]]

    def job(self, job_id: str, function: Function | None = None) -> Job:
        """Picks up a submitted job. Its `function` is needed if it returns its own classes."""
        return Job.pick_up(self._transport, job_id, function)

    def cancel(self, job_id: str) -> None:
        self._transport.change("POST", f"{job_path(job_id)}/cancel")

    def audit(
        self, *, user: str | None = None, table: str | None = None, limit: int = 100
    ) -> list[Record]:
        """The record of who did what, newest first."""
        listing = self._transport.inquire("/v1/audit", user=user, table=table, limit=limit)
        return [Record(event) for event in listing["events"]]

    def status(self) -> Any:
        """What `chunkwise status --json` prints."""
        return self._transport.get_json("/v1/status")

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
    token: str | None = None,
    ca_file: str | os.PathLike[str] | None = None,
    timeout: float = DEFAULT_TIMEOUT,
) -> Database:
    """Connects to a cluster by its folder, or by the "host:port" of one or more of its nodes.

    With addresses, `token` defaults to $CHUNKWISE_TOKEN, and `ca_file` turns on TLS.
    """
    if token is not None and not (token := token.strip()):
        raise Denied("the token is empty")
    if isinstance(where, os.PathLike) or (
        isinstance(where, str) and (":" not in where or os.path.isdir(where))
    ):
        folder = Path(where)
        _addresses_in(folder)
        if ca_file is None and (folder / "ca.pem").exists():
            ca_file = folder / "ca.pem"
        token = token or _read_token(folder)
        return Database(Transport(lambda: _addresses_in(folder), token, ca_file), folder)

    addresses = [part.strip() for part in (where.split(",") if isinstance(where, str) else where)]
    token = token or os.environ.get("CHUNKWISE_TOKEN")
    if not addresses:
        raise InvalidInput("connect needs a cluster's folder, or at least one address")
    if not token:
        raise Denied("pass token=, or set CHUNKWISE_TOKEN; it is in the cluster's file 'token'")
    transport = Transport(lambda: addresses, token.strip(), ca_file)
    transport.add_nodes(transport.get_json("/v1/nodes", timeout)["nodes"])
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
