"""`update` and `save(mode="update")` set some columns of the records that exist."""

import json
import threading
import time
import weakref
from datetime import timedelta

import pytest
from local_cluster import wait_until
from test_http import Api

import chunkwise

COLUMNS = {"account": "int", "n": "int", "usd": "float", "note": "str?", "label": "bool?"}
KEY = ("account", "n")


def rows(count):
    return [
        {"account": i // 4, "n": i % 4, "usd": i / 2, "note": f"n{i}", "label": None}
        for i in range(count)
    ]


def contents(table, **options):
    return [dict(record) for record in table.scan(**options)]


def labels(txns):
    return {(t.account, t.n): {"label": t.usd > 10} for t in txns}


def count_labels(txns):
    return sum(1 for t in txns if t.label)


def test_an_update_sets_only_its_columns_and_makes_no_record(table):
    txns = table(COLUMNS, KEY, expected := rows(8))
    before = txns.delete([(1, 3)]).snapshot
    ack = txns.update([{"account": a, "n": 3, "label": True, "note": None} for a in (0, 1, 7)])
    assert ack.records == 3
    expected[3] |= {"label": True, "note": None}
    assert contents(txns) == contents(txns, snapshot=ack.snapshot) == expected[:7]
    assert contents(txns, snapshot=before) == rows(7)
    assert txns.run(count_labels) == 1


@pytest.mark.parametrize(
    "given, complaint",
    [
        ([{"account": 0, "n": 0}], "needs a column to set"),
        ([{"account": 0, "label": True}], "key column 'n' is missing"),
        ([{"account": 0, "n": 0, "colour": 1}], "colour"),
        ([{"account": 0, "n": 0, "usd": None}], "usd"),
        ([{"account": 0, "n": 0, "label": "maybe"}], "label"),
        ([{"account": 0, "n": 0, "label": True}, {"account": 0, "n": 1}], "only some records"),
        (
            [{"account": 0, "n": 0, "usd": 1.0}, {"account": 0, "n": 1, "usd": 1.0, "note": "x"}],
            "only some records name the column 'note'",
        ),
    ],
)
def test_a_bad_update_is_refused_and_changes_nothing(shared_cluster, table, given, complaint):
    txns = table(COLUMNS, KEY, rows(4))
    with pytest.raises(chunkwise.InvalidInput, match=complaint):
        txns.update(given)
    _, code, message = Api(shared_cluster).failure("POST", f"/v1/tables/{txns.name}/update", given)
    assert code == "InvalidInput" and complaint in message
    assert contents(txns) == rows(4)


def test_a_repeated_update_is_applied_once(shared_cluster, table):
    txns = table(COLUMNS, KEY, rows(1))
    target = f"/v1/tables/{txns.name}/update?writer=4711&sequence=1"
    first = Api(shared_cluster, 0).post(target, [{"account": 0, "n": 0, "note": "first"}])
    txns.update({"account": 0, "n": 0, "note": "second"})
    assert Api(shared_cluster, 1).post(target, [{"account": 0, "n": 0, "note": "first"}]) == first
    assert txns.get((0, 0)).note == "second"


def test_a_large_update_and_a_frame_go_as_one_load(table, monkeypatch):
    pandas = pytest.importorskip("pandas")
    monkeypatch.setattr("chunkwise.table.BATCH_RECORDS", 100)
    txns = table(COLUMNS, KEY, rows(5000))
    frame = pandas.DataFrame(rows(6000)).set_index(list(KEY))[["usd"]] * 2
    ack = txns.update(frame)
    assert contents(txns) == [row | {"usd": row["usd"] * 2} for row in rows(5000)]
    assert contents(txns, snapshot=ack.snapshot - 1) == rows(5000)


@pytest.mark.parametrize("suffix", ["csv", "jsonl", "parquet"])
def test_files_update_from_python_and_the_command_line(shared_cluster, table, tmp_path, suffix):
    txns = table(COLUMNS, KEY, expected := rows(4))
    given = [{"n": 1, "note": "late", "account": 0}, {"n": 2, "note": None, "account": 0}]
    path = tmp_path / f"notes.{suffix}"
    if suffix == "parquet":
        pytest.importorskip("pyarrow")
        pytest.importorskip("pandas").DataFrame(given).to_parquet(path)
    else:
        lines = (
            map(json.dumps, given) if suffix == "jsonl" else ["n,note,account", "1,late,0", "2,,0"]
        )
        path.write_text("\n".join(lines) + "\n")
        assert "applied 2 updates" in shared_cluster.command("update", txns.name, path).stdout
        assert "no table" in shared_cluster.command("update", "nowhere", path, check=False).stderr
    assert txns.update(path).records == 2
    expected[1]["note"], expected[2]["note"] = "late", None
    assert contents(txns) == expected


def test_a_save_updates_what_exists_at_its_commit(db, table):
    txns = table(COLUMNS, KEY, expected := rows(40))
    read = txns.write([expected[0]]).snapshot
    txns.delete([(0, 1)])
    expected[30]["note"] = "corrected"
    txns.write([expected[30]])
    assert txns.save(labels, to=txns.name, mode="update", snapshot=read) == 40
    del expected[1]
    assert contents(txns) == [row | {"label": row["usd"] > 10} for row in expected]
    with pytest.raises(chunkwise.InvalidInput, match="no table 'nowhere' to update"):
        txns.save(labels, to="nowhere", mode="update")
    with pytest.raises(chunkwise.InvalidInput, match="needs a column to set"):
        txns.save(lambda ts: {(t.account, t.n) for t in ts}, to=txns.name, mode="update")


def test_back_fills_lose_no_write_and_bring_back_no_record(start_cluster):
    cluster = start_cluster(range_bytes=64 << 10, flush_interval="300ms", snapshot_retention="2s")
    txns = cluster.connect().create_table("txns", COLUMNS, KEY)
    txns.load(rows(8000))
    done, stop = [], threading.Event()

    def change():
        while not stop.is_set() and (account := len(done)) < 2000:
            txns.write([{"account": account, "n": 0, "usd": 99.0, "note": "new"}])
            txns.delete([(account, 1)])
            done.append(account)

    writer = threading.Thread(target=change)
    writer.start()
    for _ in range(5):
        txns.save(labels, to="txns", mode="update")
    stop.set()
    writer.join()
    txns.save(labels, to="txns", mode="update")
    cluster.kill_all()
    cluster.up()
    expected = [row for row in rows(8000) if row["account"] >= len(done) or row["n"] != 1]
    for row in expected:
        row |= {"usd": 99.0, "note": "new"} if row["account"] < len(done) and not row["n"] else {}
        row["label"] = row["usd"] > 10
    assert done and contents(txns) == expected


def test_an_update_does_not_bring_back_an_expired_record(table):
    now = int(time.time())
    events = table(
        {"id": "int", "at": "int"}, "id", [{"id": 1, "at": now - 9000}, {"id": 2, "at": now}]
    )
    events.set_retention("at", timedelta(hours=1), unit="s")
    wait_until(lambda: events.get(1) is None)
    events.update([{"id": 1, "at": now + 1}, {"id": 2, "at": now + 1}])
    assert contents(events) == [{"id": 2, "at": now + 1}]


def test_an_update_needs_the_write_right_and_is_audited_without_its_records(
    shared_cluster, db, table
):
    txns = table(COLUMNS, KEY, rows(1))
    token = db.users.add("labeller")
    db.users.grant("labeller", "read", txns.name)
    with chunkwise.connect(shared_cluster.folder, token=token) as theirs:
        with pytest.raises(chunkwise.Denied):
            theirs.table(txns.name).update([{"account": 0, "n": 0, "note": "private"}])
    ack = txns.update([{"account": 0, "n": 0, "note": "private"}])
    events = [event for event in db.audit(table=txns.name) if event.action.endswith("/update")]
    assert [event.status for event in events] == [200, 403]
    assert events[0].snapshot == ack.snapshot and "private" not in str(events)


def test_an_update_takes_the_option_that_it_asks_for(shared_cluster, table, tmp_path):
    made, file = table({"id": "int", "month": "int?"}, "id", [{"id": 1}]), tmp_path / "a.csv"
    file.write_text("id,month\n1,07\n")
    with pytest.raises(chunkwise.InvalidInput, match="--type month=int"):
        made.update(file)
    shared_cluster.command("update", made.name, file, "--type", "month=int")
    assert made.get(1).month == 7
    file.write_text("id,month\n1,08\n")
    made.update(file, types={"month": "int"})
    assert made.get(1).month == 8


def test_an_update_takes_a_generators_rows_in_parts(table, monkeypatch):
    class Note(str):
        pass

    def notes(word, *more):
        alive = weakref.WeakSet()
        for i in range(200):
            alive.add(note := Note(f"{word}{i}"))
            assert len(alive) < 100
            yield {"id": i, "note": note}
        yield from more

    monkeypatch.setattr("chunkwise.table.BATCH_RECORDS", 10)
    made = table({"id": "int", "note": "str?"}, "id", [{"id": 0}, {"id": 199}])
    assert made.update(notes("a")).records == 200
    with pytest.raises(chunkwise.InvalidInput, match="record 201: only some"):
        made.update(notes("b", {"id": 0}))
    with pytest.raises(chunkwise.InvalidInput, match="record 201: 5"):
        made.update(notes("b", {"id": 0, "note": 5}))
    assert [record.note for record in made.scan()] == ["a0", "a199"]
