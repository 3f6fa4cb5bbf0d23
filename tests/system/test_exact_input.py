"""Values over HTTP are stored as they were sent or refused, and lost output fails its command."""

import json
import subprocess

import pytest
from test_http import Api

from chunkwise.command import find_program


@pytest.mark.parametrize(
    "kind, value, cause",
    [
        ("timestamp", '"2026-01-31T12:00:00.123456001Z"', "finer than a microsecond"),
        ("timestamp", '"2026-01-31T12:00:00.0000000000000001+01:00"', "finer than a microsecond"),
        ("timestamp", '"2026-01-31T12:00:00\\u0000+05:00"', "takes values of type timestamp"),
        ("timestamp", '"2026-12-31T23:59:60Z"', "takes values of type timestamp"),
        ("float", "9007199254740993", "not exactly a float"),
    ],
)
def test_keys_that_differ_do_not_become_one(shared_cluster, table, kind, value, cause):
    path, api = f"/v1/tables/{table({'k': kind}, 'k').name}", Api(shared_cluster)
    for verb, body in ("write", '[{"k": %s}]'), ("delete", "[[%s]]"), ("get", '{"key": [%s]}'):
        status, _, message = api.failure("POST", f"{path}/{verb}", body % value)
        assert status == 400 and cause in message


def test_values_that_lose_nothing_are_taken(shared_cluster, table):
    made = table({"t": "timestamp", "x": "float"}, "t")
    body = '[{"t": "2026-01-31T12:00:00.123456000Z", "x": 123456789012345680000}]'
    Api(shared_cluster).post(f"/v1/tables/{made.name}/write", body)
    assert [(r.t.microsecond, r.x) for r in made.scan()] == [(123456, 1.2345678901234568e20)]


def test_a_body_may_begin_with_a_byte_order_mark(shared_cluster, numbers):
    def post(verb, body, indent=None):
        text = json.dumps(body, indent=indent).encode("utf-8-sig")
        return Api(shared_cluster).post(f"/v1/tables/{numbers.name}/{verb}", text)

    post("write", [{"n": 3}], indent=1)
    post("write", {"n": 4})
    assert '"n": 3' in json.dumps(post("get", {"key": [3]}))
    assert post("scan", {"from": [3]})["rows"] == [{"n": 3}, {"n": 4}]
    job = {"source": "def f(t, a): return a", "function": "f", "parameters": {"a": 7}}
    assert post("jobs", job)["value"] == 7


@pytest.mark.parametrize("redirection", ["> /dev/full", ">&-"])
def test_a_command_whose_output_is_lost_fails(shared_cluster, numbers, tmp_path, redirection):
    (tmp_path / "job.py").write_text("def f(t): return [r.n for r in t]")
    place = "--dir", shared_cluster.folder
    for words in (
        ["run", tmp_path / "job.py:f", "--table", numbers.name, *place],
        ["tables", "--json", *place],
        ["--version"],
    ):
        line = ["sh", "-c", f'"$@" {redirection}', "sh", find_program(), *words]
        done = subprocess.run(line, capture_output=True, text=True, timeout=60)
        assert done.returncode == 1 and "output could not be written" in done.stderr
