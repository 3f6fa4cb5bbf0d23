"""HTTP to the nodes of one cluster: kept-alive connections, the choice of node, and fail-over.

A paused or cut-off node looks like a slow one. So each attempt gets a share of the request's time,
and the share doubles: a bad node costs little, and a slow request still gets long enough.
Thread-safe.
"""

import contextlib
import functools
import http.client
import io
import ipaddress
import itertools
import json
import math
import os
import random
import secrets
import select
import socket
import ssl
import threading
import time
import urllib.parse
import weakref
from collections import deque
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, TypeVar

from . import cluster_name
from .errors import Denied, Error, Internal, InvalidInput, OutcomeUnknown, Unavailable, error_from
from .forks import renew_in_children
from .interruptions import pass_on_if_callers

T = TypeVar("T")

DEFAULT_TIMEOUT = 30.0
MAX_BODY_BYTES = 160 << 20
FIRST_SHARE = 0.6  # Seconds.
CHANGE_SHARE = 3.0  # Lowering a right takes a second.
INQUIRY_SHARE = 4.0
SLOWEST_BYTES_PER_SECOND = 10e6
REPLY_GRACE = 0.25  # For a node's own "time is up", which names the cause, to arrive.
LAST_REPLY_GRACE = 2.0
SUSPICION = 5.0  # How long a node that failed is tried last.
MAX_SUSPICION = 80.0  # For one that wastes a request's time whenever it is forgiven.
MAX_PAUSE = 0.25
MOMENT = 0.1  # An attempt with less time left may fail for that alone.
MAX_IDLE_CONNECTIONS = 64  # For each node.
FEW_NODES = 8
SLOW_LINK = "the write was still crossing a slow link"
HELD = "a save is about to commit among the write's keys"
HELD_SHARE = 4.0  # A write waits for a save for half of this.
LEARN_INTERVAL = 5.0  # Seconds between a busy client's questions for new nodes.


@dataclass
class Request:
    method: str
    path: str
    body: bytes | None = None
    query: dict[str, object] = field(default_factory=dict)
    headers: dict[str, str] = field(default_factory=dict)
    # A job's shorter body, by the name of the `support` that a node must have built in to take it.
    short_bodies: dict[str, bytes] = field(default_factory=dict)

    def transfer_seconds(self) -> float:
        return len(self.body or b"") / SLOWEST_BYTES_PER_SECOND


@dataclass(frozen=True)
class Attempt:
    address: str
    share: float  # Seconds that this attempt may take.
    remaining: float  # Seconds until the request's deadline.
    silent: str | None = None  # The last node that gave this request no answer.
    label: str | None = None  # CALL.NUMBER, by which the cluster makes a change only once.
    waited: float = 0.0  # Seconds that earlier attempts took.
    began: int | None = None  # For a change, an epoch from before its first attempt.
    has_more_time: bool = False  # To wait for a save, in a further attempt.


@dataclass(frozen=True)
class _Failure:
    """A node's last one."""

    time: float = -math.inf
    suspicion: float = SUSPICION

    @property
    def end(self) -> float:
        return self.time + self.suspicion

    def again(self, started: float, now: float, was_slow: bool) -> "_Failure":
        if not was_slow or started > self.end + MAX_SUSPICION:
            return _Failure(now)
        longer = min(4 * self.suspicion, MAX_SUSPICION)
        return _Failure(now, longer if started >= self.end else self.suspicion)


class NodeFailure(Exception):
    """A node gave no answer. If the request was `sent`, it may have been carried out."""

    def __init__(self, address: str, cause: Exception, sent: bool) -> None:
        super().__init__(f"{address} did not answer ({str(cause) or type(cause).__name__})")
        self.sent = sent


class _Overtaken(Unavailable):
    """Another client has changed the same thing since the first attempt, so it must begin anew."""


@dataclass(frozen=True)
class Exchange:
    """A successful response whose body is still to be read."""

    response: http.client.HTTPResponse
    connection: http.client.HTTPConnection


