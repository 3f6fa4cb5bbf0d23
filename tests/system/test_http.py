"""The HTTP API as docs/guide/http-api.md describes it, without the Python client."""

import http.client
import itertools
import json
import socket
import struct

import pytest

import chunkwise

COLUMNS = {"account": "int", "n": "int", "usd": "float", "note": "str?"}
PACKED = "application/x-chunkwise-packed"
_names = (f"http{number}" for number in itertools.count())


class Api:
    def __init__(self, cluster, node=0):
        self.address = cluster.nodes[node]["address"]
        self.token = cluster.token
        self.connection = http.client.HTTPConnection(self.address, timeout=120)

    def send(self, method, target, body=None, **headers):
        if isinstance(body, (dict, list)):
            body = json.dumps(body)
        headers = {name.replace("_", "-"): value for name, value in headers.items()}
        headers.setdefault("authorization", f"Bearer {self.token}")
        self.connection.request(method, target, body, headers)
        response = self.connection.getresponse()
        return response, response.read()

    def post(self, target, body=None, **headers):
        response, text = self.send("POST", target, body, **headers)
        assert response.status == 200, text
        return json.loads(text)

    def failure(self, method, target, body=None, **headers):
        response, text = self.send(method, target, body, **headers)
        error = json.loads(text)["error"]
        return response.status, error["code"], error["message"]

    def rows(self, path, **request):
        page = self.post(f"{path}/scan", request)
        rows = page["rows"]
        while page["resume"] is not None:
            target = f"{path}/scan?snapshot={page['snapshot']}"
            page = self.post(target, {**request, "resume": page["resume"]})
            rows += page["rows"]
        return rows

    def open_socket(self):
        host, port = self.address.split(":")
        return socket.create_connection((host, int(port)), timeout=120)


@pytest.fixture
def api(shared_cluster):
    api = Api(shared_cluster)
    yield api
    api.connection.close()


@pytest.fixture
def path(api):
    name = next(_names)
    api.post("/v1/tables", {"name": name, "columns": COLUMNS, "key": ["account", "n"]})
    return f"/v1/tables/{name}"


def row(account, n=0, usd=1.5, note=None):
    return {"account": account, "n": n, "usd": usd, "note": note}


def blobs(*parts):
    return b"".join(struct.pack("<I", len(part)) + part for part in parts)


def test_only_health_needs_no_token(api):
    assert api.send("GET", "/health", authorization="")[0].status == 200
    for header in ("", "Bearer wrong", api.token):
        assert api.failure("GET", "/v1/tables", authorization=header)[:2] == (401, "Denied")


def test_unknown_paths_methods_and_parameters(api, path):
    assert api.failure("GET", "/v1/nothing")[0] == 404
    assert api.failure("GET", "/v1/tables/nothing")[0] == 404
    assert api.failure("GET", f"{path}/write")[0] == 405
    assert "'snapshoot'" in api.failure("POST", f"{path}/scan?snapshoot=1")[2]
    assert "'colums'" in api.failure("POST", f"{path}/scan", {"colums": []})[2]
    assert "timeout" in api.failure("POST", f"{path}/scan?timeout=nan")[2]
    assert "nests" in api.failure("POST", f"{path}/scan", "[" * 100_000)[2]


def test_table_life_cycle_shows_on_every_node(api, path, shared_cluster):
    other = Api(shared_cluster, 1)
    shown = json.loads(other.send("GET", path)[1])
    assert list(shown["columns"].items()) == list(COLUMNS.items())
    again = {name: shown[name] for name in ("name", "columns", "key")}
    assert api.failure("POST", "/v1/tables", again)[1] == "InvalidInput"
    assert api.post("/v1/tables", {**again, "exist_ok": True})["id"] == shown["id"]
    different = {**again, "key": ["n"], "exist_ok": True}
    assert "another schema" in api.failure("POST", "/v1/tables", different)[2]

    assert api.send("DELETE", path)[0].status == 200
    api.post("/v1/tables", {"name": shown["name"], "columns": {"x": "int"}, "key": ["x"]})
    other.post(f"{path}/write", [{"x": 1}])
    assert other.rows(path) == [{"x": 1}]


