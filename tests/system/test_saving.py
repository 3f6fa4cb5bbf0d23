"""A saved result is whole, whatever becomes of the node that drives its job."""

import collections
import dataclasses
import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from datetime import UTC, date, datetime
from decimal import Decimal
from zoneinfo import ZoneInfo

import pytest
from ledgers import probe, transport_to
from local_cluster import wait_until

import chunkwise
from chunkwise.transport import Attempt, Request, Transport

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
        while not saving.done() and not probe(cluster, "jobs.draft_made", [driver]):
            pass
        getattr(cluster, fault)(driver)
        assert saving.result() == SIZE
    assert probe(cluster, "jobs.draft_made", list({0, 1, 2} - {driver})) == 1
    if fault == "pause":
        cluster.resume(driver)
        wait_until(lambda: not is_driving(driver), what="the first attempt to end")
    assert db.table("saved").run(count_doubles) == SIZE


def test_only_an_attempt_of_the_same_request_gets_its_outcome(shared_cluster, db, numbers):
    name = f"{numbers.name}_saved"

    def save(attempt, value, token=shared_cluster.token):
        job = {"source": f"def f(t): return [{value}]", "function": "f", "save_as": {"table": name}}
        request = Request("POST", f"/v1/tables/{numbers.name}/jobs", json.dumps(job).encode())
        request.headers["Chunkwise-Attempt"] = attempt
        once = Attempt(shared_cluster.nodes[0]["address"], share=10, remaining=10)
        with closing(Transport(lambda: [once.address], token, None)) as via:
            return json.loads(via.send(once, request)[0]).get("error", {}).get("message", "saved")

    assert save("7.0", 2) == save("7.2", 2) == save("7.1", 2) == "saved"
    reader = db.users.add(f"reader_{name}")
    for table in numbers.name, name:
        db.users.grant(f"reader_{name}", "read", table)
    for attempt in ["7.1", 9], ["7.3", 9], ["8.3", 2], ["7.3", 2, reader]:
        assert "already exists" in save(*attempt)
    with pytest.raises(chunkwise.InvalidInput, match="CALL.NUMBER"):
        save("x", 9)
    assert [record.value for record in db.table(name).scan()] == [2]


def returned(records, value):
    return value


def saver(db, numbers):
    name = f"{numbers.name}_alerts"

    def save(value, **options):
        assert numbers.save(returned, {"value": value}, to=name, **options) == len(value)
        return [tuple(record.values()) for record in db.table(name).scan()]

    return name, save


def test_replacing_and_appending_take_one_snapshot(db, numbers):
    name, save = saver(db, numbers)
    assert save({1: 0.5, 2: 1.5}, mode="replace") == [(1, 0.5), (2, 1.5)]
    before = db.table(name).submit(lambda records: len(records)).receipt["snapshot"]
    assert save({2: 7, 3: None}, mode="replace") == [(2, 7.0), (3, None)]
    after = db.table(name).submit(lambda records: len(records)).receipt["snapshot"]
    states = {
        tuple(r.key for r in db.table(name).scan(snapshot=s)) for s in range(before, after + 1)
    }
    assert states == {(1, 2), (2, 3)}
    assert save({3: 1.0, 4: 2.0}, mode="append") == [(2, 7.0), (3, 1.0), (4, 2.0)]
    assert len(save({}, mode="append")) == 3
    for value, why in [({5: "x"}, "'value' is str"), ({5: (1, 2)}, "no column 'value1'")]:
        with pytest.raises(chunkwise.InvalidInput, match=why):
            save(value, mode="replace")
    with pytest.raises(chunkwise.InvalidInput, match="already exists"):
        save({5: 1.0})
    assert len(list(db.table(name).scan())) == 3 and save({}, mode="replace") == []


def test_a_daily_list_that_starts_empty(db, numbers):
    _, save = saver(db, numbers)
    assert save([], mode="append", key="id") == []
    first = [{"id": 1, "day": date(2026, 1, 2), "usd": 0}]
    first += [{"id": 2, "day": date(2026, 1, 2), "usd": Decimal("1.50")}]
    saved = [(1, "2026-01-02", Decimal(0)), (2, "2026-01-02", Decimal("1.50"))]
    assert repr(save(first, mode="append", key="id")) == repr(saved)
    later = [{"usd": 3, "day": date(1, 2, 3), "id": 0}]
    assert save(later, mode="append") == [(0, "0001-02-03", 3), *saved]
    with pytest.raises(chunkwise.InvalidInput, match="needs a key"):
        numbers.save(returned, {"value": [1]}, to="never", mode="append")