class _WholeLines(io.BufferedReader):
    """Or else http.client would take a head that is cut short for a whole one."""

    def readline(self, size: int | None = -1, /) -> bytes:
        line = super().readline(size)
        if not line.endswith(b"\n") and len(line) != size:
            raise http.client.RemoteDisconnected("the connection closed before the reply was whole")
        return line


class _Response(http.client.HTTPResponse):
    def begin(self) -> None:
        self.fp = _WholeLines(self.fp.detach())
        super().begin()


def check_timeout(timeout: float) -> None:
    if not isinstance(timeout, int | float) or not 0 < timeout < 1e9:
        raise InvalidInput(f"timeout must be a positive number of seconds, not {timeout!r}")


def _is_loopback(host: str) -> bool:
    return ipaddress.ip_address(host).is_loopback


def _is_closed(connection: http.client.HTTPConnection) -> bool:
    """An idle connection is readable only if the node has closed it."""
    poller = select.poll()
    poller.register(connection.sock, select.POLLIN)
    return bool(poller.poll(0))


def _refusal(address: str, response: http.client.HTTPResponse) -> Error:
    try:
        error = error_from(json.loads(response.read())["error"])
    except (ValueError, LookupError, TypeError):
        return Internal(f"{address} answered with HTTP status {response.status}; is it Chunkwise?")
    if str(error).startswith("the API has no "):
        return InvalidInput(
            f"{address} runs an older Chunkwise than this client ({error}); upgrade the cluster, "
            "or use the client of its release"
        )
    error.settled = response.getheader("Chunkwise-Settled") is not None
    error.final = response.getheader("Chunkwise-Final") is not None
    is_overtaken = isinstance(error, Unavailable) and error.settled and not error.final
    return _Overtaken(error) if is_overtaken else error


def _trusting(ca_file: str | os.PathLike[str]) -> ssl.SSLContext:
    try:
        return ssl.create_default_context(cafile=ca_file)
    except OSError as error:
        raise InvalidInput(
            f"ca_file {os.fspath(ca_file)!r} cannot be read as a PEM certificate: {error}"
        ) from None


