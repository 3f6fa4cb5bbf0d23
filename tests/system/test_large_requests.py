"""Requests and responses near their limits. Each cluster is checked for stalls as it ends."""

import json
import os

import pytest
from test_http import Api

import chunkwise

MIB = 1 << 20


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(3)
    cluster.connect().create_table("t", {"id": "int", "data": "bytes"}, "id")
    return cluster


def run(api, source, **members):
    return api.post("/v1/tables/t/jobs", {"source": source, "function": "f", **members})


def test_wide_and_long_json(cluster):
    api = Api(cluster)
    rates = {f"m{n:07}": n for n in range(400_000)}
    assert run(api, "def f(t, x): return len(x)", parameters={"x": rates})["value"] == len(rates)
    assert run(api, "def f(t, x): return len(x)", parameters={"x": [{}] * MIB})["value"] == MIB
    assert "unknown member" in api.failure("POST", "/v1/tables/t/jobs", rates)[2]
    assert "limit of 1 MiB" in api.failure("POST", "/v1/tables/t/scan", rates)[2]
    assert "values" in api.failure("POST", "/v1/tables/t/get", {"key": [0] * 300_000})[2]


def test_a_huge_source_is_run_shown_and_audited(cluster):
    source = "def f(t): return 1\n#" + "x" * (15 * MIB)
    assert run(Api(cluster), source)["value"] == 1
    other = Api(cluster, 1)
    [job] = cluster.connect().jobs()
    assert json.loads(other.send("GET", f"/v1/jobs/{job.id}")[1])["sources"][0]["text"] == source
    event = json.loads(other.send("GET", "/v1/audit?limit=1")[1])["events"][0]
    found = json.loads(other.send("GET", f"/v1/audit?source={event['source']}")[1])["events"]
    assert [each["sources"][0]["text"] for each in found] == [source]


def test_the_largest_write_is_read_back_in_every_way(cluster, tmp_path):
    db = cluster.connect()
    values = [os.urandom(15 * MIB) for _ in range(4)]
    table = db.table("t")
    table.write([{"id": n, "data": value} for n, value in enumerate(values)])
    assert table.get(3).data == values[3]
    assert [row.data for row in table.scan()] == values
    assert table.run(chunkwise.Source("def f(t): return [r.data for r in t]", "f")) == values
    cluster.command("backup", tmp_path / "backup")


def test_large_results_in_every_form(cluster):
    api, size = Api(cluster), 64 * MIB
    source = f"def f(t): return ['x' * {MIB} + str(n) for n in range(64)]"
    assert len(run(api, source)["value"]) == 64
    assert len(run(api, source, result_format="repr")["value"]) > size
    job = cluster.connect().table("t").submit(chunkwise.Source(source, "f"))
    assert cluster.connect().job(job.id).result() == job.result()
    raised = run(api, f"def f(t): raise ValueError('x' * {size // 2})")["exception"]
    assert len(raised["message"]) == size // 2


def test_the_most_records_and_a_body_in_tiny_chunks(cluster):
    api = Api(cluster)
    keys = [[n] for n in range(1_000_000)]
    assert api.post("/v1/tables/t/delete", keys)["records"] == len(keys)
    with api.open_socket() as raw:
        head = f"POST /v1/tables/t/write HTTP/1.1\r\nauthorization: Bearer {api.token}\r\n"
        raw.sendall(f"{head}transfer-encoding: chunked\r\n\r\n".encode())
        raw.sendall(b"1\r\n \r\n" * 300_000 + b"0\r\n\r\n")
        assert raw.recv(12) == b"HTTP/1.1 200"


def test_many_columns_and_users_are_listed(cluster):
    api = Api(cluster)
    columns = {f"c{n:0100}": "int?" if n else "int" for n in range(1024)}
    key = list(columns)[:1]
    for n in range(40):
        api.post("/v1/tables", {"name": f"wide{n}", "columns": columns, "key": key})
    users = [{"name": f"u{n}", "rights": {"t": "read"}} for n in range(10_000)]
    assert api.post("/v1/import-users", {"users": users})["added"] == len(users)
    backup = api.post("/v1/backup")
    assert (len(backup["tables"]), len(backup["users"])) == (41, len(users))
    for target, name in (("tables", "tables"), ("status", "tables"), ("users", "users")):
        assert len(json.loads(api.send("GET", f"/v1/{target}")[1])[name]) == len(backup[name])

    api.post("/v1/tables/wide0/write", [{key[0]: n} for n in range(1000)])
    page = api.post("/v1/tables/wide0/scan")
    assert 0 < len(page["rows"]) < 1000 and page["resume"]
