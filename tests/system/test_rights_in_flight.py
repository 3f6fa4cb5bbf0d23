"""A right that is lowered stops what is under way too, and no user can take all tables or loads."""

import http.client
import json
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from local_cluster import wait_until

import chunkwise
from chunkwise.transport import Request


def add_user(cluster, name, **options):
    token = cluster.connect().users.add(name, **options)
    return token, chunkwise.connect(cluster.folder, token=token)


def test_a_body_that_comes_after_its_user_was_removed_does_nothing(shared_cluster, db, numbers):
    name = f"boss_of_{numbers.name}"
    token = db.users.add(name, admin=True)
    bodies = {"/v1/users": {"name": f"{name}_heir"}, f"/v1/tables/{numbers.name}/write": [{"n": 7}]}
    links = {}
    for path, members in bodies.items():
        links[path] = http.client.HTTPConnection(shared_cluster.nodes[0]["address"], timeout=60)
        headers = {"Authorization": f"Bearer {token}", "Content-Length": len(json.dumps(members))}
        links[path].request("POST", path, None, headers)
    db.users.remove(name)
    for path, link in links.items():
        with closing(link):
            link.send(json.dumps(bodies[path]).encode())
            assert link.getresponse().status in (401, 403)
    assert numbers.get(7) is None and f"{name}_heir" not in [user.name for user in db.users.list()]


def test_a_save_needs_its_right_when_it_commits(start_cluster):
    cluster = start_cluster(1, workers=1)
    db = cluster.connect()
    target = db.create_table("target", {"key": "int"}, "key")
    target.write([{"key": 1}])
    _, ann = add_user(cluster, "ann")
    db.users.grant("ann", "write", "target")
    with ann, ThreadPoolExecutor(1) as pool:
        own = ann.create_table("own", {"n": "int"}, "n")
        own.write([{"n": n} for n in range(100_000)])
        job = chunkwise.Source("def f(t): return {sum(r.n for r in t)}", "f")
        wait_until(lambda: own.run(job) and cluster.processes(0), what="a worker")
        cluster.stall(0)
        try:
            saving = pool.submit(own.save, job, to="target", mode="replace")
            wait_until(lambda: any(job.state == "running" for job in db.jobs()))
            db.users.grant("ann", "read", "target")
        finally:
            cluster.release(0)
        assert isinstance(saving.exception(), chunkwise.Denied)
    assert list(target.scan()) == [{"key": 1}]


@pytest.mark.parametrize(
    "to, mode", [("target", "replace"), ("target", "append"), ("new", "append")]
)
def test_a_save_needs_its_token_when_it_commits(start_cluster, to, mode):
    cluster = start_cluster(1, workers=1)
    db = cluster.connect()
    _, ann = add_user(cluster, "ann")
    with ann, ThreadPoolExecutor(1) as pool:
        ann.create_table("target", {"key": "int"}, "key").write([{"key": 1}])
        own = ann.create_table("own", {"n": "int"}, "n")
        own.write([{"n": n} for n in range(100_000)])
        job = chunkwise.Source("def f(t): return {sum(r.n for r in t)}", "f")
        wait_until(lambda: own.run(job) and cluster.processes(0), what="a worker")
        cluster.stall(0)
        try:
            saving = pool.submit(own.save, job, to=to, mode=mode)
            wait_until(lambda: any(job.state == "running" for job in db.jobs()))
            db.users.revoke_token("ann", "all")
        finally:
            cluster.release(0)
        assert isinstance(saving.exception(), chunkwise.Denied)
    assert list(db.table("target").scan()) == [{"key": 1}]
    assert sorted(table.name for table in db.tables()) == ["own", "target"]


def test_a_late_grant_undoes_no_later_one_on_a_table_that_a_save_has_filled(start_cluster):
    cluster = start_cluster(1)
    db = cluster.connect()
    _, ann = add_user(cluster, "ann")
    source = db.create_table("source", {"n": "int"}, "n")
    shape = {"to": "t", "mode": "replace", "columns": ["k", "v"], "key": ["k"]}
    source.save(chunkwise.Source("def f(t): return {}", "f"), **shape)
    began = source.write([{"n": 1}]).snapshot
    db.users.grant("ann", "none", "t")
    source.save(chunkwise.Source("def f(t): return {1: 2}", "f"), **shape)
    headers = {"Authorization": f"Bearer {cluster.token}", "Chunkwise-Began": began}
    with ann, closing(http.client.HTTPConnection(cluster.nodes[0]["address"], timeout=60)) as link:
        link.request("POST", "/v1/users/ann/grant", '{"table": "t", "right": "read"}', headers)
        assert link.getresponse().status == 503
        assert ann.tables() == []


