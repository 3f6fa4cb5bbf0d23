"""A table that a save, a load or a restore makes appears together with its records, or never. A
later table of the same name is another table."""

import json
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from datetime import timedelta
from pathlib import Path

import pytest
from faulty_link import FaultyLink
from ledgers import probe
from local_cluster import wait_until
from test_http import Api

import chunkwise
from chunkwise.command import find_program
from chunkwise.transport import Request

COLUMNS = {"n": "int"}


def names(db):
    return [table.name for table in db.tables()]


def numbers_in(db, name):
    return [record.n for record in db.table(name).scan()]


def post(db, path, members=None, **query):
    body = b"" if members is None else json.dumps(members).encode()
    return json.loads(db._transport.call(Request("POST", path, body, query))[0])


def returned(records, value):
    return value


@pytest.fixture
def link(shared_cluster):
    with closing(FaultyLink(shared_cluster, shared_cluster.nodes[0]["address"])) as link:
        yield link


@pytest.mark.parametrize("from_file", [False, True])
def test_a_load_adds_to_a_table_that_was_made_while_it_ran(db, link, numbers, tmp_path, from_file):
    name = f"{numbers.name}_made"
    (file := tmp_path / "rows.csv").write_text("n\n1\n")
    link.catch(b"/publish")
    with ThreadPoolExecutor(1) as pool:
        loading = pool.submit(link.db.load, name, file if from_file else [{"n": 1}], "n")
        request = link.caught()
        assert name not in names(db) + [table["name"] for table in db.status()["tables"]]
        db.create_table(name, COLUMNS, "n").write([{"n": 2}])
        request.cut()
        loading.result()
    assert numbers_in(db, name) == [1, 2]


@pytest.mark.parametrize("how", ["load", "restore"])
def test_a_killed_command_leaves_no_table(start_cluster, tmp_path, how):
    cluster = start_cluster(1, load_timeout="3s", snapshot_retention="4s")
    db = cluster.connect()
    made = ["a", "b"] if how == "restore" else ["a"]
    for name in made:
        db.create_table(name, COLUMNS, "n").write([{"n": 1}])
    cluster.command("backup", tmp_path / "backup")
    for name in made:
        db.drop_table(name)
    (file := tmp_path / "rows.csv").write_text("n\n1\n")
    words = ["restore", tmp_path / "backup"] if how == "restore" else ["load", "a", file, "--key=n"]
    with closing(FaultyLink(cluster, cluster.nodes[0]["address"])) as link:
        link.catch(b"/b/commit" if how == "restore" else b"/a/write")
        line = [
            find_program(),
            *words,
            f"--address={link.address}",
            "--credentials",
            cluster.folder,
        ]
        with subprocess.Popen(line) as command:
            link.caught()
            command.kill()
    assert names(db) == []
    wait_until(lambda: db.status()["nodes"][0]["ranges"] == 0, what="the draft's end")
    cluster.command(*words)
    assert [numbers_in(db, name) for name in made] == [[1]] * len(made)


@pytest.mark.parametrize("mark, left", [(b"/write", []), (b"/publish", ["a"])])
def test_an_interrupted_load_takes_all_back_or_reports_success(start_cluster, tmp_path, mark, left):
    cluster = start_cluster(1)
    (file := tmp_path / "rows.csv").write_text("n\n1\n")
    with closing(FaultyLink(cluster, cluster.nodes[0]["address"])) as link:
        link.catch(mark)
        line = ["env", "--default-signal=INT", find_program(), "load", "a", file, "--key=n"]
        line += [f"--address={link.address}", "--credentials", cluster.folder]
        with subprocess.Popen(line) as command:
            request = link.caught()
            command.send_signal(signal.SIGINT)
            request.cut()
        assert command.returncode == (0 if left else -signal.SIGINT)
        assert names(link.db) == left and link.db.status()["nodes"][0]["ranges"] == len(left)


