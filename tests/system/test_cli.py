"""The `chunkwise` program as docs/guide/cli.md describes it."""

import json
import os
import shutil
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from datetime import datetime, timezone
from pathlib import Path

import chunkwise
import pytest
from local_cluster import LocalCluster, find_program, free_ports, wait_until

JOBS = """\
def total(rows, least, label):
    print("adding")
    total = 0
    for r in rows:
        if r.id >= least:
            total += r.id
    return label, total * 10**20


def broken(rows):
    return {}["missing"]


if __name__ == "__main__":
    raise SystemExit("only when run as a script")
"""


def program(*arguments, **environment):
    line = [find_program(), *map(str, arguments)]
    return subprocess.run(
        line, capture_output=True, text=True, timeout=300, env={**os.environ, **environment}
    )


def complaint(finished):
    assert finished.returncode != 0 and finished.stdout == ""
    return finished.stderr


def records(db, name):
    return [dict(record) for record in db.table(name).scan()]


@pytest.fixture
def file(tmp_path):
    def write(name, text):
        (tmp_path / name).write_bytes(text.encode())
        return tmp_path / name

    return write


def test_up_restarts_only_dead_nodes_whatever_their_folders_hold(start_cluster, file):
    cluster = start_cluster(5)
    cluster.command("load", "t", file("t.csv", "id\n1\n2\n"), "--key", "id")
    before = cluster.nodes
    cluster.kill(0, 3)
    shutil.rmtree(before[0]["dir"])
    for path in Path(before[3]["dir"]).rglob("*"):
        if path.is_file():
            path.write_bytes(b"damaged")

    cluster.command("up")
    restarted = [i for i, node in enumerate(cluster.nodes) if node["pid"] != before[i]["pid"]]
    assert restarted == [0, 3]
    assert [node["address"] for node in cluster.nodes] == [node["address"] for node in before]
    assert records(cluster.connect(), "t") == [{"id": 1}, {"id": 2}]


def test_down_stops_paused_nodes_too_and_up_brings_the_data_back(start_cluster, file):
    cluster = start_cluster(3)
    cluster.command("load", "t", file("t.csv", "id\n1\n"), "--key", "id")
    cluster.pause(1)
    cluster.command("down")
    assert not any(cluster.is_running(node) for node in range(3))
    assert "no node answers" in complaint(cluster.command("status", check=False))
    cluster.command("up")
    assert records(cluster.connect(), "t") == [{"id": 1}]


def test_up_never_founds_a_cluster_twice(start_cluster):
    cluster = start_cluster(1)
    cluster.command("down")
    shutil.rmtree(cluster.nodes[0]["dir"])
    shutil.rmtree(cluster.nodes[0]["marks"])
    assert "does not serve" in complaint(cluster.command("up", "--timeout", 1, check=False))


def test_ups_side_by_side(start_cluster):
    with ThreadPoolExecutor() as pool:
        clusters = list(pool.map(start_cluster, [1, 2, 3]))
    assert [len(cluster.status()["nodes"]) for cluster in clusters] == [1, 2, 3]
    assert len({cluster.status()["cluster"] for cluster in clusters}) == 3


def test_grow_then_drain(start_cluster, file):
    cluster = start_cluster(3)
    cluster.command("load", "t", file("t.csv", "id\n1\n"), "--key", "id")
    cluster.command("up", "--nodes", 4)
    assert "cannot remove" in complaint(cluster.command("up", "--nodes", 3, check=False))
    leaving = cluster.nodes[0]["address"]
    assert "has not left" in complaint(cluster.command("down", "--node", leaving, check=False))
    assert "empty" in cluster.command("down", "--node", "", check=False).stderr
    cluster.command("drain", leaving)
    wait_until(lambda: leaving not in [node["address"] for node in cluster.status()["nodes"]])
    assert f"{leaving} has left" in cluster.command("restart").stdout
    cluster.command("down", "--node", leaving)
    cluster.command("down")
    cluster.command("up")
    assert len(cluster.status()["nodes"]) == 3
    cluster.command("up", "--nodes", 4)
    assert [Path(node["dir"]).name for node in cluster.nodes] == [f"node{n}" for n in (2, 3, 4, 5)]
    assert records(cluster.connect(), "t") == [{"id": 1}]


