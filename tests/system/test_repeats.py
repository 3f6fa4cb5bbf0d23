"""A request counts as a repeat only of its own user's, and a copy of a refused one is refused."""

import itertools
import json
from contextlib import closing

import pytest
from local_cluster import wait_until
from test_http import Api
from test_lost_ranges import KEYS, scene  # noqa: F401

COLUMNS = {"id": "int"}
NUMBER = 14089154938208861744


def ids(table):
    return [record.id for record in table.scan()]


@pytest.fixture
def api(shared_cluster):
    with closing((api := Api(shared_cluster)).connection):
        yield api


def writer_of(db, table):
    token = db.users.add(f"writer_{table.name}")
    db.users.grant(f"writer_{table.name}", "write", table.name)
    return {"authorization": f"Bearer {token}"}


def test_a_writer_s_number_is_for_one_user_and_table(api, db, table):
    def write(to, key, **user):
        target = f"/v1/tables/{to.name}/write?id={to.id}&writer={NUMBER}&sequence=1"
        return api.post(target, [{"id": key}], **user)["snapshot"]

    first, second = table(COLUMNS, "id"), table(COLUMNS, "id")
    snapshot = write(first, 1)
    write(first, 2, **writer_of(db, first))
    write(second, 3)
    assert write(first, 1) == snapshot and (ids(first), ids(second)) == ([1, 2], [3])
    db.drop_table(first.name)
    write(anew := db.create_table(first.name, COLUMNS, "id"), 4)
    assert ids(anew) == [4]


def test_a_retry_does_not_land_on_the_next_table_of_its_name(api, db, table):
    def write(key, after):
        target = f"/v1/tables/{name}/write?writer={NUMBER}&sequence=1&first_tried_after={after}"
        return api.post(target, [{"id": key}])["snapshot"]

    name, before = table(COLUMNS, "id").name, db.status()["epoch"]
    first = write(1, before)
    db.drop_table(name)
    anew = db.create_table(name, COLUMNS, "id")
    assert write(1, before) == first and ids(anew) == []
    assert write(2, first) == write(2, first) > first and ids(anew) == [2]


@pytest.mark.parametrize("is_dated", [False, True])
def test_a_batch_that_a_draft_took_is_not_made_again_once_it_is_published(api, db, is_dated):
    name, draft = f"drafted_{is_dated:d}", 2133 + is_dated
    made = api.post(f"/v1/tables?draft={draft}", {"name": name, "columns": COLUMNS, "key": ["id"]})
    query = f"id={made['id']}&writer={NUMBER}"
    query += f"&first_tried_after={db.status()['epoch']}" if is_dated else ""

    def send_all():
        return [
            api.post(f"/v1/tables/{name}/{verb}?{query}&sequence={sequence}", [{"id": key}])
            for sequence, (verb, key) in enumerate([("delete", 1), ("write", 2)], 1)
        ]

    first = send_all()
    api.post(f"/v1/drafts/{draft}/publish")
    published = db.table(name)
    published.write([{"id": 1}])
    published.delete([2])
    assert send_all() == first and ids(published) == [1]


def test_a_number_is_reused_in_a_table_that_was_a_draft_when_its_namesake_took_it(api, db):
    wanted = {"name": "namesake", "columns": COLUMNS, "key": ["id"]}

    def write(to, key):
        query = f"id={to}&writer={NUMBER}&sequence=1&first_tried_after={db.status()['epoch']}"
        api.post(f"/v1/tables/namesake/write?{query}", [{"id": key}])

    drafted = api.post("/v1/tables?draft=2135", wanted)["id"]
    api.post(f"/v1/tables/namesake/write?id={drafted}", [{"id": 1}])
    write(api.post("/v1/tables", wanted)["id"], 2)
    db.drop_table("namesake")
    api.post("/v1/drafts/2135/publish")
    write(drafted, 3)
    assert ids(db.table("namesake")) == [1, 3]