def test_a_restore_is_refused_if_its_table_is_made_and_written_meanwhile(start_cluster, tmp_path):
    cluster = start_cluster(1)
    db = cluster.connect()
    db.create_table("t", COLUMNS, "n").write([{"n": 1}])
    cluster.command("backup", tmp_path / "backup")
    db.drop_table("t")
    link = FaultyLink(cluster, cluster.nodes[0]["address"])
    with closing(link), ThreadPoolExecutor(1) as pool:
        link.catch(b"/commit")
        restoring = pool.submit(link.command, "restore", tmp_path / "backup")
        request = link.caught()
        try:
            db.create_table("t", COLUMNS, "n").write([{"n": 2}])
        finally:
            request.cut()
        assert "made meanwhile" in str(restoring.exception())
    assert numbers_in(db, "t") == [2]


def test_a_backup_has_every_table_of_its_snapshot(start_cluster):
    db = start_cluster(1).connect()
    for n in range(100):
        db.create_table(
            f"wide{n}", {f"feature_{i:04}": "float" for i in range(1000)}, "feature_0000"
        )
    archive = db.create_table("archive", COLUMNS, "n")
    with ThreadPoolExecutor(1) as pool:
        for day in range(10):
            db.create_table("day", COLUMNS, "n")
            backing_up = pool.submit(post, db, "/v1/backup")
            archived = archive.write([{"n": day}]).snapshot
            db.drop_table("day")
            backup = backing_up.result()
            assert backup["snapshot"] >= archived or "day" in [t["name"] for t in backup["tables"]]


def test_a_failed_save_spares_what_another_has_saved_under_its_name(start_cluster):
    def with_one_key_twice(records):
        return [(n, n) for n in range(1_500_000)] + [(0, 0)]

    cluster = start_cluster(1)
    db = cluster.connect()
    source = db.create_table("source", COLUMNS, "n")
    options = {"to": "alerts", "mode": "append", "columns": ["n", "m"], "key": "n"}
    with ThreadPoolExecutor(1) as pool:
        failing = pool.submit(source.save, with_one_key_twice, **options)
        while not (failing.done() or probe(cluster, "jobs.draft_made") or "alerts" in names(db)):
            pass
        assert source.save(returned, {"value": [(-1, -1)]}, **options) == 1
        with pytest.raises(chunkwise.InvalidInput, match="key"):
            failing.result()
    wait_until(lambda: db.status()["nodes"][0]["ranges"] <= 2, what="the clean-up")
    assert numbers_in(db, "alerts") == [-1]


def test_only_an_empty_result_s_table_takes_other_columns(start_cluster, tmp_path):
    cluster = start_cluster(1)
    db = cluster.connect()
    columns = {"flag": "bool", "seen": "bool"}
    flags = db.create_table("flags", columns, "flag")
    flags.save(returned, {"value": {}}, to="alerts")
    cluster.command("backup", tmp_path)
    for _ in "as made", "as restored":
        flags = db.create_table("flags", columns, "flag", exist_ok=True)
        assert flags.save(returned, {"value": {1: 2}}, to="alerts", mode="append") == 1
        with pytest.raises(chunkwise.InvalidInput, match="has no column"):
            flags.save(returned, {"value": {1: 2}}, to="flags", mode="append")
        assert db.table("flags").columns == columns
        for name in "flags", "alerts":
            db.drop_table(name)
        cluster.command("restore", tmp_path)


def test_an_empty_result_s_table_takes_other_columns_from_a_backup_of_0_4(start_cluster):
    cluster = start_cluster(1)
    cluster.command("restore", Path(__file__).parent / "stored_backups" / "0.4-empty-result")
    db = cluster.connect()
    assert db.table("t").save(returned, {"value": {1: 2}}, to="alerts", mode="append") == 1
    assert list(db.table("alerts").scan()) == [{"key": 1, "value": 2}]


