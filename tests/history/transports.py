"""Two ways to send a logged request: the Python client, and bare HTTP to one chosen node.

The client's failover and its memory of the newest snapshot could hide a stale node. Bare HTTP has
neither, and it is the only way to learn the snapshot of a `get` or `scan`. Both are thread-safe.
"""

import contextlib
import http.client
import inspect
import json
import math
import random
import ssl
import time
from dataclasses import dataclass
from pathlib import Path

import chunkwise

from . import jobs
from .record import COLUMNS, NO_REPLY, TABLE, UNKNOWN_OUTCOMES, UNREACHABLE, Failure, abridged
from .saving import SavedTable

GRACE_SECONDS = 1
IMPORTS = "import collections, hashlib, heapq, statistics, time\n"


@dataclass
class Cluster:
    addresses: list
    credentials: Path
    user_tokens: tuple = ()  # Of the users who take turns at jobs.
    own_token: str = ""  # Instead of the administrator's.

    @property
    def token(self):
        return self.own_token or (self.credentials / "token").read_text().strip()

    @property
    def ca_file(self):
        path = self.credentials / "ca.pem"
        return str(path) if path.exists() else None

    def connect(self):
        return chunkwise.connect(self.addresses, token=self.token, ca_file=self.ca_file)


def _as_dicts(rows):
    return [dict(zip(COLUMNS, row)) for row in rows]


def _as_lists(records):
    return [[record[column] for column in COLUMNS] for record in records]


def _reached(request, record):
    return {"record": record and _as_lists([record])[0]} if request["job"] == jobs.RAISES else {}


def _from_receipt(receipt):
    wanted = ("mode", "engine", "pieces", "nodes", "dropped", "source", "records", "rounds")
    passes = [{name: one.get(name) for name in wanted} for one in receipt["passes"]]
    collections = [f"{note['name']} {note['text']}" for note in receipt["collections"]]
    return {"snapshot": receipt["snapshot"], "passes": passes, "collections": collections}


class Library:
    name = "python"

    def __init__(self, database):
        self._table = database.table(TABLE)

    def __call__(self, request):
        try:
            return getattr(self, request["kind"])(request)
        except chunkwise.Error as error:
            raise Failure(type(error).__name__, str(error)) from error
        except Exception as error:  # Not documented, so the checker will object to it.
            raise Failure(f"Python {type(error).__name__}", str(error)) from error

    def write(self, request):
        ack = self._table.write(_as_dicts(request["rows"]), timeout=request["timeout"])
        return {"snapshot": ack.snapshot}

    def load(self, request):
        rows = iter(_as_dicts(request["rows"]))
        ack = self._table.load(rows, timeout=request["timeout"], repeats="last")
        return {"snapshot": ack.snapshot}

    def delete(self, request):
        ack = self._table.delete(map(tuple, request["keys"]), timeout=request["timeout"])
        return {"snapshot": ack.snapshot}

    def get(self, request):
        key = tuple(request["key"])
        found = self._table.get(key, snapshot=request["at"], timeout=request["timeout"])
        return {"snapshot": request["at"], "found": _as_lists([found] if found else [])}

    def scan(self, request):
        start, before = (bound and tuple(bound) for bound in (request["from"], request["before"]))
        found = self._source(request).scan(
            start=start, before=before, snapshot=request["at"], timeout=request["timeout"]
        )
        return {"snapshot": request["at"], "found": _as_lists(found)}

    def count(self, request):
        records = self._source(request).count(snapshot=request["at"], timeout=request["timeout"])
        return {"snapshot": request["at"], "records": records}

    def head(self, request):
        start = request["from"] and tuple(request["from"])
        found = self._source(request).head(
            request["limit"], start=start, snapshot=request["at"], timeout=request["timeout"]
        )
        return {"snapshot": request["at"], "found": _as_lists(found)}

    def job(self, request):
        job = self._source(request).submit(
            jobs.function(request["job"]),
            request["parameters"] | jobs.second_table(request["job"], self._table),
            snapshot=request["at"],
            timeout=request["timeout"],
        )
        try:
            outcome = {"answer": abridged(repr(job.result()))}
        except chunkwise.Error:
            raise
        except Exception as error:
            outcome = {"answer": f"raises {type(error).__name__}: {error}"}
            outcome |= _reached(request, getattr(error, "record", None))
        return outcome | _from_receipt(job.receipt)

    def _source(self, request):
        return self._table.sample(*request["sample"]) if "sample" in request else self._table