def test_fields_go_by_their_names(db, numbers):
    name, save = saver(db, numbers)
    value = {1: {"web": 1, "pos": 2}, 2: {"pos": 3, "web": 4}}
    assert save(value, columns=["id", "pos", "web"]) == [(1, 2, 1), (2, 3, 4)]
    assert list(db.table(name).columns) == ["id", "pos", "web"]
    for mode in "append", "update", "replace":
        value = {1: {"web": len(mode), "pos": 0}, 2: {"pos": 5, "web": 6}}
        saved = save(value, mode=mode, columns=["id", "pos", "web"])
        assert saved == [(1, 0, len(mode)), (2, 5, 6)]
    for value in {1: {"web": 1, "atm": 2}}, {1: {"id": 1, "web": 2}}:
        with pytest.raises(chunkwise.InvalidInput, match="would give the name .* list the names"):
            save(value, mode="append", columns=["id", "pos", "web"])
    with pytest.raises(chunkwise.InvalidInput, match=r"one has \['web'\], and another \['pos'\]"):
        save({1: {"web": 1}, 2: {"pos": 2}}, mode="append")
    assert save({1: {"a": 7, "b": 8}}, mode="replace", columns=["id", "pos", "web"]) == [(1, 7, 8)]


def test_a_new_table_takes_none_later(db, numbers):
    name, save = saver(db, numbers)
    save({1: 2})
    assert dict(db.table(name).columns) == {"key": "int", "value": "int?"}
    assert save({1: None}, mode="replace") == [(1, None)]


def test_a_decimal_column_takes_text_as_in_a_write(db, numbers):
    name, save = saver(db, numbers)
    with pytest.raises(chunkwise.InvalidInput, match="would hold both"):
        save({1: "1.50", 2: Decimal(2)})
    db.create_table(name, {"key": "decimal", "value": "decimal"}, "key")
    saved = save({"1": "1.50", 2: Decimal(2), 3: 4}, mode="replace")
    assert [(str(key), str(value)) for key, value in saved] == [
        ("1", "1.50"),
        ("2", "2"),
        ("3", "4"),
    ]
    for value, why in [({1: "much"}, "'much' is not a decimal"), ({"1": 1, "1.0": 2}, "have the")]:
        with pytest.raises(chunkwise.InvalidInput, match=why):
            save(value, mode="replace")


def test_a_date_is_midnight_among_times_and_in_a_column_of_them(db, numbers):
    _, save = saver(db, numbers)
    day, midnight = date(1969, 1, 2), datetime(1969, 1, 2, tzinfo=UTC)
    at = datetime(1969, 1, 2, 1, tzinfo=ZoneInfo("Europe/Berlin"))
    assert save({1: day, 2: at, 3: day}) == [(n, midnight) for n in (1, 2, 3)]
    assert save({4: day}, mode="replace") == [(4, midnight)]