def test_a_save_after_an_empty_result_keeps_the_rights(db, shared_cluster, numbers):
    name = f"{numbers.name}_alerts"
    numbers.save(returned, {"value": {}}, to=name, mode="replace")
    token = db.users.add(name)
    db.users.grant(name, "read", name)
    with chunkwise.connect(shared_cluster.folder, token=token) as reader:
        table = reader.table(name)
        empty = table.submit(lambda records: len(records)).receipt["snapshot"]
        numbers.save(returned, {"value": {1: 2}}, to=name, mode="replace")
        assert list(table.scan()) == [{"key": 1, "value": 2}]
        assert list(table.scan(snapshot=empty)) == []


def test_a_save_after_an_empty_result_changes_no_snapshot_that_was_read(db, numbers):
    for day in range(5):
        name = f"{numbers.name}_day{day}"
        numbers.save(returned, {"value": {}}, to=name, mode="replace")
        seen = {}
        with ThreadPoolExecutor(1) as pool:
            saving = pool.submit(numbers.save, returned, {"value": {1: 2}}, to=name, mode="replace")
            while not saving.done():
                with suppress(chunkwise.InvalidInput):  # The placeholder may go during the read.
                    page = post(db, f"/v1/tables/{name}/scan")
                    seen[page["snapshot"]] = page["rows"]
        assert saving.result() == 1
        assert {at: post(db, f"/v1/tables/{name}/scan", snapshot=at)["rows"] for at in seen} == seen


@pytest.mark.parametrize("mark", [b"/import-users", b"/publish"])
def test_a_restore_that_is_killed_at_its_end_can_be_run_again(start_cluster, tmp_path, mark):
    old, new = start_cluster(1), start_cluster(1)
    db = old.connect()
    db.create_table("t", COLUMNS, "n").write([{"n": 1}])
    db.users.add("ann")
    db.users.grant("ann", "read", "t")
    old.command("backup", tmp_path / "backup")
    with closing(FaultyLink(new, new.nodes[0]["address"])) as link:
        link.catch(mark)
        line = [find_program(), "restore", tmp_path / "backup", f"--address={link.address}"]
        with subprocess.Popen([*line, "--credentials", new.folder]) as command:
            link.caught()
            command.kill()
    new.command("restore", tmp_path / "backup")
    assert [(user.name, user.rights) for user in new.connect().users.list()] == [
        ("ann", {"t": "read"})
    ]


def test_a_restore_whose_table_is_made_while_it_loads_adds_no_user(start_cluster, tmp_path):
    old, new = start_cluster(1), start_cluster(1)
    old.connect().create_table("t", COLUMNS, "n").write([{"n": 1}])
    old.connect().users.add("boss", admin=True)
    old.command("backup", tmp_path)
    db = new.connect()
    with ThreadPoolExecutor(1) as pool, closing(FaultyLink(new, new.nodes[0]["address"])) as link:
        link.catch(b"/restore-page")
        restoring = pool.submit(link.command, "restore", tmp_path)
        caught = link.caught()
        db.create_table("t", COLUMNS, "n")
        caught.cut()
        assert "made meanwhile" in str(restoring.exception())
    assert db.users.list() == []
    db.drop_table("t")
    db.users.add("boss")
    db.users.remove("boss")
    assert "boss is left out" in new.command("restore", tmp_path).stderr


@pytest.mark.parametrize("mark", [b"/import-users", b"/publish"])
def test_a_restore_whose_table_is_made_at_the_last_moment_adds_no_user(
    start_cluster, tmp_path, mark
):
    old, new = start_cluster(1), start_cluster(1)
    old.connect().users.add("ann")
    old.connect().create_table("t", COLUMNS, "n")
    old.command("backup", tmp_path)
    with ThreadPoolExecutor(1) as pool, closing(FaultyLink(new, new.nodes[0]["address"])) as link:
        link.catch(mark)
        restoring = pool.submit(link.command, "restore", tmp_path)
        caught = link.caught()
        new.connect().create_table("t", COLUMNS, "n")
        caught.cut()
        assert "already exists" in str(restoring.exception())
    assert new.connect().users.list() == []


