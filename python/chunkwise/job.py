"""One run of a function on a table. If its node fails, it goes to another, at the same snapshot."""

import contextlib
import functools
import hashlib
import http.client
import io
import json
import socket
import sys
import threading
import urllib.parse
from collections.abc import Callable, Iterator, Mapping
from typing import Any

from .errors import Cancelled, InvalidInput, OutcomeUnknown, Refused, error_from, in_doubt
from .forks import renew_in_children
from .job_reply import JobReply
from .packing import Source, pack_job
from .packing.packages import PYTHON
from .packing.wording import as_here
from .printed import Printed
from .progress import ProgressBar, is_watched
from .results import WITH_PACKAGES, Definitions, load_exception, load_value
from .second_tables import split_tables
from .transport import DEFAULT_TIMEOUT, FIRST_SHARE, Attempt, Request, Transport, check_timeout

JOB_TIMEOUT = 600.0
CANCEL_TIMEOUT = 8.0  # Long enough for a lost node's job to be taken over.
PARTS_BUFFER_BYTES = 1 << 17
MAX_JOB_BYTES = 16 << 20
MAX_ATTACHED_BYTES = 496 << 20
_NOT_TOLD = "the cluster could not be told to cancel the job, which may go on"

Function = Callable[..., Any] | Source
Snapshot = int | str | None  # A number, a tag, or the latest.


def job_path(job_id: str) -> str:
    return f"/v1/jobs/{urllib.parse.quote(str(job_id), safe='')}"


def _too_large(
    function: Function, params: Mapping[str, Any], size: int, has_environment: bool
) -> InvalidInput:
    """Names the part that takes the most room, which a node cannot tell from the packed job."""

    def size_with(some: Mapping[str, Any]) -> int:
        return len(json.dumps(pack_job(function, some, has_environment).members))

    bare = size_with({})
    parts = {f"the parameter {name!r}": size_with({name: params[name]}) - bare for name in params}
    parts["the function, with the variables that it uses,"] = bare
    largest = max(parts, key=parts.__getitem__)
    return InvalidInput(
        f"the job's source and parameters take {size / 2**20:.1f} MiB, over the limit of "
        f"{MAX_JOB_BYTES >> 20} MiB, and {largest} takes {parts[largest] / 2**20:.1f} MiB of that; "
        "send less"
    )


def _attach(request: Request, pickles: list[bytes]) -> None:
    if (size := sum(map(len, pickles))) >= MAX_ATTACHED_BYTES:
        raise InvalidInput(
            f"the job's arrays, frames and models take {size >> 20} MiB, over the limit of "
            f"{MAX_ATTACHED_BYTES >> 20} MiB; send less, or load them as a table"
        )
    request.body = b"".join([request.body or b"", b"\0", *pickles])
    request.headers["Content-Type"] = "application/x-chunkwise-job"


@functools.cache
def _forms_of(support: str) -> tuple[str, bytes]:
    """Its name, and its text in JSON."""
    return f"# sha256:{hashlib.sha256(support.encode()).hexdigest()}", json.dumps(support).encode()


