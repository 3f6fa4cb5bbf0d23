"""A saved result is whole, whatever becomes of the node that drives its job."""

import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from ledgers import probe, transport_to
from local_cluster import wait_until

import chunkwise
from chunkwise.transport import Request, Transport

SIZE = 1_000_000


def doubles(records, size):
    return {n: 2 * n for n in range(size)}


def count_doubles(records):
    return sum(record.value == 2 * record.key for record in records)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_save_outlives_its_node(start_cluster, fault):
    cluster = start_cluster(3)
    db = cluster.connect()
    source = db.create_table("source", {"n": "int"}, "n")

    def is_driving(node):
        with closing(transport_to(cluster, node)) as transport:
            return b"\nchunkwise_jobs_running 1" in transport.call(Request("GET", "/metrics"))[0]

    with ThreadPoolExecutor(1) as pool:
        saving = pool.submit(source.save, doubles, {"size": SIZE}, to="saved")
        (driver,) = wait_until(lambda: list(filter(is_driving, range(3))), what="the job")
        while not saving.done() and len(db.tables()) < 2:
            pass
        getattr(cluster, fault)(driver)
        assert saving.result() == SIZE
    assert probe(cluster, "jobs.earlier_save_dropped", list({0, 1, 2} - {driver})) == 1
    if fault == "pause":
        cluster.resume(driver)
        wait_until(lambda: not is_driving(driver), what="the first attempt to end")
    assert db.table("saved").run(count_doubles) == SIZE


def test_only_a_later_attempt_by_one_who_may_drop_it_replaces_the_table(
    shared_cluster, db, numbers
):
    name = f"{numbers.name}_saved"

    def save(attempt, value, token=shared_cluster.token):
        job = {"source": f"def f(t): return [{value}]", "function": "f", "save_as": {"table": name}}
        request = Request("POST", f"/v1/tables/{numbers.name}/jobs", json.dumps(job).encode())
        request.headers["Chunkwise-Attempt"] = attempt
        with closing(Transport(lambda: [shared_cluster.nodes[0]["address"]], token, None)) as via:
            return json.loads(via.call(request)[0]).get("error", {}).get("message", "saved")

    assert save("7.0", 0) == save("7.2", 2) == "saved"
    reader = db.users.add(f"reader_{name}")
    for table in numbers.name, name:
        db.users.grant(f"reader_{name}", "read", table)
    for attempt, *token in ["7.1"], ["7.2"], ["8.3"], ["7.3", reader]:
        assert "already exists" in save(attempt, 9, *token)
    with pytest.raises(chunkwise.InvalidInput, match="CALL.NUMBER"):
        save("x", 9)
    assert [record.value for record in db.table(name).scan()] == [2]