def test_refused_saves_and_loads_free_their_places(start_cluster):
    db = start_cluster(1).connect()
    table = db.create_table("t", COLUMNS, "n")
    before = table.write([{"n": 0}]).snapshot
    table.load([{"n": 1}])
    for load in range(1, 258):
        post(db, "/v1/tables/t/stage", [{"n": 2}], load=load, page=0)
        with pytest.raises(chunkwise.InvalidInput, match="another load"):
            post(db, "/v1/tables/t/commit", load=load, pages=1, first_after=before)
    assert table.load([{"n": 3}]).records == 1


def test_a_load_commits_only_through_its_table_and_with_all_its_pages(
    shared_cluster, db, table, numbers
):
    own, other = f"/v1/tables/{numbers.name}", f"/v1/tables/{table(COLUMNS, 'n').name}"
    load = int(numbers.id, 16)
    for page in 0, 2:
        post(db, f"{own}/stage", [{"n": 10 + page}], load=load, page=page)
    with pytest.raises(chunkwise.InvalidInput, match="page 1 has not been staged"):
        post(db, f"{own}/commit", load=load, pages=2)
    post(db, f"{own}/stage", [{"n": 11}], load=load, page=1)
    with closing((api := Api(shared_cluster)).connection):
        assert "is not known" in api.failure("POST", f"{other}/commit?load={load}&pages=3")[2]
    post(db, f"{other}/abandon", load=load)
    assert numbers_in(db, numbers.name) == [1, 2] and post(db, f"{other}/scan")["rows"] == []
    post(db, f"{own}/commit", load=load, pages=3)
    assert numbers_in(db, numbers.name) == [1, 2, 10, 11, 12]


def test_a_read_at_a_snapshot_never_reaches_a_later_table_of_the_name(db, table, numbers):
    old = table(COLUMNS, "n")
    snapshot = old.write([{"n": n} for n in range(70_000)]).snapshot
    scan = old.scan()
    next(scan)
    db.drop_table(old.name)
    new = db.create_table(old.name, COLUMNS, "n")
    new.write([{"n": 5}])
    reads = [
        lambda: list(scan),
        lambda: old.get(5, snapshot=snapshot),
        old.submit(lambda records: len(records), snapshot=snapshot).result,
        numbers.submit(lambda t, other: len(other), {"other": new}, snapshot=snapshot).result,
        lambda: post(db, f"/v1/tables/{old.name}/scan", snapshot=snapshot),
    ]
    for read in reads:
        with pytest.raises(chunkwise.InvalidInput, match="dropped"):
            read()


def test_an_old_handle_follows_its_name_only_where_that_is_safe(db, table):
    columns = {"x": "int", "y": "int", "at": "timestamp?"}
    old = table(columns, ["x", "y"])
    db.drop_table(old.name)
    db.create_table(old.name, columns, ["x", "y"])
    with pytest.raises(chunkwise.InvalidInput, match="made anew"):
        old.set_retention("at", timedelta(seconds=1))
    old.write([{"x": 1, "y": 2}])
    assert old.get((1, 2)).x == 1
    db.drop_table(old.name)
    db.create_table(old.name, columns, ["y", "x"]).write([{"x": 2, "y": 1}])
    for call in lambda: old.get({"x": 1, "y": 2}), lambda: old.delete([(2, 1)]):
        with pytest.raises(chunkwise.InvalidInput, match="made anew"):
            call()


def test_a_scan_keeps_its_columns_when_one_is_added(table):
    made = table(COLUMNS, "n", [{"n": n} for n in range(70_000)])
    scan = made.scan()
    made.add_column("note", "str")
    assert {tuple(record) for record in scan} == {("n",)}
