"""A table that a save or a load makes appears together with its records, or never."""

import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from ledgers import probe, transport_to
from local_cluster import wait_until

import chunkwise
from chunkwise.batches import pack_batch
from chunkwise.command import find_program
from chunkwise.records import CONTENT_TYPE
from chunkwise.transport import Request

SIZE = 500_000
CLIENTS = {
    "save": "db.table('source').save(chunkwise.Source("
    f"'def f(t): return list(range({SIZE}))', 'f'), to='made')",
    "load": f"db.load('made', [{{'n': n}} for n in range({SIZE})], 'n')",
}


def names(db):
    return [table.name for table in db.tables()]


@pytest.mark.parametrize("how", [*CLIENTS, "file"])
def test_losing_the_client_and_its_node_leaves_no_empty_table(start_cluster, tmp_path, how):
    cluster = start_cluster(1)
    cluster.connect().create_table("source", {"n": "int"}, "n")
    file = tmp_path / "numbers.csv"
    file.write_text("n\n" + "".join(f"{n}\n" for n in range(SIZE)))
    script = f"import sys, chunkwise; db = chunkwise.connect(sys.argv[1]); {CLIENTS.get(how)}"
    words = [sys.executable, "-c", script, cluster.folder]
    if how == "file":
        words = [find_program(), "load", "made", file, "--key=n", f"--dir={cluster.folder}"]
    with subprocess.Popen(words) as client:
        while client.poll() is None and not probe(cluster, "cluster.pending_table_made"):
            pass
        client.kill()
        cluster.kill(0)
    cluster.up()
    db = cluster.connect()
    if "made" not in names(db):
        assert names(db) == ["source"]
        subprocess.run(words, check=True)
    assert db.table("made").run(lambda records: len(records)) == SIZE


class PendingLoad:
    def __init__(self, transport, name, numbers):
        self.transport = transport
        body = {"name": name, "columns": {"n": "int"}, "key": ["n"], "pending": True}
        self.path = "/v1/tables/" + self.post("/v1/tables", json.dumps(body).encode())["name"]
        self.query = {"load": numbers[0]}
        page = pack_batch({"n": "int"}, [{"n": n} for n in numbers])
        stage = Request("POST", f"{self.path}/stage", page, {**self.query, "page": 0})
        stage.headers["Content-Type"] = CONTENT_TYPE
        transport.call(stage)

    def post(self, path, body=b"", query=None):
        return json.loads(self.transport.call(Request("POST", path, body, query or {}))[0])

    def commit(self):
        return self.post(f"{self.path}/commit", query={**self.query, "pages": 1})["snapshot"]


def test_the_first_to_commit_gets_the_name_and_a_forsaken_table_is_dropped(start_cluster):
    cluster = start_cluster(1, load_timeout="3s")
    db = cluster.connect()
    with closing(transport_to(cluster, 0)) as transport:
        first, second = PendingLoad(transport, "t", [1, 2]), PendingLoad(transport, "t", [3])
        assert names(db) == [] and cluster.status()["tables"] == []
        assert first.commit() == first.commit()
        with pytest.raises(chunkwise.InvalidInput, match="already exists"):
            second.commit()
        transport.call(Request("POST", f"{second.path}/abandon", b"", second.query))
        wait_until(lambda: probe(cluster, "cluster.pending_table_timed_out") > 0)
        with pytest.raises(chunkwise.InvalidInput, match="dropped"):
            second.commit()
    assert [record.n for record in db.table("t").scan()] == [1, 2]


@pytest.mark.parametrize("from_files", [False, True])
def test_loads_that_make_one_table_at_once_all_add_to_it(db, numbers, tmp_path, from_files):
    name = f"{numbers.name}_made"
    sources = [[{"n": n} for n in range(part, 60_000, 3)] for part in range(3)]
    if from_files:
        for part, rows in enumerate(sources):
            sources[part] = tmp_path / f"{part}.jsonl"
            sources[part].write_text("\n".join(map(json.dumps, rows)))
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(lambda source: db.load(name, source, "n"), sources))
    assert [record.n for record in db.table(name).scan()] == list(range(60_000))