class Http:
    name = "http"

    def __init__(self, cluster):
        self._addresses = cluster.addresses
        self._headers = {"Authorization": f"Bearer {cluster.token}"}
        self._tls = cluster.ca_file and ssl.create_default_context(cafile=cluster.ca_file)

    def __call__(self, request):
        return getattr(self, request["kind"])(request)

    def write(self, request):
        return self._send_batch("write", _as_dicts(request["rows"]), request)

    def delete(self, request):
        return self._send_batch("delete", request["keys"], request)

    def load(self, request):
        """Stages a page on each of the request's nodes, and commits through the first."""
        nodes, rows = request["nodes"], _as_dicts(request["rows"])
        timeout = request["timeout"] / 2

        def call(node, verb, query="", body=None):
            path = f"/v1/tables/{TABLE}/{verb}?timeout={timeout}&load={request['id']}{query}"
            return self.fetch(node, path, body, timeout + GRACE_SECONDS, method="POST")

        size = math.ceil(len(rows) / len(nodes))
        try:
            for page, node in reversed(list(enumerate(nodes))):
                call(node, "stage", f"&page={page}", rows[page * size :][:size])
        except Failure as failure:
            with contextlib.suppress(Failure):
                call(nodes[0], "abandon")
            if failure.code in UNKNOWN_OUTCOMES:  # No commit was sent, so the outcome is known.
                raise Failure(UNREACHABLE, failure.message) from failure
            raise
        return {"snapshot": call(nodes[0], "commit", f"&pages={len(nodes)}")["snapshot"]}

    def resend(self, request):
        return self.write(request) if "rows" in request else self.delete(request)

    def get(self, request):
        reply = self._read(request["node"], "get", {"key": request["key"]}, request, request["at"])
        return {"snapshot": reply["snapshot"], "found": _as_lists(reply["rows"])}

    def count(self, request):
        return self._read(request["node"], "count", {}, request, request["at"])

    def head(self, request):
        return self.scan(request, most=request["limit"])

    def scan(self, request, most=None):
        body = {name: request[name] for name in ("from", "before", "limit") if request.get(name)}
        deadline = time.monotonic() + request["timeout"]
        reply = self._read(request["node"], "scan", body, request, request["at"])
        snapshot, found = reply["snapshot"], reply["rows"]
        while reply["resume"] is not None and (most is None or len(found) < most):
            if time.monotonic() > deadline:
                raise Failure(NO_REPLY, "the recorder gave up between pages")
            body["resume"] = reply["resume"]
            node = random.choice(self._addresses) if request.get("roam") else request["node"]
            reply = self._read(node, "scan", body, request, snapshot)
            found += reply["rows"]
        return {"snapshot": snapshot, "found": _as_lists(found[:most])}

    def job(self, request):
        body = {
            "source": IMPORTS + inspect.getsource(jobs.function(request["job"])),
            "function": request["job"],
            "parameters": request["parameters"],
            "result_format": "repr",
        }
        if second := jobs.second_table(request["job"], {"name": TABLE}):
            body["tables"] = second
        if save := request.get("save"):
            body["save_as"] = {"table": save["table"], "mode": save["mode"]}
            saved = SavedTable(self.fetch, deadline=time.monotonic() + request["timeout"], **save)
            saved.prepare()
        reply = self._read(request["node"], "jobs", body, request, request["at"])
        if request.get("collector"):
            reply = self._pick_up(f"/v1/jobs/{reply['id']}", request)
        outcome = _from_receipt(reply["receipt"])
        if raised := reply.get("exception"):
            outcome |= _reached(request, raised.get("record"))
            answer = f"raises {raised['type'].removeprefix('builtins.')}: {raised['message']}"
        else:
            answer = abridged(saved.take() if save else reply["value"])
        return {"answer": answer, **outcome}

    def fetch(self, node, path, body=None, patience=2, hang_up_after=None, method=None):
        """One request on a connection of its own; `patience` limits each silence."""
        if self._tls:
            connection = http.client.HTTPSConnection(node, timeout=1, context=self._tls)
        else:
            connection = http.client.HTTPConnection(node, timeout=1)
        with contextlib.closing(connection):
            try:
                connection.connect()
            except OSError as error:
                raise Failure(UNREACHABLE, repr(error)) from error
            try:
                connection.sock.settimeout(patience)
                payload = None if body is None else json.dumps(body).encode()
                method = method or ("POST" if payload else "GET")
                connection.request(method, path, payload, self._headers)
                connection.sock.settimeout(hang_up_after or patience)
                text = connection.getresponse().read()
            except (OSError, http.client.HTTPException) as error:
                raise Failure(NO_REPLY, repr(error)) from error
        try:
            reply = json.loads(text)
        except ValueError as error:
            raise Failure("Malformed", repr(text[-200:])) from error
        if reply.get("error"):
            raise Failure(reply["error"]["code"], reply["error"]["message"])
        return reply

    def _pick_up(self, path, request):
        """A failure says whether the job was seen to have a copy."""
        has_copy = False
        with contextlib.suppress(Failure):
            has_copy = bool(self.fetch(request["node"], path)["backup"])
        time.sleep(request["pick_up_after"])
        try:
            return self.fetch(request["collector"], f"{path}/result")
        except Failure as failure:
            raise Failure(failure.code, failure.message, has_copy=has_copy) from failure

    def _read(self, node, verb, body, request, snapshot):
        query = f"timeout={request['timeout']}" + (f"&snapshot={snapshot}" if snapshot else "")
        query += "&detach=true" if request.get("collector") else ""
        query += "&sample={}&seed={}".format(*request["sample"]) if "sample" in request else ""
        patience = request["timeout"] + GRACE_SECONDS
        return self.fetch(node, f"/v1/tables/{TABLE}/{verb}?{query}", body, patience)

    def _send_batch(self, verb, body, request):
        """Tries each of the request's nodes under one writer id and sequence number."""
        timeout = request["timeout"] / len(request["nodes"])
        query = f"timeout={timeout:.3f}&writer={request['writer']}&sequence={request['sequence']}"
        failures = []
        for node in request["nodes"]:
            retry = failures or request["kind"] == "resend"
            suffix = f"&first_tried_after={request['first_tried_after']}" if retry else ""
            path = f"/v1/tables/{TABLE}/{verb}?{query}{suffix}"
            hang_up_after = None if failures else request.get("hang_up_after")
            try:
                reply = self.fetch(node, path, body, timeout + GRACE_SECONDS, hang_up_after)
                return {"snapshot": reply["snapshot"], "attempts": len(failures) + 1}
            except Failure as failure:
                failures.append(failure)
                if failure.code not in ("Unavailable", UNREACHABLE, *UNKNOWN_OUTCOMES):
                    break
        raise next((one for one in failures if one.code in UNKNOWN_OUTCOMES), failures[-1])
