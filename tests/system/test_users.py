"""Tokens, rights and the record of who did what, on every node of a real cluster."""

import contextlib
import itertools
import json
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from audit_events import less_running
from ledgers import connect_through, probe
from local_cluster import children, wait_until

import chunkwise

_numbers = itertools.count()


def total(records):
    return sum(r.n for r in records)


def forever(records):
    while True:
        pass


@pytest.fixture
def user(shared_cluster, db):
    """`user()` adds one, and returns their name and their connection."""

    def add():
        name = f"analyst{next(_numbers)}@example.com"
        return name, chunkwise.connect(shared_cluster.folder, token=db.users.add(name))

    return add


def test_changes_to_different_users_do_not_make_each_other_start_again(shared_cluster, db):
    overtaken = probe(shared_cluster, "cluster.user_edit_overtaken")
    names = [f"crowd{number}" for number in range(40)]
    with ThreadPoolExecutor(len(names)) as pool:
        list(pool.map(db.users.add, names))
        assert probe(shared_cluster, "cluster.user_edit_overtaken") == overtaken
        list(pool.map(db.users.add_token, names[:1] * 20))
    tokens = {user.name: len(user.tokens) for user in db.users.list()}
    assert [tokens[name] for name in names] == [21] + [1] * 39


def test_each_right_allows_its_own_and_no_more(db, user, numbers):
    name, theirs = user()
    db.users.grant(name, "read", numbers.name)
    view = theirs.table(numbers.name)
    actions = {
        "read": [lambda: view.run(total), lambda: view.get(1), view.scan],
        "write": [
            lambda: view.write([{"n": 3}]),
            lambda: view.delete([3]),
            lambda: view.load([{"n": 4}]),
        ],
        "admin": [
            lambda: theirs.users.grant(name, "admin", numbers.name),
            lambda: theirs.drop_table(numbers.name),
        ],
    }
    for level, right in enumerate(["none", *actions]):
        db.users.grant(name, right, numbers.name)
        assert [t.name for t in theirs.tables()] == ([numbers.name] if level else [])
        assert len(theirs.status()["tables"]) == min(level, 1)
        for needed, (needed_right, attempts) in enumerate(actions.items(), 1):
            for attempt in attempts:
                if needed <= level:
                    attempt()
                    continue
                with pytest.raises(chunkwise.Denied, match=f"lacks the {needed_right} right"):
                    attempt()


def test_a_creator_administers_the_table_and_no_right_passes_to_its_successor(db, user):
    (_, owner), (guest_name, guest) = user(), user()
    owner.create_table("größe", {"n": "int"}, "n").write([{"n": 7}])
    with pytest.raises(chunkwise.Denied):
        guest.table("größe")
    with pytest.raises(chunkwise.InvalidInput) as refusal:
        guest.create_table("größe", {"other": "int"}, "other", exist_ok=True)
    assert '"n"' not in str(refusal.value)
    owner.users.grant(guest_name, "read", "größe")
    stale = guest.table("größe")
    assert stale.run(total) == 7

    owner.drop_table("größe")
    db.create_table("größe", {"n": "int"}, "n")
    for attempt in (lambda: stale.run(total), lambda: owner.table("größe")):
        with pytest.raises(chunkwise.Denied):
            attempt()
    db.drop_table("größe")


def test_only_administrators_manage_the_cluster(shared_cluster, db, user, numbers):
    (name, theirs), (other, _) = user(), user()
    for attempt in (
        lambda: theirs.users.add("intruder"),
        lambda: theirs.users.remove(other),
        lambda: theirs.users.add_token(other),
        lambda: theirs.users.revoke_token(other, "all"),
        lambda: theirs.users.grant(name, "read", "*"),
    ):
        with pytest.raises(chunkwise.Denied, match="administrators"):
            attempt()
    assert [u.name for u in theirs.users.list()] == [name]
    token = theirs.users.add_token(name)
    drained = shared_cluster.command("drain", "127.0.0.1:1", "--token", token, check=False)
    assert "Denied" in drained.stderr
    for bad in ("admin", "", "a b", "<b>", name):
        with pytest.raises(chunkwise.InvalidInput):
            db.users.add(bad)


def test_a_token_may_end_a_line_but_an_empty_one_is_not_the_folders(shared_cluster, db, numbers):
    line = db.users.add("from-a-file") + "\n"
    assert chunkwise.connect(shared_cluster.folder, token=line).tables() == []
    with pytest.raises(chunkwise.Denied, match="empty"):
        chunkwise.connect(shared_cluster.folder, token="")
    assert "empty" in shared_cluster.command("tables", "--token", "", check=False).stderr


def test_a_revoked_token_fails_on_every_node_at_once(shared_cluster, db, user, numbers):
    name, first = user()
    db.users.grant(name, "write", "*")
    second = db.users.add_token(name, "laptop")
    view = chunkwise.connect(shared_cluster.folder, token=second).table(numbers.name)
    for _ in shared_cluster.nodes:  # Requests go to the nodes in turn.
        view.write([{"n": 1}])
    (laptop,) = [t for t in first.users.list()[0].tokens if t["label"] == "laptop"]
    db.users.revoke_token(name, laptop["id"])
    for _ in shared_cluster.nodes:
        with pytest.raises(chunkwise.Denied, match="revoked"):
            view.write([{"n": 9}])
    assert first.table(numbers.name).run(total) == 3