def test_status_says_why_nothing_is_served(start_cluster):
    cluster = start_cluster(3)
    assert "is serving" in cluster.command("status").stdout
    cluster.kill(1, 2)
    wait_until(lambda: "no leader" in cluster.command("status").stdout)
    assert cluster.status()["serving"] is False


def test_bad_setting_starts_nothing(tmp_path):
    folder = tmp_path / "cluster"
    assert "'range_byte'" in complaint(program("up", "--dir", folder, "--set", "range_byte=1"))
    assert "lots" in complaint(program("up", "--dir", folder, "--set", "range_bytes=lots"))
    assert not folder.exists()
    listed = program("settings").stdout
    assert "range_bytes=" in listed and "job_memory_bytes=" in listed


def test_tls_cluster_needs_its_authority_and_token(tmp_path):
    cluster = LocalCluster(tmp_path / "cluster", 3, {})
    try:
        cluster.command("up", "--tls")
        assert cluster.connect().create_table("t", {"id": "int"}, ["id"]).write([{"id": 1}])
        status = ["status", "--address", cluster.nodes[1]["address"]]
        authority = ["--ca", cluster.folder / "ca.pem"]
        assert "table t" in program(*status, *authority, CHUNKWISE_TOKEN=cluster.token).stdout
        assert "Denied" in complaint(program(*status, *authority, CHUNKWISE_TOKEN="wrong"))
        assert "Unavailable" in complaint(program(*status, CHUNKWISE_TOKEN=cluster.token))
        program("init", "--dir", tmp_path / "other")
        assert "certificate" in complaint(program(*status, "--credentials", tmp_path / "other"))
    finally:
        cluster.destroy()


def test_up_leaves_a_stopped_cluster_its_ports(start_cluster):
    stopped = start_cluster(1)
    stopped.command("down")
    file = stopped.folder / "cluster.json"
    text = file.read_text()
    kept = [f"127.0.0.1:{port}" for port in range(10_240, 32_240) if port % 8]
    nodes = [{"pid": 0, "dir": "node1", "address": address} for address in kept]
    file.write_text(json.dumps({**json.loads(text), "nodes": nodes}))
    try:
        taken = {node["address"] for node in start_cluster(3).nodes}
    finally:
        file.write_text(text)
    assert taken.isdisjoint(kept)


def test_clients_check_the_name_in_a_certificate(tmp_path):
    keys = tmp_path / "keys"
    assert program("init", "--dir", keys, "--host", "db1").returncode == 0
    address = f"127.0.0.2:{free_ports(1)[0]}"
    token = (keys / "token").read_text().strip()

    def status():
        return program("status", "--address", address, "--credentials", keys)

    def python_status():
        return chunkwise.connect(address, token=token, ca_file=keys / "ca.pem").status()

    @contextmanager
    def running_node():
        line = [find_program(), "node", "--dir", tmp_path / "node", "--address", address]
        with subprocess.Popen([*line, "--credentials", keys, "--found"]) as node:
            try:
                yield
            finally:
                node.terminate()

    with running_node():
        wait_until(lambda: "its certificate is not for 127.0.0.2" in complaint(status()))
        with pytest.raises(chunkwise.Denied, match="127.0.0.2"):
            python_status()
    assert program("init", "--dir", keys, "--host", "db1,127.0.0.2").returncode == 0
    with running_node():
        wait_until(lambda: status().returncode == 0)
        assert python_status()["nodes"]