def test_the_audit_names_a_second_table_that_was_refused(shared_cluster, db, numbers):
    _, user = add_user(shared_cluster, name := f"prier_of_{numbers.name}")
    job = {"source": "def f(t, s): pass", "function": "f", "tables": {"s": {"name": numbers.name}}}
    with user, pytest.raises(chunkwise.Denied):
        user.create_table(name, {"n": "int"}, "n")
        user._transport.call(Request("POST", f"/v1/tables/{name}/jobs", json.dumps(job).encode()))
    wait_until(lambda: [e.status for e in db.audit(table=numbers.name, user=name)] == [403])


def test_a_late_grant_gives_no_right_on_a_later_table_of_its_name(start_cluster):
    cluster = start_cluster(1)
    db, other = cluster.connect(), cluster.connect()
    _, ann = add_user(cluster, "ann")
    began = other.create_table("t", {"n": "int"}, "n").write([{"n": 1}]).snapshot
    db.drop_table("t")
    db.create_table("t", {"n": "int"}, "n")
    headers = {"Authorization": f"Bearer {cluster.token}", "Chunkwise-Began": began}
    with ann, closing(http.client.HTTPConnection(cluster.nodes[0]["address"], timeout=60)) as link:
        link.request("POST", "/v1/users/ann/grant", '{"table": "t", "right": "read"}', headers)
        assert link.getresponse().status == 503
        assert ann.tables() == []
        other.users.grant("ann", "read", "t")  # It has yet to see the new table.
        assert [table.name for table in ann.tables()] == ["t"]


def test_jobs_and_results_go_with_the_right_on_a_second_table(shared_cluster, db, numbers):
    def endless(records, other):
        while True:
            pass

    name = f"joiner_of_{numbers.name}"
    _, user = add_user(shared_cluster, name)
    db.users.grant(name, "read", numbers.name)
    with user:
        own, other = user.create_table(name, {"n": "int"}, "n"), user.table(numbers.name)
        kept = own.submit(lambda records, other: [r.n for r in other], {"other": other})
        assert kept.result() == [1, 2]
        running = own.submit(endless, {"other": other}, timeout=20)
        db.users.grant(name, "none", numbers.name)
        with pytest.raises(chunkwise.InvalidInput, match="no job"):
            user.job(kept.id)
        with pytest.raises(chunkwise.Cancelled, match="no longer read"):
            running.result()


def test_a_grant_that_finds_the_right_lowered_waits_too(db, numbers):
    db.users.add(name := f"lowered_{numbers.name}")
    began = time.monotonic()
    db.users.grant(name, "none", numbers.name)
    assert time.monotonic() - began >= 1


def test_the_audit_names_the_table_of_a_create_and_a_grant(db, numbers):
    db.users.add(name := f"audited_{numbers.name}")
    db.users.grant(name, "read", numbers.name)
    wanted = {"POST /v1/tables", f"POST /v1/users/{name}/grant"}
    wait_until(lambda: wanted <= {event.action for event in db.audit(table=numbers.name)}, 10)


def test_one_user_cannot_take_every_load(start_cluster):
    cluster = start_cluster(1)
    _, ann = add_user(cluster, "ann")
    with ann, pytest.raises(chunkwise.LimitExceeded, match="128 loads of yours"):
        ann.create_table("own", {"n": "int"}, "n")
        for load in range(1, 257):
            query = {"load": load, "page": 0}
            ann._transport.call(Request("POST", "/v1/tables/own/stage", b'[{"n": 1}]', query))
    assert cluster.connect().table("own").load([{"n": 2}]).records == 1


def test_a_token_that_is_being_revoked_makes_no_new_one(shared_cluster, db):
    def post(token, path, body):
        link = http.client.HTTPConnection(shared_cluster.nodes[0]["address"], timeout=60)
        link.request("POST", path, json.dumps(body), {"Authorization": f"Bearer {token}"})
        return link

    names, links = [f"rotating{n}" for n in range(40)], []
    for name in names:
        token = db.users.add(name)
        links.append(post(shared_cluster.token, f"/v1/users/{name}/revoke", {"id": "all"}))
        links.append(post(token, f"/v1/users/{name}/tokens", {}))
    for link in links:
        with closing(link):
            assert link.getresponse().status in (200, 401, 403)
    assert not [user.name for user in db.users.list() if user.name in names and user.tokens]