def test_saved_dates_meet_loaded_ones(db, load, table):
    times = [{"at": datetime(2026, 3, 16 + n % 2, n % 24, n // 24)} for n in range(1000)]
    events = table({"at": "timestamp"}, "at", times)

    def by_day(events):
        counts = {}
        for each in events:
            counts[each.at.date()] = counts.get(each.at.date(), 0) + 1
        return counts

    events.save(by_day, to=f"{events.name}_days")
    saved = [tuple(record.values()) for record in db.table(f"{events.name}_days").scan()]
    assert saved == load("day,n\n16.03.2026,500\n17.03.2026,500\n", "--key day")


def test_replacing_needs_the_right_to_write(db, shared_cluster, numbers):
    user = f"saver_of_{numbers.name}"
    token = db.users.add(user)
    db.users.grant(user, "read", numbers.name)
    with chunkwise.connect(shared_cluster.folder, token=token) as limited:
        with pytest.raises(chunkwise.Denied, match="may not write"):
            limited.table(numbers.name).save(
                returned, {"value": {}}, to=numbers.name, mode="replace"
            )
    assert len(list(numbers.scan())) == 2


Line = collections.namedtuple("Line", "n text")


@dataclasses.dataclass
class Open:
    text: str
    rate: float


def result_of_shape(rows, shape):
    if shape == "tuples":
        return [(r.n, r.text if r.n > 2000 else None, r.n / 2, r.n % 2 == 0, r.n) for r in rows]
    if shape == "blanks":
        return [(r.text, None if r.n >= 0 else r.text) for r in rows]
    if shape == "named":
        return [Line(r.n, r.text) for r in rows][100:2900]
    if shape == "records":
        return [r for r in rows if r.n % 7]
    if shape == "ranked":
        return sorted([r for r in rows for _ in range(r.n % 3)], key=lambda r: -r.n % 11)
    if shape == "fields":
        return [{"text": r.text, "half": r.n / 2 if r.n > 5 else None, "n": r.n} for r in rows]
    if shape == "mixed":
        return [(r.n / 2 if r.n % 3 else r.n, r.at.date(), r.fee or 0, r.at) for r in rows]
    if shape == "objects":
        return [Open(r.text, r.rate) for r in rows]
    if shape == "lists":
        return {r.text: [r.n, r.text] for r in rows}
    if shape == "dict":
        return {(r.n % 1000, r.text): Decimal(r.n) / 4 for r in rows}
    return {r.text for r in rows}


def test_a_held_result_is_saved_as_one_in_the_driver_is(start_cluster):
    columns = {"n": "int", "text": "str", "fee": "decimal?", "rate": "float?", "at": "timestamp"}
    saved = []
    for hold_above in (10, 1 << 20):
        db = start_cluster(1, hold_above=hold_above).connect()
        rows = db.create_table("rows", columns, "n")
        rows.write(
            [
                {
                    "n": n,
                    "text": f"é{n % 700}",
                    "fee": Decimal(n) / 8 if n % 5 == 4 else None,
                    "rate": n / 3,
                    "at": datetime(2026, 1, 1 + n % 9, tzinfo=UTC),
                }
                for n in range(3000)
            ]
        )
        tables = []
        for shape in (
            "tuples",
            "blanks",
            "named",
            "records",
            "ranked",
            "fields",
            "mixed",
            "objects",
            "lists",
            "dict",
            "set",
        ):
            for mode in ("create", "replace"):
                rows.save(result_of_shape, {"shape": shape}, to=f"{shape}_{mode}", mode=mode)
                tables.append(db.table(f"{shape}_{mode}"))
        saved.append([(table.columns, table.key, list(table.scan())) for table in tables])
    assert saved[0] == saved[1]


def rearranged(rows, way):
    items = [(r.n * 7919 % 1009, r.n) for r in rows if r.n % 5]
    if way == "sorted as built":
        return sorted((r.n * 7919 % 1009, r.text) for r in rows)
    if way == "sorted by a key":
        return sorted(items, key=lambda item: -item[0])
    if way == "sorted in place":
        items.sort(reverse=True)
        return items
    if way == "entries":
        return sorted({r.text: r.n % 13 for r in rows}.items(), key=lambda entry: entry[1])
    if way == "members":
        return sorted({-r.n for r in rows})
    if way == "most common":
        return collections.Counter(r.n * r.n % 1009 for r in rows).most_common()
    if way == "backwards":
        return items[::-1]
    if way == "reversed":
        return list(reversed(sorted(items)))
    if way == "a slice":
        return sorted(items)[100:-100]
    if way == "a copy":
        return sorted(items).copy()
    if way == "a column":
        _, numbers = zip(*sorted(items))
        return list(numbers)
    if way == "a tuple":
        return tuple(sorted(items))
    items = sorted(items)
    items.append((-1, -1))
    return items


WAYS = """sorted as built, sorted by a key, sorted in place, entries, members, most common,
backwards, reversed, a slice, a copy, a column, a tuple, appended to"""


def test_a_rearranged_list_is_saved_in_its_new_order(start_cluster):
    db = start_cluster(2, hold_above=10).connect()
    rows = db.create_table("rows", {"n": "int", "text": "str"}, "n")
    rows.load({"n": n, "text": f"text {n * 31 % 5000}"} for n in range(5000))
    records, wrong = list(rows.scan()), []
    for number, way in enumerate(way.strip() for way in WAYS.split(",")):
        rows.save(rearranged, {"way": way}, to=f"saved{number}")
        items = (i if type(i) is tuple else (i,) for i in rearranged(records, way))
        saved = [tuple(record.values()) for record in db.table(f"saved{number}").scan()]
        if saved != [(position, *item) for position, item in enumerate(items)]:
            wrong.append(way)
    assert not wrong


def features(rows, keys):
    return [{"text": r.text * 40, "id": r.n * 7919 % keys, "big": r.n} for r in rows]


def with_a_huge_int(rows):
    return [(r.n, r.n / 2 if r.n else 2**53 + 1) for r in rows]


def test_the_nodes_save_a_held_result_whole_or_not_at_all(start_cluster):
    size = 60_000
    cluster = start_cluster(3, hold_above=10)
    db = cluster.connect()
    rows = db.create_table("rows", {"n": "int", "text": "str"}, "n")
    rows.load({"n": n, "text": f"text {n:05}"} for n in range(size))
    with pytest.raises(chunkwise.InvalidInput, match=f"{size - 7} of its {size} entries have the"):
        rows.save(features, {"keys": 7}, to="saved", key="id")
    with pytest.raises(chunkwise.InvalidInput, match="is among floats, and is not one"):
        rows.save(with_a_huge_int, to="saved")
    assert [table.name for table in db.tables()] == ["rows"]

    before = probe(cluster, "jobs.rows_staged_in_place", range(3))
    assert rows.save(features, {"keys": size}, to="saved", key="id") == size
    assert probe(cluster, "jobs.rows_staged_in_place", range(3)) > before + 1
    assert rows.save(features, {"keys": size}, to="numbered") == size
    wanted = features(list(rows.scan()), size)
    assert [dict(r) for r in db.table("saved").scan()] == sorted(wanted, key=lambda r: r["id"])
    assert [(r.position, r.big) for r in db.table("numbered").scan()] == [
        (n, n) for n in range(size)
    ]