def test_write_get_scan_delete(api, path):
    rows = [row(account, n, note="é") for account in range(5) for n in range(4)]
    before = api.post(f"{path}/write", rows[::-1])
    assert before["records"] == 20
    assert api.rows(path, limit=3) == rows
    assert api.rows(path, prefix=[2], columns=["n"]) == [{"n": n} for n in range(4)]
    assert api.rows(path, **{"from": [1, 2], "before": [2]}) == rows[6:8]
    assert api.rows(path, **{"from": [3], "before": [1]}) == []

    api.post(f"{path}/delete", [[0, 0], {"account": 0, "n": 1}])
    assert api.rows(path) == rows[2:]
    assert api.post(f"{path}/get", {"key": [0, 0]})["rows"] == []
    old = api.post(f"{path}/get?snapshot={before['snapshot']}", {"key": [0, 0]})
    assert old["rows"] == rows[:1]


def test_retry_on_another_node_applies_once(api, path, shared_cluster):
    first = api.post(f"{path}/write?writer=77&sequence=1", [row(1, usd=1.0)])
    api.post(f"{path}/write", [row(1, usd=2.0)])
    retry = f"{path}/write?writer=77&sequence=1&first_tried_after=0"
    assert Api(shared_cluster, 2).post(retry, [row(1, usd=1.0)]) == first
    assert api.rows(path) == [row(1, usd=2.0)]


@pytest.mark.parametrize(
    "bad, cause",
    [
        (row("7"), "column 'account' takes values of type int"),
        ({**row(7), "extra": 1}, "'extra'"),
        ({"n": 1, "usd": 1.0}, "key column 'account' is missing"),
        (row(None), "not None"),
        (row(2**63), str(2**63)),
    ],
)
def test_bad_record_spoils_its_whole_batch(api, path, bad, cause):
    status, code, message = api.failure("POST", f"{path}/write", [row(1), bad])
    assert (status, code) == (400, "InvalidInput")
    assert message.startswith("record 2") and cause in message
    assert api.rows(path) == []


def test_nan_key_is_refused(api):
    api.post("/v1/tables", {"name": "by_float", "columns": {"x": "float"}, "key": ["x"]})
    assert "NaN" in api.failure("POST", "/v1/tables/by_float/write", [{"x": float("nan")}])[2]


def test_packed_records(api, path):
    body = b"CWP1" + struct.pack("<II", 2, 4)
    body += blobs(b"n", b"int", b"", struct.pack("<2q", 0, 0), b"", b"")
    body += blobs(b"account", b"int", b"", struct.pack("<2q", 1, 2), b"", b"")
    body += blobs(b"usd", b"float", b"", struct.pack("<2d", 1.5, 1.5), b"", b"")
    body += blobs(b"note", b"str", b"\0\1", b"", struct.pack("<3I", 0, 2, 2), b"hi")
    body += blobs(b"")
    assert api.failure("POST", f"{path}/write", body[:-1], content_type=PACKED)[0] == 400
    api.post(f"{path}/write", body, content_type=PACKED)
    assert api.rows(path) == [row(1, note="hi"), row(2)]

    _, packed = api.send("POST", f"{path}/get", {"key": [1, 0]}, accept=PACKED)
    api.post(f"{path}/delete", [[1, 0], [2, 0]])
    api.post(f"{path}/write", packed, content_type=PACKED)
    assert api.rows(path) == [row(1, note="hi")]


def test_bulk_load_shows_only_once_committed(api, path):
    sample = [[account, 0] for account in range(100)]
    assert api.post(f"{path}/presplit?ranges=4", sample) == {"ranges": 4}
    api.post(f"{path}/stage?load=5&page=1", [row(0, usd=2.0)])
    assert api.failure("POST", f"{path}/commit?load=5&pages=2")[1] == "InvalidInput"
    api.post(f"{path}/stage?load=5&page=0", [row(account) for account in range(100)])
    assert api.rows(path) == []
    assert api.post(f"{path}/commit?load=5&pages=2") == api.post(f"{path}/commit?load=5&pages=2")
    assert api.rows(path) == [row(0, usd=2.0)] + [row(account) for account in range(1, 100)]


def test_client_that_saw_another_history_is_told(api, path):
    seen = api.send("POST", f"{path}/scan")[0].headers["chunkwise-seen"]
    api.post(f"{path}/scan", chunkwise_seen=seen)
    epoch, digest = seen.split(".")
    failure = api.failure("POST", f"{path}/scan", chunkwise_seen=f"{epoch}.{int(digest) ^ 1}")
    assert failure[1] == "Internal"


def test_oversized_request_is_refused_before_its_body(api, path):
    with api.open_socket() as raw:
        raw.sendall(f"POST {path}/write HTTP/1.1\r\ncontent-length: {1 << 30}\r\n\r\n".encode())
        answer = raw.recv(4096)
    assert answer.startswith(b"HTTP/1.1 400") and b"over the limit" in answer


