"""A copy of a save's request makes nothing once the save has ended in an error."""

import json
from contextlib import closing

import pytest
from detached import ask, follower, places_taken, send, with_table
from local_cluster import wait_until

SMALL = dict(node_memory_bytes="400M", workers=1, running_jobs=1)
SAVE = {"source": "def f(t): return [1]", "function": "f", "save_as": {"table": "saved"}}
ENDLESS = {"source": "def f(t):\n    while True: pass", "function": "f"}


def with_writer(cluster):
    db = with_table(cluster).connect()
    token = db.users.add("bob")
    db.users.grant("bob", "write", "t")
    return db, token


def code_of(link):
    with closing(link):
        return json.load(link.getresponse()).get("error", {}).get("code")


@pytest.mark.parametrize(
    "event, attempt, code",
    [
        ("cancel", 0, "Cancelled"),
        ("lost right", 0, "Cancelled"),
        ("purge", 0, "SnapshotExpired"),
        ("purge", 1, "SnapshotExpired"),
    ],
)
def test_a_copy_of_a_stopped_save_is_refused(start_cluster, event, attempt, code):
    cluster = start_cluster(1, **SMALL)
    db, token = with_writer(cluster)
    db.create_table("other", {"id": "int"}, "id")
    headers = {"Chunkwise-Attempt": f"7.{attempt}", "Chunkwise-Began": str(db.status()["epoch"])}

    def save():
        return send(cluster, 0, "POST", "/v1/tables/t/jobs", SAVE, token, headers)

    with closing(send(cluster, 0, "POST", "/v1/tables/other/jobs", ENDLESS)):
        wait_until(lambda: cluster.metrics(0)["jobs_running"])
        first = save()
        (job,) = wait_until(lambda: [job for job in db.jobs() if job["table"] == "t"])
        if event == "cancel":
            db.cancel(job["id"])
        elif event == "purge":
            db.table("t").delete([1])
            ask(cluster, 0, "POST", "/v1/tables/t/purge?wait=false")
        else:
            db.users.grant("bob", "none", "t")
        assert code_of(first) == code
    db.users.grant("bob", "write", "t")
    assert code_of(save()) and "saved" not in [table.name for table in db.tables()]


def test_a_save_whose_node_loses_the_commit_log_is_in_doubt(start_cluster):
    cluster = start_cluster(3, **SMALL)
    with_table(cluster)
    headers = {"Chunkwise-Attempt": "7.0"}
    with closing(send(cluster, 0, "POST", "/v1/tables/t/jobs", ENDLESS)):
        wait_until(lambda: cluster.metrics(0)["jobs_running"])
        save = send(cluster, 0, "POST", "/v1/tables/t/jobs", SAVE, headers=headers)
        wait_until(lambda: cluster.metrics(0)["jobs_queued"])
        cluster.kill(1, 2)
    assert code_of(save) == "OutcomeUnknown"


def test_a_save_that_is_cancelled_while_the_log_is_away_is_not_sent_elsewhere(start_cluster):
    cluster = start_cluster(3, **SMALL)
    with_table(cluster)

    def start(job, attempt):
        headers = {"Chunkwise-Attempt": attempt}
        return send(cluster, 0, "POST", "/v1/tables/t/jobs?timeout=200", job, headers=headers)

    save = start(SAVE | ENDLESS, "7.0")
    wait_until(lambda: cluster.metrics(0)["jobs_running"])
    (job,) = wait_until(cluster.connect().jobs)
    witness = start(SAVE, "8.0")
    wait_until(lambda: cluster.metrics(0)["jobs_queued"])
    for node in 1, 2:
        cluster.pause(node)
    with closing(send(cluster, 0, "POST", f"/v1/jobs/{job['id']}/cancel")):
        assert code_of(witness) == "OutcomeUnknown"
        for node in 1, 2:
            cluster.resume(node)
        assert code_of(save) == "Cancelled"


def test_a_save_that_does_not_say_when_it_began_is_in_doubt_too(start_cluster):
    cluster = start_cluster(3, **SMALL)
    _, token = with_writer(cluster)
    cluster.kill(1, 2)
    wait_until(lambda: code_of(send(cluster, 0, "GET", "/v1/snapshot?timeout=2", token=token)))

    def code_for(job):
        path, headers = "/v1/tables/t/jobs?timeout=0.3", {"Chunkwise-Attempt": "7.0"}
        return code_of(send(cluster, 0, "POST", path, job, token, headers))

    assert code_for(ENDLESS) == "Unavailable"
    assert code_for(SAVE) == "OutcomeUnknown"
    padded = SAVE | {"source": SAVE["source"] + "\n#" * 99_000, "parameters": {"x": "x" * 99_000}}
    assert code_for(padded) == "OutcomeUnknown"


def test_a_cancelled_save_is_not_made_by_a_client_that_missed_its_report(start_cluster):
    cluster = with_table(start_cluster(3, **SMALL))
    db, node = cluster.connect(), follower(cluster)
    began = str(db.status()["epoch"])

    def save(node, attempt, **more):
        headers = {"Chunkwise-Attempt": attempt, "Chunkwise-Began": began, **more}
        return send(cluster, node, "POST", "/v1/tables/t/jobs", SAVE, headers=headers)

    with places_taken(cluster, node), closing(save(node, "7.0")):
        (job,) = wait_until(lambda: [job for job in db.jobs() if job["state"] == "queued"])
        assert ask(cluster, node, "POST", f"/v1/jobs/{job['id']}/cancel") == {"state": "cancelled"}
        cluster.kill(node)
    other = (node + 1) % 3
    assert code_of(save(other, "7.1", **{"Chunkwise-Resumes": job["id"]}))
    assert "saved" not in [table.name for table in db.tables()]
    assert code_of(save(other, "8.0")) is None