def test_a_user_sees_nothing_of_anothers_jobs(db, user, numbers):
    (name, theirs), (other_name, other) = user(), user()
    for reader in (name, other_name):
        db.users.grant(reader, "read", numbers.name)
    job = theirs.table(numbers.name).submit(forever)
    assert job.id in [j.id for j in theirs.jobs()]
    assert job.id in [j.id for j in db.jobs(user=name)]
    assert other.jobs() == other.jobs(user=name) == []
    for attempt in (other.job, other.cancel):
        with pytest.raises(chunkwise.InvalidInput, match="no job"):
            attempt(job.id)
    assert {event.user for event in other.audit(user=name)} <= {other_name}

    db.users.grant(name, "none", numbers.name)
    with pytest.raises(chunkwise.Cancelled, match="no longer read"):
        job.result(timeout=30)


def test_users_and_the_record_survive_a_restart(start_cluster):
    cluster = start_cluster()
    numbers = cluster.connect().create_table("numbers", {"n": "int"}, "n")
    numbers.write([{"n": 5}])
    token = cluster.command("user", "add", "ann").stdout.strip()
    cluster.command("grant", "ann", "read", "numbers")
    theirs = chunkwise.connect(cluster.folder, token=token).table("numbers")
    assert theirs.run(lambda rows, times: times * total(rows), times=31) == 155
    with pytest.raises(chunkwise.Denied):
        theirs.write([{"n": 6}])

    cluster.command("down")
    cluster.up()
    assert theirs.get(5) == {"n": 5}
    events = json.loads(cluster.command("audit", "--user", "ann", "--json").stdout)
    denied, job = less_running([event for event in events if "requests" not in event])
    assert (denied["action"], denied["status"]) == ("POST /v1/tables/numbers/write", 403)
    assert (job["table"], job["state"]) == ("numbers", "done") and "31" in job["parameters"]
    assert "def total(records)" in cluster.command("audit", "--source", job["source"]).stdout
    assert "POST /v1/users/ann/grant" in cluster.command("audit").stdout
    assert "read numbers" in cluster.command("user", "list").stdout
    for file in cluster.folder.rglob("*"):
        assert not file.is_file() or token.encode() not in file.read_bytes(), file

    cluster.command("user", "remove", "ann")
    with pytest.raises(chunkwise.Denied):
        theirs.get(5)
    assert "choose another name" in cluster.command("user", "add", "ann", check=False).stderr


def test_the_record_has_each_event_once_and_outlives_the_node_that_served_it(start_cluster):
    cluster = start_cluster()
    numbers = connect_through(cluster, 0).create_table("numbers", {"n": "int"}, "n")
    numbers.run(total)

    def finished_jobs():
        events = json.loads(cluster.command("audit", "--json").stdout)
        return [event for event in events if event.get("state") == "done"]

    copies = [Path(node["dir"], "audit/copies.jsonl") for node in cluster.nodes[1:]]
    wait_until(lambda: all(file.exists() and '"done"' in file.read_text() for file in copies))
    (job,) = finished_jobs()
    cluster.kill(0)
    assert finished_jobs() == [job]
    assert "def total(records)" in cluster.command("audit", "--source", job["source"]).stdout


def test_tokens_are_listed_without_their_secrets(shared_cluster, db, user):
    (name, _), (other, _) = user(), user()
    token = db.users.add_token(name, "laptop")
    listed = json.loads(shared_cluster.command("token", "list", "--json", "--token", token).stdout)
    assert sorted((each["user"], each["label"]) for each in listed) == [
        (name, ""),
        (name, "laptop"),
    ]
    text = shared_cluster.command("token", "list", name).stdout
    assert all(each["id"] in text for each in listed) and token not in text and other not in text
    refused = shared_cluster.command("token", "list", other, "--token", token, check=False)
    assert "no user" in refused.stderr


def test_one_users_flood_is_refused_and_leaves_room_for_another(start_cluster):
    cluster = start_cluster(1, running_jobs=4, waiting_jobs=4, user_requests_per_second=30)
    db = cluster.connect()
    db.create_table("numbers", {"n": "int"}, "n").write([{"n": 5}])
    views = []
    for name in ("greedy", "modest"):
        token = db.users.add(name)
        db.users.grant(name, "read", "numbers")
        views.append(chunkwise.connect(cluster.folder, token=token).table("numbers"))
    greedy, modest = views

    jobs = [greedy.submit(forever) for _ in range(8)]
    wait_until(lambda: sum(job.done() for job in jobs) == 2)
    with pytest.raises(chunkwise.LimitExceeded, match="greedy already has 3 jobs running"):
        next(job for job in jobs if job.done()).result()
    assert modest.run(total) == 5
    for job in jobs:
        job.cancel()
    with pytest.raises(chunkwise.LimitExceeded, match="user_requests_per_second"):
        for _ in range(10_000):
            greedy.get(5)
    assert modest.get(5) == {"n": 5}


def test_a_flooding_users_processes_go_to_the_background_and_nobody_elses(start_cluster):
    cluster = start_cluster(1, workers=1)
    db = cluster.connect()
    numbers = db.create_table("numbers", {"n": "int"}, "n")
    numbers.write([{"n": 5}])
    token = db.users.add("greedy", admin=True)
    greedy = chunkwise.connect(cluster.folder, token=token).table("numbers")

    def in_background():
        (zygote,) = children(cluster.nodes[0]["pid"])
        policies = []
        for child in children(zygote):
            with contextlib.suppress(ProcessLookupError):
                policies.append(os.sched_getscheduler(child))
        return policies.count(os.SCHED_IDLE)

    jobs = [greedy.submit(forever) for _ in range(16)]
    wait_until(lambda: [job.state for job in db.jobs()] == ["running"] * 16)
    assert in_background() == 0
    assert numbers.run(total) == 5
    wait_until(lambda: in_background() == 16)
    for job in jobs:
        job.cancel()
    assert greedy.run(total) == 5
    wait_until(lambda: in_background() == 0)