def test_garbage_closes_only_its_own_connection(api):
    for garbage in (b"hello\r\n\r\n", b"\x01\x02\x00zz"):
        with api.open_socket() as raw:
            raw.sendall(garbage)
            raw.shutdown(socket.SHUT_WR)
            assert b" 200 " not in raw.makefile("rb").read()
    assert api.send("GET", "/health")[0].status == 200


def test_chunked_request_and_kept_connection(api, path):
    lines = (json.dumps(row(account)).encode() + b"\n" for account in range(3))
    assert api.post(f"{path}/write", lines)["records"] == 3
    first_socket = api.connection.sock
    assert len(api.rows(path)) == 3
    assert api.connection.sock is first_socket


def test_job_keeps_big_integers_and_has_a_receipt(api, path):
    ack = api.post(f"{path}/write", [row(account) for account in range(10)])
    source = (
        "def f(t, start):\n    for r in t:\n        start += r.account\n    return {'value': start}"
    )
    job = {"source": source, "function": "f", "parameters": {"start": 10**30}}
    report = api.post(f"{path}/jobs", job)
    assert report["value"] == {"value": 10**30 + 45}
    assert report["receipt"]["snapshot"] >= ack["snapshot"]
    assert [(p["line"], p["records"]) for p in report["receipt"]["passes"]] == [(2, 10)]


def test_job_returns_an_object_whose_dict_was_never_built(api, path):
    api.post(f"{path}/write", [row(account) for account in range(2)])
    source = (
        "class Seen:\n    pass\ndef f(t):\n    seen = Seen()\n    seen.twice = {}\n"
        "    for r in t:\n        seen.twice[r.account] = r.account + r.account\n    return seen"
    )
    report = api.post(f"{path}/jobs", {"source": source, "function": "f"})
    assert report["value"] == {"twice": {"0": 0, "1": 2}}


def test_job_exception_and_timeout(api, path):
    report = api.post(f"{path}/jobs", {"source": "def f(t):\n    return 1 // 0", "function": "f"})
    assert report["exception"]["type"].endswith("ZeroDivisionError")
    assert "line 2" in report["exception"]["traceback"]

    endless = {"source": "def f(t):\n    while True:\n        pass", "function": "f"}
    _, text = api.send("POST", f"{path}/jobs?timeout=2", endless)
    assert text.startswith(b" ")
    assert json.loads(text)["error"]["code"] == "LimitExceeded"


def test_a_job_that_is_too_large_is_told_which_json_parameter(api, path):
    parameters = {"small": [1], "rates": "x" * (17 << 20), "other": "y" * (1 << 20)}
    job = {"source": "def f(t, **_): pass", "function": "f", "parameters": parameters}
    assert "the parameter 'rates' takes 17.0 MiB" in api.failure("POST", f"{path}/jobs", job)[2]


def test_a_job_that_is_too_large_is_told_which_python_parameter(numbers):
    with pytest.raises(chunkwise.InvalidInput, match="the parameter 'rates' takes"):
        numbers.run(lambda t, small, rates: 0, small=[1], rates="x" * (17 << 20))


@pytest.mark.parametrize("target", ["/ready", "/v1/tables", "/v1/none", "/v1/tables/t/write"])
def test_head_gets_the_head_of_get_and_no_body(api, target):
    got, body = api.send("GET", target)
    with api.open_socket() as link:
        head = f"HEAD {target} HTTP/1.1\r\nAuthorization: Bearer {api.token}\r\n"
        link.sendall(f"{head}\r\n{head}Connection: close\r\n\r\n".encode())
        first, second, rest = link.makefile("rb").read().split(b"\r\n\r\n")
    assert first.split()[:2] == second.split()[:2] == [b"HTTP/1.1", b"%d" % got.status]
    assert b"content-length: %d" % len(body) in first and rest == b""


@pytest.mark.parametrize(
    "scheme, status", [("bearer ", 200), ("BEARER  ", 200), ("Basic ", 401), ("Bearer", 401)]
)
def test_the_scheme_of_a_token_may_have_any_case(api, scheme, status):
    assert api.send("GET", "/v1/tables", authorization=scheme + api.token)[0].status == status


def test_a_nul_does_not_end_a_body(api, numbers):
    path = f"/v1/tables/{numbers.name}/delete-prefix"
    assert api.failure("POST", path, b'{"prefix": [1]}\0')[:2] == (400, "InvalidInput")