def test_deployment_by_hand(tmp_path, file):
    keys = tmp_path / "keys"
    assert program("init", "--dir", keys, "--host", "localhost").returncode == 0
    addresses = [f"localhost:{port}" for port in free_ports(3)]
    remote = ["--address", ",".join(addresses), "--credentials", keys]

    def voters():
        output = program("status", "--json", *remote).stdout
        return output and json.loads(output)["log"]["voters"]

    with ExitStack() as running:
        for number, address in enumerate(addresses):
            line = [find_program(), "node", "--dir", tmp_path / str(number), "--address", address]
            line += ["--credentials", keys, "--seed", addresses[0]]
            line += ["--found"] if number == 0 else []
            node = running.enter_context(subprocess.Popen(line))
            running.callback(node.terminate)
        wait_until(lambda: sorted(voters()) == sorted(addresses))
        loaded = program("load", "t", file("t.csv", "id\n1\n"), "--key", "id", *remote)
        assert "loaded 1 records" in loaded.stdout
    assert node.returncode == 0


def test_node_stays_on_loopback_without_certificates(shared_cluster, tmp_path):
    node = ["node", "--dir", tmp_path, "--credentials", shared_cluster.folder]
    # The port is taken by the test's own node, so even a broken guard would open nothing.
    taken = shared_cluster.nodes[0]["address"]
    everywhere = taken.replace("127.0.0.1", "0.0.0.0")
    assert "certificates" in complaint(program(*node, "--address", taken, "--listen", everywhere))


def test_node_refuses_the_folder_of_another_cluster(start_cluster, shared_cluster):
    cluster = start_cluster(1)
    cluster.command("down")
    node = ["node", "--dir", cluster.nodes[0]["dir"], "--address", cluster.nodes[0]["address"]]
    assert "another cluster" in complaint(program(*node, "--credentials", shared_cluster.folder))


def test_load_infers_only_types_that_keep_every_value(shared_cluster, db, file):
    text = (
        "\ufeffid,zip,usd,ok,at,device,memo,card\r\n"
        '2,007,1,true,2026-01-01 10:00:00,,"a, ""b""\nc",12345678901234567890\r\n'
        "1,10,2.5,False,2026-01-02T00:00:00Z,5,,1"
    )
    output = shared_cluster.command("load", "inferred", file("a.csv", text), "--key", "id").stdout
    assert (
        "zip: str, usd: float, ok: bool, at: timestamp, device: int?, memo: str, card: str"
        in output
    )
    assert records(db, "inferred")[1] == {
        "id": 2,
        "zip": "007",
        "usd": 1.0,
        "ok": True,
        "at": datetime(2026, 1, 1, 10, tzinfo=timezone.utc),
        "device": None,
        "memo": 'a, "b"\nc',
        "card": "12345678901234567890",
    }


def test_load_json_lines_with_a_chosen_type(shared_cluster, db, file):
    lines = file("a.jsonl", '{"id": 1, "usd": 0.10}\n\n{"usd": 2, "id": 2, "tag": "7"}\n')
    shared_cluster.command("load", "lines", lines, "--key", "id", "--type", "usd=decimal")
    assert [(str(r["usd"]), r["tag"]) for r in records(db, "lines")] == [("0.10", None), ("2", "7")]


@pytest.mark.parametrize(
    "text, cause",
    [
        ("id,n\n1,2\n2,x\n", "line 3: column 'n' takes values of type int"),
        ("id,n\n1,2\n,3\n", "line 3: column 'id'"),
        ("id,n\n1,2\n2\n", "line 3: the row has 1 fields"),
        ("id,m\n1,2\n", "'m'"),
        ('id,n\n1,2\n2,"3\n', "inside a quoted field"),
    ],
)
def test_load_names_the_fault_and_writes_nothing(shared_cluster, table, file, text, cause):
    target = table({"id": "int", "n": "int"}, ["id"])
    finished = shared_cluster.command("load", target.name, file("bad.csv", text), check=False)
    assert "bad.csv" in complaint(finished) and cause in finished.stderr
    assert list(target.scan()) == []