def test_a_load_s_number_is_for_one_user_and_table(api, db, table):
    first, second = table(COLUMNS, "id"), table(COLUMNS, "id")
    path, other = f"/v1/tables/{first.name}", writer_of(db, first)
    api.post(f"/v1/tables/{second.name}/abandon?load={NUMBER}")
    api.post(f"{path}/stage?load={NUMBER}&page=0", [{"id": 666}], **other)
    api.post(f"{path}/stage?load={NUMBER}&page=0", [{"id": 1}])
    api.post(f"{path}/abandon?load={NUMBER}", **other)
    api.post(f"{path}/commit?load={NUMBER}&pages=1")
    assert ids(first) == [1]


@pytest.mark.parametrize("cause", ["the name is taken", "it may not read", "there is no source"])
def test_a_copy_of_a_refused_save_is_refused(api, db, table, cause):
    source, taken = table(COLUMNS, "id"), table(COLUMNS, "id")
    user = writer_of(db, source)
    job = {"source": "def f(t): return [1]", "function": "f", "save_as": {"table": taken.name}}

    def save(attempt):
        path = f"/v1/tables/{source.name}/jobs"
        return json.loads(api.send("POST", path, job, chunkwise_attempt=attempt, **user)[1])

    if cause == "it may not read":
        db.users.grant(f"writer_{source.name}", "none", source.name)
    elif cause == "there is no source":
        db.drop_table(source.name)
    assert "error" in save("7.0")
    db.drop_table(taken.name)
    db.create_table(source.name, COLUMNS, "id", exist_ok=True)
    db.users.grant(f"writer_{source.name}", "read", source.name)
    assert "refused already" in str(save("7.0"))
    assert taken.name not in [each.name for each in db.tables()]
    assert "error" not in save("7.1") and len(db.table(taken.name)) == 1


def test_a_copy_of_a_delete_that_was_unavailable_is_refused(scene):  # noqa: F811
    cluster, _, table, holders = scene
    node, calls = min(set(range(cluster.size)) - set(holders)), itertools.count(1)

    def delete(call, seconds):
        path = f"/v1/tables/{table.name}/delete-prefix?timeout={seconds}"
        with closing((api := Api(cluster, node)).connection):
            return api.send("POST", path, {"prefix": [1]}, chunkwise_attempt=f"{call}.0")[
                1
            ].decode()

    def refused_for_the_range():
        reply = delete(call := next(calls), 3)
        return '"Unavailable"' in reply and KEYS in reply and call

    cluster.kill(*holders)
    call = wait_until(refused_for_the_range, 120)
    cluster.up()
    assert "refused already" in delete(call, 100) and len(table) == 1


def test_a_copy_of_a_change_that_found_no_commit_log_is_refused(start_cluster):
    cluster = start_cluster(3)
    db = cluster.connect()
    db.create_table("t", COLUMNS, "id")
    with closing((api := Api(cluster)).connection):
        cluster.kill(1, 2)
        _, code, _ = api.failure("DELETE", "/v1/tables/t?timeout=1", chunkwise_attempt="7.0")
        cluster.up()
    with closing((api := Api(cluster)).connection):
        api.send("DELETE", "/v1/tables/t?timeout=100", chunkwise_attempt="7.0")
    assert code == "OutcomeUnknown" or [each.name for each in db.tables()] == ["t"]


SAVE = {"source": "def f(t): return [1]", "function": "f", "save_as": {"table": "saved"}}


