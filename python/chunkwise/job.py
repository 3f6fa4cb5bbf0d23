"""One run of a function on a table. If its node fails, it goes to another, at the same snapshot."""

import contextlib
import http.client
import json
import socket
import sys
import threading
from collections.abc import Callable, Mapping
from typing import Any

from .errors import Error, error_from
from .packing import Source, pack_job
from .results import load_exception, load_value
from .transport import Attempt, Request, Transport, check_timeout

JOB_TIMEOUT = 600.0


class Job:
    """Thread-safe."""

    def __init__(
        self,
        transport: Transport,
        table_path: str,
        function: Callable[..., Any] | Source,
        params: Mapping[str, Any],
        snapshot: int | None = None,
        timeout: float = JOB_TIMEOUT,
        explain: bool = False,
    ) -> None:
        check_timeout(timeout)
        self._transport = transport
        self._timeout = timeout
        self._packed = pack_job(function, params)
        members = {
            **self._packed.members,
            "result_format": "repr" if explain else "pickle",
            "explain": explain,
            "python_minor": sys.version_info.minor,
        }
        self._request = Request("POST", f"{table_path}/jobs", json.dumps(members).encode())
        if snapshot is not None:
            self._request.query["snapshot"] = snapshot
        self._done = threading.Event()
        self._cancelled = False
        self._lock = threading.Lock()
        self._socket: socket.socket | None = None  # While a node runs the job.
        self._outcome: dict[str, Any] = {}
        self._value: Any = None
        self._failure: BaseException | None = None

    def start(self) -> "Job":
        threading.Thread(target=self._execute, name="chunkwise job", daemon=True).start()
        return self

    def run(self) -> Any:
        """Runs it on this thread, in place of `start`."""
        self._execute()
        return self.result()

    def done(self) -> bool:
        return self._done.is_set()

    def result(self, timeout: float | None = None) -> Any:
        """Waits for the job's value, or raises its exception. What it printed is printed here.
        After `timeout` seconds this raises TimeoutError, and the job goes on."""
        if not self._done.wait(timeout):
            raise TimeoutError(f"the job is still running after {timeout} s")
        if printed := self._outcome.pop("printed", ""):
            print(printed, end="")
        if self._failure is not None:
            raise self._failure
        return self._value

    @property
    def receipt(self) -> dict[str, Any] | None:
        """How the job ran; this waits for it. None if no node took it."""
        self._done.wait()
        return self._outcome.get("receipt")

    def cancel(self) -> None:
        """Stops the job, unless it has finished. `result` then raises an Error."""
        with self._lock, contextlib.suppress(OSError):
            self._cancelled = True
            if self._socket is not None:
                self._socket.shutdown(socket.SHUT_RDWR)

    def _execute(self) -> None:
        try:
            pickled = self._transport.fail_over(self._attempt, self._timeout)
            if "exception" in self._outcome:
                described = self._outcome["exception"]
                self._failure = load_exception(described, pickled, self._packed.definitions)
            elif "value" in self._outcome:
                self._value = self._outcome["value"]
            else:
                self._value = load_value(pickled, self._packed.definitions)
        except Exception as error:
            self._failure = error
        finally:
            self._done.set()

    def _attempt(self, attempt: Attempt) -> bytes:
        self._watch(None)
        self._request.query["start_timeout"] = f"{attempt.share:.3f}"
        with self._transport.exchange(attempt, self._request, attempt.remaining) as exchange:
            self._request.query["snapshot"] = exchange.response.headers["Chunkwise-Snapshot"]
            self._watch(exchange.connection.sock)
            try:
                body = exchange.response.read()
            finally:
                self._watch(None)
            line, ended, pickled = body.partition(b"\n")
            if not ended:
                raise http.client.IncompleteRead(body)
        self._outcome = json.loads(line)
        if "error" in self._outcome:
            raise error_from(self._outcome["error"])
        return pickled

    def _watch(self, connection: socket.socket | None) -> None:
        """Notes the socket that `cancel` must close, or acts on a `cancel` that came before."""
        with self._lock:
            self._socket = connection
            if self._cancelled:
                raise Error("the job was cancelled")