def test_large_load_is_all_or_nothing(start_cluster, file):
    cluster = start_cluster(3)
    good = file("good.csv", "id,pad\n" + "".join(f"{i},{'x' * 2000}\n" for i in range(10_000)))
    bad = file("bad.csv", "id,pad\n,x\n")
    assert "bad.csv" in cluster.command("load", "t", good, bad, "--key", "id", check=False).stderr
    db = cluster.connect()
    assert db.tables() == []
    db.create_table("t", {"id": "int", "pad": "str"}, "id")
    assert "bad.csv" in cluster.command("load", "t", good, bad, check=False).stderr
    assert records(db, "t") == []
    assert "loaded 10000 records" in cluster.command("load", "t", good).stdout
    assert [record["id"] for record in records(db, "t")] == list(range(10_000))


def test_run_and_explain(shared_cluster, table, file):
    numbers = table({"id": "int"}, ["id"], [{"id": i} for i in range(5)])
    jobs = file("jobs.py", JOBS)
    job = [f"{jobs}:total", "--table", numbers.name, "--param", "least=3", "--param", "label=web"]
    assert shared_cluster.command("run", *job).stdout == f"adding\n('web', {7 * 10**20})\n"
    as_json = shared_cluster.command("run", *job, "--json", "--receipt")
    assert json.loads(as_json.stdout) == ["web", 7 * 10**20]
    assert json.loads(as_json.stderr.removeprefix("adding\n"))["passes"][0]["line"] == 4
    assert "total += r.id" in shared_cluster.command("explain", *job).stdout


@pytest.mark.parametrize(
    "signature, condition, found",
    [
        ("source", "r.account == source", 1),
        ("source", "r.n < 5 and source <= r.account", 2),
        ("source: str", "r.account in {source}", 1),
        ("*, source: str | None = None", "r.account in {source}", 1),
        ("other=3, source=''", "r.account in {source}", 1),
        ("source", "r.n + 1041 == source", 1),
        ("source", "r.account == str(source) and source > 0", 1),
        ("account", "int(r.account) == account", 1),
        ("account: int", "r.n + 1041 in {account}", 1),
        ("account", "r.account in {account}", 1),
        ("account", "account in (r.account, r.n)", None),
    ],
)
def test_digits_stay_text_where_the_job_wants_text(
    shared_cluster, table, file, signature, condition, found
):
    records = [{"account": "1042", "n": 1}, {"account": "77", "n": 2}]
    accounts = table({"account": "str", "n": "int"}, ["account"], records)
    jobs = file("jobs.py", f"def count(t, {signature}): return sum(1 for r in t if {condition})")
    name = "source" if "source" in signature else "account"
    line = ["run", f"{jobs}:count", "--table", accounts.name, "--param"]
    finished = shared_cluster.command(*line, f"{name}=1042", check=False)
    if found is None:
        assert "account='1042'" in complaint(finished)
        assert shared_cluster.command(*line, "account='1042'").stdout == "1\n"
    else:
        assert finished.stdout == f"{found}\n", finished.stderr


def test_run_reports_what_went_wrong(shared_cluster, table, file):
    name = table({"id": "int"}, ["id"]).name
    jobs = file("jobs.py", JOBS)

    def failure(function, table_name=name):
        return complaint(
            shared_cluster.command("run", function, "--table", table_name, check=False)
        )

    assert "line 11" in failure(f"{jobs}:broken") and "KeyError" in failure(f"{jobs}:broken")
    assert "absent" in failure(f"{jobs}:absent")
    assert "nowhere" in failure(f"{jobs}:broken", "nowhere")
    assert "FILE.py:FUNCTION" in failure(jobs)
    assert "line 1" in failure(f"{file('typo.py', 'def f(:')}:f")


def test_init_adds_hosts_to_those_that_the_certificate_has(tmp_path):
    for hosts in "db1,10.1.2.3", "db4":
        assert program("init", "--dir", tmp_path, "--host", hosts).returncode == 0
    names = ssl._ssl._test_decode_cert(str(tmp_path / "node.pem"))["subjectAltName"]
    assert sorted(name for _, name in names) == ["10.1.2.3", "127.0.0.1", "db1", "db4", "localhost"]