class Transport:
    def __init__(
        self,
        addresses: Callable[[], Sequence[str]],
        token: str | Callable[[], str],
        ca_file: str | os.PathLike[str] | None,
    ) -> None:
        """`addresses` is asked again whenever every node has failed."""
        self._find_addresses = addresses
        self._token = token
        self._ca_file = ca_file
        self._tls = None if ca_file is None else _trusting(ca_file)
        self._lock = threading.Lock()
        self._addresses: list[str] = []
        self._turn = random.SystemRandom().randrange(1 << 16)
        self._failures: dict[str, _Failure] = {}
        self._idle: dict[str, list[http.client.HTTPConnection]] = {}
        # By connection, since a node that is upgraded closes them.
        self._built_in = weakref.WeakKeyDictionary[http.client.HTTPConnection, str]()
        self._familiar: deque[str] = deque(maxlen=MAX_IDLE_CONNECTIONS)
        self._sockets = weakref.WeakSet[socket.socket]()
        self._seen = (0, "")
        self._recent = (-math.inf, 0)  # A time, and an epoch that was the newest then or later.
        self._closed = False
        self._learnt_at: float | None = None
        self._has_connected = False
        self._cluster = ""  # Its name, which is only ever made more exact.
        self._has_taken_token = False  # Release 0.5 gives no name, and a proxy may drop it.
        self._own = weakref.WeakSet[http.client.HTTPConnection]()  # Known to lead there.
        self.pythons: list[str] = []  # The versions in the environments of the last node to answer.
        self.add_nodes(addresses())
        renew_in_children(self)

    def _current_token(self) -> str:
        try:
            return (self._token if isinstance(self._token, str) else self._token()).strip()
        except Exception as error:  # As a refusal, it cannot hide that a change may have been made.
            raise Denied(f"the function that was given as token= failed: {error!r}") from error

    def find_cluster(self, timeout: float) -> None:
        """Raises InvalidInput if its addresses lead to several that may take the token."""
        if len(self._addresses) > 1:
            check_timeout(timeout)
            get = functools.partial(self._get_once, patience=min(CHANGE_SHARE, timeout / 4))
            self._cluster = cluster_name.find_cluster_at(self._addresses, get)

    def leave_parent(self) -> None:
        """A node cancels a request only once every process has closed its socket."""
        self._lock, self._idle = threading.Lock(), {}
        for inherited in list(self._sockets):
            with contextlib.suppress(OSError):
                os.close(inherited.detach())

    def add_nodes(self, addresses: Sequence[str]) -> None:
        with self._lock:
            self._addresses = list(dict.fromkeys([*self._addresses, *addresses]))

    def learn_nodes(self, timeout: float) -> None:
        """Asks the cluster for its nodes, now and from time to time while it is in use."""
        self.add_nodes(self.get_json("/v1/nodes", timeout)["nodes"])
        self._learnt_at = time.monotonic()

    def command_options(self) -> tuple[list[str], dict[str, str | Callable[[], str]]]:
        """The options and environment with which the chunkwise program reaches this cluster."""
        options = [f"--address={address}" for address in self._addresses]
        if self._ca_file is not None:
            options.append(f"--ca={os.fspath(self._ca_file)}")
        return options, {"CHUNKWISE_TOKEN": self._current_token, "CHUNKWISE_CLUSTER": self._cluster}

    def close(self) -> None:
        with self._lock:
            self._closed = True
            idle, self._idle = self._idle, {}
        for connections in idle.values():
            for connection in connections:
                connection.close()

    def require_open(self) -> None:
        if self._closed:
            raise InvalidInput("this connection has been closed")

    def fail_over(
        self,
        send: Callable[[Attempt], T],
        timeout: float,
        first_share: float = FIRST_SHARE,
        changes_data: bool = False,
        recent: float = 0.0,
        is_under_way: bool = False,
    ) -> T:
        """Calls `send` for one node after another, until one gives an answer or a final refusal.
        If it `changes_data`, any error but OutcomeUnknown means that no attempt ever will.
        It then names the epoch at which it began, or one from up to `recent` seconds before.
        If the change `is_under_way` already, `send` only asks what became of it."""
        check_timeout(timeout)
        deadline = time.monotonic() + timeout
        began = self._epoch_within(recent, timeout) if changes_data and not is_under_way else None
        share, pause, unanswered = first_share, 0.01, is_under_way
        tried: set[str] = set()
        cause: Exception | None = None
        denial: Denied | None = None
        silent = None
        slow_links, was_held = 0, False
        labels = map(f"{secrets.randbits(64) | 1}.{{}}".format, itertools.count())
        while (remaining := deadline - time.monotonic()) > 0 or cause is None:
            remaining = max(remaining, 0.001)
            address = self._choose(tried)
            # Asking for the epoch may have met a failure too.
            waited = timeout - remaining if cause or timeout - remaining > FIRST_SHARE else 0.0
            more = changes_data and not was_held and share < min(HELD_SHARE, remaining)
            attempt = Attempt(
                address, min(share, remaining), remaining, silent, next(labels), waited, began, more
            )
            started = time.monotonic()
            try:
                answer = send(attempt)
                self._learn_again(address)
                return answer
            except NodeFailure as failure:
                unanswered |= failure.sent
                silent = address
                cause = cause if isinstance(cause, Error) else failure  # A node's word says more.
            except (Unavailable, OutcomeUnknown) as error:
                if error.final:
                    raise
                unanswered |= isinstance(error, OutcomeUnknown)
                if more and HELD in str(error):  # The node is well.
                    was_held, cause = True, error
                    share = max(first_share, min(HELD_SHARE, timeout) - share)
                    continue
                slow_links += SLOW_LINK in str(error)
                if slow_links > 1:  # So it is not one node's, and short attempts only waste time.
                    share = timeout
                if remaining > MOMENT or not isinstance(cause, Error):
                    cause = error
                if isinstance(error, _Overtaken):
                    unanswered, began = False, self._epoch_within(0, remaining)
            except Error as error:
                in_doubt = changes_data and (unanswered or isinstance(error, Internal))
                if isinstance(error, Denied) and not self._knows_cluster():
                    cause = denial = error  # That node may be of another cluster.
                elif error.settled or not in_doubt:
                    raise
                else:
                    unanswered, cause = True, error
                    break
            was_slow = time.monotonic() - started > share / 2
            last = self._failures.get(address, _Failure())
            self._failures[address] = last.again(started, time.monotonic(), was_slow)
            if was_slow:
                share *= 2
            tried.add(attempt.address)
            if len(tried) >= len(self._addresses):
                if denial and not self._knows_cluster():
                    break
                tried.clear()
                time.sleep(max(0, min(pause, deadline - time.monotonic())))
                pause = min(2 * pause, MAX_PAUSE)
                with contextlib.suppress(Error):
                    self.add_nodes(self._find_addresses())
        if changes_data and unanswered:
            raise OutcomeUnknown(f"the change may or may not have been applied: {cause}")
        if denial and not self._knows_cluster():
            raise denial
        raise Unavailable(f"gave up after {timeout:g} s: {cause}")

    def call(
        self, request: Request, timeout: float = DEFAULT_TIMEOUT, first_share: float = FIRST_SHARE
    ) -> tuple[bytes, Mapping[str, str]]:
        """The body and headers of the answer to a request that may be repeated."""
        first_share += request.transfer_seconds()
        return self.fail_over(lambda attempt: self.send(attempt, request), timeout, first_share)

    def get_status(self) -> Any:
        """From a node that can tell whether the cluster serves, unless none can."""
        unsure: set[str] = set()

        def ask(attempt: Attempt) -> Any:
            status = json.loads(self.send(attempt, Request("GET", "/v1/status"))[0])
            if status["serving"] is None and attempt.address not in unsure:
                unsure.add(attempt.address)
                raise Unavailable(status["trouble"])
            return status

        return self.fail_over(ask, DEFAULT_TIMEOUT)

    def learn_pythons(self) -> None:
        """A job's reply does not list them, so a client that only runs jobs must ask."""
        with contextlib.suppress(Error):
            self.get_json("/v1/nodes", FIRST_SHARE)

    def get_json(self, path: str, timeout: float = DEFAULT_TIMEOUT) -> Any:
        return json.loads(self.call(Request("GET", path), timeout)[0])

    def inquire(self, path: str, **query: object) -> Any:
        """A listing that is gathered from all nodes. None leaves a parameter out."""
        given = {name: value for name, value in query.items() if value is not None}
        return json.loads(
            self.call(Request("GET", path, query=given), first_share=INQUIRY_SHARE)[0]
        )

    def change(
        self,
        method: str,
        path: str,
        members: object = None,
        timeout: float = DEFAULT_TIMEOUT,
        **query: object,
    ) -> Any:
        """A change to users or tables, which is made once however often it is sent."""
        body = None if members is None else json.dumps(members).encode()
        request = Request(method, path, body, query)
        reply = self.fail_over(
            lambda attempt: self.send(attempt, request), timeout, CHANGE_SHARE, True
        )
        return json.loads(reply[0])

    def send(self, attempt: Attempt, request: Request) -> tuple[bytes, Mapping[str, str]]:
        with self.exchange(attempt, request, attempt.share) as exchange:
            headers = {name.lower(): value for name, value in exchange.response.getheaders()}
            return exchange.response.read(), headers

    @contextlib.contextmanager
    def exchange(self, attempt: Attempt, request: Request, time_limit: float) -> Iterator[Exchange]:
        """One request to one node, which is given `time_limit` but may not stay silent for longer
        than the attempt's share."""
        if len(request.body or b"") > MAX_BODY_BYTES and not request.path.endswith("/jobs"):
            raise InvalidInput(
                f"the request has {len(request.body or b'')} bytes and the limit is "
                f"{MAX_BODY_BYTES}; split the batch, or use load"
            )
        last = attempt.share >= attempt.remaining
        patience = attempt.share + (LAST_REPLY_GRACE if last else REPLY_GRACE)
        token = self._current_token()
        connection = self._connect(attempt.address, patience)
        if request.method != "GET" and self._cluster and connection not in self._own:
            self._greet(attempt.address, connection)
        parameters: dict[str, object] = {**request.query, "timeout": f"{time_limit:.3f}"}
        query = urllib.parse.urlencode(parameters, quote_via=urllib.parse.quote)
        headers = {"Authorization": f"Bearer {token}", **request.headers}
        if self._cluster:
            headers["Chunkwise-Cluster"] = self._cluster
        if seen := self._seen[1]:
            headers["Chunkwise-Seen"] = seen
        if attempt.label:
            headers.setdefault("Chunkwise-Attempt", attempt.label)
        if attempt.waited > 0:
            headers["Chunkwise-Waited"] = f"{attempt.waited:.6f}"
        if attempt.began is not None:
            headers["Chunkwise-Began"] = str(attempt.began)
        if attempt.has_more_time:
            headers["Chunkwise-More-Time"] = "true"
        if attempt.silent:
            headers["Chunkwise-Silent"] = attempt.silent
        body = request.body
        if attempt.waited == 0:  # Behind a proxy, a connection may lead to nodes of two releases.
            body = request.short_bodies.get(self._built_in.get(connection, ""), body)
        response, sent = None, time.monotonic()
        try:
            # A node that refuses a large body early closes the connection, but has answered.
            with contextlib.suppress(BrokenPipeError, ConnectionResetError):
                connection.request(request.method, f"{request.path}?{query}", body, headers)
            response = connection.getresponse()
            if self._recognise(attempt.address, request.path, response):
                self._own.add(connection)
            self._notice(response.getheader("Chunkwise-Seen"), sent)
            if built_in := response.getheader("Chunkwise-Support"):
                self._built_in[connection] = built_in
            if response.status != http.HTTPStatus.OK:
                self._built_in.pop(connection, None)
                raise _refusal(attempt.address, response)
            if not response.chunked:  # The head of one that comes in parts never lists them.
                self.pythons = response.getheader("Chunkwise-Pythons", "").split(",")
            yield Exchange(response, connection)
        except (OSError, http.client.HTTPException) as error:
            response = None
            pass_on_if_callers(error)
            raise NodeFailure(attempt.address, error, sent=True) from error
        finally:
            self._release(attempt.address, connection, response is not None and response.isclosed())

    def _greet(self, address: str, connection: http.client.HTTPConnection) -> None:
        """Another cluster's node may have taken the address, and must not be sent any data."""
        try:
            connection.request("GET", "/health")
            response = connection.getresponse()
            response.read()
            self._recognise(address, "/health", response)
            self._own.add(connection)
        except (OSError, http.client.HTTPException) as error:
            pass_on_if_callers(error)
            raise NodeFailure(address, error, sent=False) from error
        finally:
            if connection not in self._own:
                self._release(address, connection, clean=False)

    def _recognise(self, address: str, path: str, response: http.client.HTTPResponse) -> bool:
        """Whether it names this cluster."""
        named = cluster_name.named_in(response)
        with self._lock:
            known = self._cluster
            # Release 0.5 gives no name.
            if not cluster_name.may_be_one(known, named) or (
                known and not named and response.status == 401
            ):
                raise NodeFailure(address, Denied("it is a node of another cluster"), sent=False)
            if response.status in (200, 403) and path.startswith("/v1/"):
                self._has_taken_token = True
                if named and cluster_name.is_open(known):
                    self._cluster = named
            return bool(named) and named == self._cluster

    def _knows_cluster(self) -> bool:
        return self._has_taken_token or bool(self._cluster)

    def _get_once(
        self, address: str, path: str, patience: float
    ) -> http.client.HTTPResponse | None:
        with contextlib.suppress(Error, NodeFailure, OSError, http.client.HTTPException):
            with contextlib.closing(self._connect(address, patience)) as connection:
                token = (
                    {"Authorization": f"Bearer {self._current_token()}"}
                    if path != "/health"
                    else {}
                )
                connection.request("GET", path, headers=token)
                return connection.getresponse()
        return None

    def _learn_again(self, address: str) -> None:
        """It cannot wait for a failure: by then all the nodes that it knows may have gone."""
        if self._learnt_at is None or time.monotonic() - self._learnt_at < LEARN_INTERVAL:
            return
        self._learnt_at = time.monotonic()
        with contextlib.suppress(Error, NodeFailure):
            reply = self.send(
                Attempt(address, FIRST_SHARE, LEARN_INTERVAL), Request("GET", "/v1/nodes")
            )
            self.add_nodes(json.loads(reply[0])["nodes"])

    def _choose(self, tried: set[str]) -> str:
        """The next node in turn that has not failed lately, or else the one that failed first.

        In a large cluster it is rather one that has finished with this client's last request, so
        that a client has as many connections as requests at once, and its jobs stay compiled.
        """
        now = time.monotonic()
        suspects = {node: f.time for node, f in self._failures.copy().items() if now < f.end}
        with self._lock:
            while self._familiar:
                node = self._familiar.pop()
                if node not in tried and node not in suspects:
                    return node
            self._turn += 1
            start = self._turn % len(self._addresses)
            in_turn = self._addresses[start:] + self._addresses[:start]
        return min(in_turn, key=lambda node: (node in tried, suspects.get(node, -math.inf)))

    def _connect(self, address: str, patience: float) -> http.client.HTTPConnection:
        self.require_open()
        with self._lock:
            idle = self._idle.setdefault(address, [])
            while idle:
                connection = idle.pop()
                if not _is_closed(connection):
                    connection.sock.settimeout(patience)
                    return connection
                connection.close()
        try:
            if self._tls:
                connection = http.client.HTTPSConnection(
                    address, timeout=patience, context=self._tls
                )
            else:
                connection = http.client.HTTPConnection(address, timeout=patience)
            connection.response_class = _Response
            connection.connect()
            self._sockets.add(connection.sock)
            peer = connection.sock.getpeername()[0]
        except http.client.InvalidURL as error:
            raise InvalidInput(f"{address!r} is not an address of the form host:port") from error
        except ssl.SSLCertVerificationError as error:
            if self._has_connected:  # So the fault is this node's, and another may do.
                raise NodeFailure(address, error, sent=False) from error
            raise Denied(f"{address} has no certificate of this cluster: {error}") from error
        except OSError as error:
            pass_on_if_callers(error)
            raise NodeFailure(address, error, sent=False) from error
        if not self._tls and not _is_loopback(peer):
            connection.close()
            raise Denied(f"{address} is not on loopback, so it needs TLS: give ca_file")
        self._has_connected = True
        return connection

    def _release(self, address: str, connection: http.client.HTTPConnection, clean: bool) -> None:
        with self._lock:
            idle = self._idle.setdefault(address, [])
            if clean and connection.sock and not self._closed and len(idle) < MAX_IDLE_CONNECTIONS:
                idle.append(connection)
                # Not the node that it first asked for the others, which all clients were given.
                if len(self._addresses) > FEW_NODES:
                    self._familiar.append(address)
                return
        if connection.sock:  # A child that was forked while it connected still has a copy.
            with contextlib.suppress(OSError):
                connection.sock.shutdown(socket.SHUT_RDWR)
        connection.close()

    def _epoch_within(self, seconds: float, timeout: float) -> int:
        """By it the cluster knows what has overtaken a change, and whether it may have forgotten
        a copy of it."""
        (heard, epoch), asked = self._recent, time.monotonic()
        if asked - heard >= seconds:
            epoch = self.get_json("/v1/snapshot", timeout)["snapshot"]
            self._recent = (asked, epoch)
        return epoch

    def _notice(self, seen: str | None, asked: float) -> None:
        """Remembers the newest epoch, so that no later read is older."""
        if seen:
            with self._lock:
                self._seen = max(self._seen, (int(seen.partition(".")[0]), seen))
                self._recent = max(self._recent, (asked, self._seen[0]))