class Job:
    """Thread-safe."""

    def __init__(
        self, transport: Transport, request: Request, timeout: float, definitions: Definitions
    ) -> None:
        check_timeout(timeout)
        if is_watched():  # Measuring it means asking every node.
            request.query["progress"] = 1
        self._transport = transport
        self._request = request
        self._timeout = timeout
        self._definitions = definitions
        self._id: str | None = None
        self._picked_up = False
        self._saves = False
        self._has_environment = PYTHON in transport.pythons
        self._accepted = threading.Event()  # By a node, or by none for good.
        self._done = threading.Event()
        self._cancelled = False
        self._lock = threading.Lock()
        self._socket: socket.socket | None = None  # While a node runs the job.
        self._bar: ProgressBar | None = None  # While somebody waits.
        self._waiters = 0
        self._printed = Printed(definitions)
        self._outcome: dict[str, Any] = {}
        self._loading = threading.Lock()
        self._pickled: bytes | None = None
        self._value: Any = None
        self._failure: BaseException | None = None

    @classmethod
    def prepare(
        cls,
        transport: Transport,
        table_path: str,
        function: Function,
        params: Mapping[str, Any],
        snapshot: Snapshot = None,
        timeout: float = JOB_TIMEOUT,
        query: Mapping[str, object] | None = None,
        **members: Any,
    ) -> "Job":
        """`members` are added to the HTTP request's."""
        params, tables = split_tables(params)
        has_environment = PYTHON in transport.pythons
        try:
            packed = pack_job(function, params, has_environment)
        except Refused:
            transport.learn_pythons()
            if has_environment or PYTHON not in transport.pythons:
                raise
            has_environment = True
            packed = pack_job(function, params, has_environment)
        body: dict[str, Any] = {"result_format": "pickle", "python_minor": sys.version_info.minor}
        body |= packed.members | members | {"tables": tables}
        name, support = _forms_of(body.pop("support"))
        rest = json.dumps(body).encode().removeprefix(b"{")
        text = b'{"support": %b, %b' % (support, rest)
        if len(text) > MAX_JOB_BYTES:
            raise _too_large(function, params, len(text), has_environment)
        request = Request("POST", f"{table_path}/jobs", text, dict(query or {}))
        saves = "save_as" in members
        if packed.attachment:
            _attach(request, packed.attachment)
        elif not saves:  # The cluster makes a change once only if all attempts have the same body.
            request.short_bodies[name] = b'{"support": "%b", %b' % (name.encode(), rest)
        if snapshot is not None:
            request.query["snapshot"] = snapshot
        definitions = packed.definitions | (WITH_PACKAGES if body.get("packages") else {})
        job = cls(transport, request, timeout, definitions)
        job._saves, job._has_environment = saves, has_environment
        return job

    @classmethod
    def pick_up(cls, transport: Transport, job_id: str, function: Function | None) -> "Job":
        described = transport.get_json(job_path(job_id))
        request = Request("GET", f"{job_path(job_id)}/result")
        has_environment = PYTHON in transport.pythons
        definitions = (
            {} if function is None else pack_job(function, {}, has_environment).definitions
        )
        definitions |= WITH_PACKAGES if described.get("has_packages") else {}
        job = cls(transport, request, described["timeout"] + DEFAULT_TIMEOUT, definitions)
        job._id, job._picked_up, job._saves = job_id, True, described.get("saves", False)
        return job._start()

    def submit(self) -> "Job":
        """Runs it in the background, once a node has taken it and fixed its snapshot. The cluster
        goes on with it if this process ends."""
        self._request.query["keep"] = 1
        with self._cancelling_on_interrupt():
            self._start()._accepted.wait()
        return self

    def run(self) -> Any:
        """Runs it on this thread. The cluster stops it if this thread is interrupted."""
        self._request.query["stream"] = 1
        with self._showing_progress():
            self._execute()
        return self.result()

    @property
    def id(self) -> str | None:
        """For `Database.job`. None if no node took the job."""
        return self._id

    @property
    def progress(self) -> dict[str, Any]:
        """Asks the cluster for "state", "fraction" and "text". Empty once the job has ended."""
        if (job_id := self.id) is None or self.done():
            return {}
        return dict(self._transport.inquire(job_path(job_id)).get("progress", {}))

    def done(self) -> bool:
        return self._done.is_set()

    def result(self, timeout: float | None = None) -> Any:
        """Waits for the job's value, or raises its exception. What it printed is printed here.
        After `timeout` seconds this raises TimeoutError, and the job goes on. Ctrl-C cancels it."""
        with self._cancelling_on_interrupt(), self._showing_progress():
            if not self._done.wait(timeout):
                raise TimeoutError(f"the job is still running after {timeout} s")
        with self._loading:
            self._load_result()
        if (printed := self._outcome.pop("printed", None)) is not None:
            self._printed.show(printed, is_all="error" not in self._outcome)
        if self._failure is not None:
            raise self._failure
        return self._value

    @property
    def receipt(self) -> dict[str, Any] | None:
        """How the job ran; this waits for it. None if no node took it."""
        self._done.wait()
        return self._outcome.get("receipt")

    def cancel(self) -> None:
        """Stops the job, unless it has finished. `result` then raises Cancelled. Both raise
        OutcomeUnknown if the cluster could not be told."""
        if self.done() and (self._has_ended() or self._id is None):
            return
        # Only the report of a save can say whether this came in time.
        if self.done() or self._picked_up and self._saves:
            return self._cancel_on_cluster()
        with self._lock, contextlib.suppress(OSError):
            self._cancelled = True
            if self._socket is not None:
                self._socket.shutdown(socket.SHUT_RDWR)
        # The job's own thread tells the cluster, and must get there before the process ends.
        if not self._done.wait(2 * CANCEL_TIMEOUT):
            raise OutcomeUnknown(f"{_NOT_TOLD}: its node has not answered yet")
        if isinstance(self._failure, OutcomeUnknown):
            raise self._failure

    def leave_parent(self) -> None:
        was_done = self.done()
        self._lock, self._loading, self._done = (
            threading.Lock(),
            threading.Lock(),
            threading.Event(),
        )
        self._done.set()
        self._printed = Printed(self._definitions)
        if not was_done:
            self._failure = InvalidInput(
                f"this Job waits in the parent process; pick it up with db.job({self._id!r})"
            )

    def __repr__(self) -> str:
        return f"<Job {self._id or 'without an id'}, {'done' if self.done() else 'running'}>"

    def _start(self) -> "Job":
        renew_in_children(self)
        threading.Thread(target=self._execute, name="chunkwise job", daemon=True).start()
        return self

    @contextlib.contextmanager
    def _cancelling_on_interrupt(self) -> Iterator[None]:
        try:
            yield
        except KeyboardInterrupt as interrupt:
            try:
                self.cancel()
            except OutcomeUnknown as doubt:
                interrupt.add_note(str(doubt))
            raise

    @contextlib.contextmanager
    def _showing_progress(self) -> Iterator[None]:
        with self._lock:
            self._waiters += 1
        try:
            with ProgressBar() as self._bar:
                yield
        finally:
            with self._lock:
                self._waiters -= 1

    def _execute(self) -> None:
        try:
            is_attached = "Content-Type" in self._request.headers
            share = FIRST_SHARE + self._request.transfer_seconds() * is_attached
            self._pickled = self._transport.fail_over(
                self._attempt,
                self._timeout,
                share,
                changes_data=self._saves,
                is_under_way=self._picked_up,
            )
        except Exception as error:
            self._failure = error
            if isinstance(error, Refused) and self._has_environment:  # That may have gone.
                self._transport.learn_pythons()
            if self._cancelled and self._id is not None:
                try:
                    self._cancel_on_cluster()
                except OutcomeUnknown as doubt:
                    self._failure = doubt
        finally:
            self._accepted.set()
            self._done.set()

    def _has_ended(self) -> bool:
        """This object may have lost sight of a job that goes on."""
        has_report = bool(self._outcome) and not isinstance(self._failure, OutcomeUnknown)
        return has_report or isinstance(self._failure, Cancelled)

    def _cancel_on_cluster(self) -> None:
        request = Request("POST", f"{job_path(str(self._id))}/cancel")
        with in_doubt(_NOT_TOLD):
            self._transport.require_open()
            with contextlib.suppress(InvalidInput):  # No node has the job.
                self._transport.call(request, CANCEL_TIMEOUT)

    def _load_result(self) -> None:
        """Not before it is asked for: it holds the caller's own objects that are unchanged then."""
        if (pickled := self._pickled) is None:
            return
        try:
            if "exception" in self._outcome:
                described = self._outcome["exception"]
                raised = load_exception(described, pickled, self._definitions)
                self._failure = (
                    raised if self._has_environment else as_here(raised, described["traceback"])
                )
            elif "value" in self._outcome:
                self._value = self._outcome["value"]
            else:
                self._value = load_value(io.BytesIO(pickled), self._definitions)
        except Exception as error:
            self._failure = error
        self._pickled = None

    def _attempt(self, attempt: Attempt) -> bytes:
        self._watch(None)
        query = self._request.query
        if not self._picked_up:
            query["start_timeout"] = f"{attempt.share:.3f}"
            self._request.headers["Chunkwise-Output"] = "true"
        with self._transport.exchange(attempt, self._request, attempt.remaining) as exchange:
            response = exchange.response
            if not self._picked_up:
                self._id = response.headers["Chunkwise-Job"]
                query["snapshot"] = response.headers["Chunkwise-Snapshot"]
                if columns := response.headers["Chunkwise-Columns"]:
                    self._request.headers["Chunkwise-Columns"] = columns
                if self._id:
                    self._request.headers["Chunkwise-Resumes"] = self._id
                if "keep" in query:
                    query["replaces"] = self._id
                self._accepted.set()
            self._watch(exchange.connection.sock)
            try:
                pickled = self._read(response)
            finally:
                self._watch(None)
        if "error" in self._outcome:
            error = error_from(self._outcome["error"])
            error.settled = self._picked_up or not isinstance(error, Cancelled)
            error.final = self._picked_up  # Asking again would bring the same report.
            raise error
        return pickled

    def _read(self, response: http.client.HTTPResponse) -> bytes:
        """Notes the outcome, with the value if that came in parts. Returns what follows it."""
        reply = JobReply(response, self._show, self._show_printed)
        value, failure = None, None
        while reply.next_attempt():
            parts = io.BufferedReader(reply, PARTS_BUFFER_BYTES)
            try:
                value, failure = load_value(parts, self._definitions), None
            except Exception as error:  # The parts may yet turn out to be void.
                value, failure = None, error
            parts.detach()
        self._outcome = reply.report
        if "streamed" in reply.report:
            self._outcome["value"], self._failure = value, failure
        return response.read()

    def _show(self, progress: Mapping[str, Any]) -> None:
        if self._bar is not None:
            self._bar.show_job(progress)

    def _show_printed(self, printed: str) -> None:
        if self._waiters:
            # A handler's or a stream's error is no fault of the node's. The end meets it again.
            with contextlib.suppress(Exception):
                self._printed.show(printed)

    def _watch(self, connection: socket.socket | None) -> None:
        """Notes the socket that `cancel` must close, or acts on a `cancel` that came before."""
        with self._lock:
            self._socket = connection
            if self._cancelled:
                raise Cancelled("the job was cancelled")
