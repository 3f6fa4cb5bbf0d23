"""What an operator watches and does: metrics, logs, health checks, a config file, restarts."""

import json
import subprocess
import threading
import urllib.error
import urllib.request
from pathlib import Path

import pytest
from ledgers import probe
from local_cluster import find_program, free_ports, wait_until
from prometheus_client.parser import text_string_to_metric_families

import chunkwise


def fetch(address, path, token=None):
    """The status and the body."""
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    request = urllib.request.Request(f"http://{address}{path}", headers=headers)
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


def test_metrics_count_what_happened_and_logs_are_json(start_cluster):
    cluster = start_cluster(1)
    db, address = cluster.connect(), cluster.nodes[0]["address"]
    numbers = db.create_table("secret_name", {"n": "int"}, "n")
    numbers.write({"n": n} for n in range(7))
    numbers.run(lambda rows: sum(r.n for r in rows))
    with pytest.raises(ZeroDivisionError):
        numbers.run(lambda rows: 1 // 0)

    assert fetch(address, "/metrics")[0] == 401
    text = fetch(address, "/metrics", db.users.add("prometheus"))[1]
    assert [f.name for f in text_string_to_metric_families(text) if not f.documentation] == []
    values = {
        (sample.name.removeprefix("chunkwise_"), *sample.labels.values()): sample.value
        for family in text_string_to_metric_families(text)
        for sample in family.samples
    }
    assert values["records_written_total",] == values["records_read_total",] == 7
    assert values["jobs_total", "done"] == values["jobs_total", "raised"] == 1
    assert values["job_seconds_count",] == 2 and values["log_leader",] == 1
    assert values["requests_total", "/metrics", "401"] == 1 and "secret_name" not in text

    lines = list(map(json.loads, (cluster.folder / "node1.log").read_text().splitlines()))
    assert {"level": "info", "node": address, "message": "serving as node 1"}.items() <= (
        next(line for line in lines if "serving" in line["message"]).items()
    )


def test_a_node_without_the_log_is_healthy_but_not_ready(start_cluster):
    cluster = start_cluster(3)
    address = cluster.nodes[0]["address"]
    assert fetch(address, "/ready")[0] == 200
    cluster.kill(1)
    wait_until(lambda: "not safe" in cluster.command("can-stop", address, check=False).stderr)
    cluster.kill(2)
    assert (fetch(address, "/health")[0], fetch(address, "/ready")[0]) == (200, 503)


def test_a_node_in_maintenance_is_healthy_but_not_ready(start_cluster):
    cluster = start_cluster(3)
    wait_until(lambda: len(cluster.status()["log"]["voters"]) == 3)
    address = cluster.nodes[0]["address"]
    cluster.command("maintenance", address, "--minutes=30")
    assert (fetch(address, "/health")[0], fetch(address, "/ready")[0]) == (200, 503)
    cluster.command("maintenance", address, "--end")
    wait_until(lambda: fetch(address, "/ready")[0] == 200)


def test_a_rolling_restart_fails_no_request(start_cluster):
    cluster = start_cluster(3)
    numbers = cluster.connect().create_table("numbers", {"n": "int"}, "n")
    before = {node["pid"] for node in cluster.nodes}
    restart = threading.Thread(target=cluster.command, args=("restart", "--set=log_format=text"))
    restart.start()
    written = 0
    while restart.is_alive():
        written += numbers.write([{"n": written}]).records
        assert numbers.run(len) == written
    assert not before & {node["pid"] for node in cluster.nodes}
    assert "[info] serving" in (cluster.folder / "node3.log").read_text()


def test_a_node_starts_from_the_packaged_config_file(tmp_path):
    subprocess.run([find_program(), "init", "--dir", tmp_path / "keys", "--host", "localhost"])
    address = f"localhost:{free_ports(1)[0]}"
    text = (Path(__file__).parents[2] / "packaging/node.conf").read_text()
    text = text.replace("/etc/chunkwise", str(tmp_path)).replace("/var/lib", str(tmp_path))
    text += f"address = {address}\nseed = {address},{address}\nfailure_domain = rack7\n"
    line = [find_program(), "node", "--config", tmp_path / "node.conf"]

    for mistake, complaint in [
        ("found = true", "--found once"),
        ("worker = 2", "'worker'"),
        ("dir = /x/my data", "in quotes"),
    ]:
        (tmp_path / "node.conf").write_text(f"{text}{mistake}\n")
        refusal = subprocess.run(line, capture_output=True, text=True).stderr
        assert "node.conf" in refusal and complaint in refusal

    (tmp_path / "node.conf").write_text(text)
    keys = {"token": (tmp_path / "keys/token").read_text(), "ca_file": tmp_path / "keys/ca.pem"}
    with subprocess.Popen([*line, "--found"]) as node:
        try:
            with chunkwise.connect(address, **keys) as db:
                assert db.status()["nodes"][0]["domain"] == "rack7"
        finally:
            node.terminate()


def test_the_client_s_plain_jobs_share_a_driver(start_cluster):
    cluster = start_cluster(1)
    numbers = cluster.connect().create_table("numbers", {"n": "int"}, "n")
    for _ in range(30):
        assert numbers.run(lambda rows: sum(r.n for r in rows)) == 0
    assert probe(cluster, "worker.driver_reused") > 0


def test_a_driver_that_retires_is_not_counted_as_a_crash(start_cluster):
    cluster = start_cluster(1)
    numbers = cluster.connect().create_table("numbers", {"n": "int"}, "n")
    leaves_a_trace = chunkwise.Source("import json\ndef f(rows): json.extra = 1", "f")
    for _ in range(10):
        numbers.run(leaves_a_trace)
    assert probe(cluster, "worker.driver_reused") == probe(cluster, "worker.crashed") == 0