def test_only_changes_are_in_doubt_while_there_is_no_commit_log(start_cluster):
    cluster = start_cluster(3)
    db = cluster.connect()
    user = writer_of(db, db.create_table("t", COLUMNS, "id"))
    began = {"chunkwise_began": str(db.status()["epoch"])}

    def code_of(path, body, **headers):
        target = f"/v1/{path}?timeout=0.3"
        return api.failure("POST", target, body, chunkwise_attempt="7.0", **headers)[1]

    with closing((api := Api(cluster)).connection):
        cluster.kill(1, 2)
        wait_until(lambda: api.send("GET", "/v1/snapshot?timeout=2", **user)[0].status == 503)
        for headers in began, began | user:
            assert code_of("tables/t/jobs", SAVE, **headers) == "OutcomeUnknown"
            assert code_of("tables/t/delete-prefix", {"prefix": [1]}, **headers) == "OutcomeUnknown"
        assert code_of("tables/t/jobs", {"source": "f = len", "function": "f"}) == "Unavailable"
        assert code_of("tables/t/scan", {}, **user) == code_of("backup", {}) == "Unavailable"


def test_a_change_whose_body_came_too_late_is_in_doubt(api):
    head = {"content_length": "100", "chunkwise_attempt": "7.0"}
    _, code, message = api.failure("POST", "/v1/tables?timeout=0.1", "{", **head)
    assert code == "OutcomeUnknown" and "did not arrive" in message


def test_a_copy_of_a_save_that_was_refused_unread_is_refused(api, db, table):
    source = table(COLUMNS, "id")
    user, name = writer_of(db, source), f"saved_from_{source.name}"
    job = SAVE | {"source": SAVE["source"] + "\n#" * 50_000, "save_as": {"table": name}}
    path, headers = f"/v1/tables/{source.name}/jobs", user | {"chunkwise_attempt": "7.0"}
    db.users.grant(f"writer_{source.name}", "none", source.name)
    _, code, _ = api.failure("POST", path, job, **headers)
    api.connection.close()
    db.users.grant(f"writer_{source.name}", "read", source.name)
    api.send("POST", path, job, **headers)
    assert code == "OutcomeUnknown" or name not in [each.name for each in db.tables()]


@pytest.mark.parametrize("lines", [0, 500_000])
def test_a_copy_of_a_save_that_was_over_its_user_s_rate_is_refused(start_cluster, lines):
    cluster = start_cluster(1, user_requests_per_second=1)
    db = cluster.connect()
    user = writer_of(db, db.create_table("t", COLUMNS, "id"))
    calls = itertools.count(1)

    def save(call):
        job = SAVE | {"source": SAVE["source"] + "\n#" * lines, "save_as": {"table": f"s{call}"}}
        with closing((api := Api(cluster)).connection):
            return api.send("POST", "/v1/tables/t/jobs", job, chunkwise_attempt=f"{call}.0", **user)

    def refused_for_the_rate():
        with closing((api := Api(cluster)).connection):
            api.send("GET", "/v1/snapshot", **user)
        return b"LimitExceeded" in save(call := next(calls))[1] and call

    call = wait_until(refused_for_the_rate)
    reply = wait_until(lambda: b"requests a second" not in (text := save(call)[1]) and text)
    assert b"refused already" in reply and f"s{call}" not in [each.name for each in db.tables()]


@pytest.mark.parametrize("padding", [0, 100_000, 900_000])
@pytest.mark.parametrize(
    "route, body",
    [
        ("commit?load=1&pages=1", {}),
        ("delete-prefix", {"prefix": [1]}),
        ("columns", {"name": "more", "type": "int?"}),
    ],
)
def test_a_copy_of_a_denied_change_is_refused(api, db, table, route, body, padding):
    source = table(COLUMNS, "id")
    user, path = writer_of(db, source), f"/v1/tables/{source.name}"
    api.post(f"{path}/stage?load=1&page=0", [{"id": 1}], **user)

    def send(attempt):
        api.connection.close()
        text = json.dumps(body) + " " * padding
        return api.send("POST", f"{path}/{route}", text, chunkwise_attempt=attempt, **user)

    db.users.grant(f"writer_{source.name}", "read", source.name)
    assert send("7.0")[0].status == 403
    db.users.grant(f"writer_{source.name}", "admin", source.name)
    assert b"refused already" in send("7.0")[1]
    assert send("7.1")[0].status == 200
