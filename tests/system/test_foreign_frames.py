"""Each type of Polars and of DuckDB loads as the values that it holds, or is refused by name."""

import itertools
import json
import uuid
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal

import pytest

import chunkwise
from chunkwise import foreign_frames

pyarrow, polars, duckdb = map(pytest.importorskip, ["pyarrow", "polars", "duckdb"])

_names = (f"foreign{number}" for number in itertools.count())
ID, NOON = uuid.uuid5(uuid.NAMESPACE_OID, "a"), datetime(2026, 1, 2, 12, 0, 0, 1000, UTC)
REFUSED = object()


def check(db, source, wanted, **types):
    """Its column `v` has one value and then a None."""
    if wanted is REFUSED:
        for given in {}, {"v": "str?"}, {"v": "bytes?"}, {"v": "int?"}:
            with pytest.raises(chunkwise.InvalidInput, match="column 'v'"):
                db.load(next(_names), source, "id", types=given)
        return
    is_nested = isinstance(wanted, list | dict)
    table = db.load(next(_names), source, "id", types={"v": "str?"} if is_nested else {})
    for send in lambda source: None, table.write, table.update, table.load:
        send(source)
        got, missing = [record.v for record in table.scan()]
        got = json.loads(got) if is_nested else got
        assert (got, type(got), missing) == (wanted, type(wanted), None)
        table.write([{"id": 0}])


def whole_numbers(bits):
    return {f"Int{bits}": -(2 ** (bits - 1)), f"UInt{bits}": 2**bits - 1}


SAME = whole_numbers(8) | whole_numbers(16) | whole_numbers(32) | {"Int64": -(2**63)}
SAME |= {
    "UInt64": 2**63 - 1,
    "Float16": 0.5,
    "Float32": 2.0**-100,
    "Float64": 0.1,
    "Null": None,
}
SAME |= {"Boolean": True, "String": "é" * 20, "Categorical": "a", "Binary": b"\xff\0"}
POLARS = [(getattr(polars, name), value, value) for name, value in SAME.items()] + [
    *((getattr(polars, name), n, Decimal(n)) for name, n in whole_numbers(128).items()),
    (polars.UInt64, 2**64 - 1, REFUSED),
    (polars.Decimal(38, 2), Decimal("9" * 36 + ".50"), Decimal("9" * 36 + ".50")),
    (polars.Enum(["a", "b"]), "b", "b"),
    (polars.Date, date(2026, 1, 2), "2026-01-02"),
    *((polars.Datetime(unit, "Asia/Tokyo"), NOON, NOON) for unit in ("ms", "us", "ns")),
    (polars.Datetime("ns"), 1, REFUSED),
    (polars.Time, time(1), REFUSED),
    (polars.Duration, timedelta(1), REFUSED),
    (polars.Object, ID, str(ID)),
    (polars.Object, 2**200, REFUSED),
    (polars.List(polars.Categorical), ["a", None], ["a", None]),
    (polars.List(polars.Int128), [1], REFUSED),
    (polars.Array(polars.Int8, 2), [1, 2], [1, 2]),
    (polars.Struct({"a": polars.Decimal(5, 2)}), {"a": Decimal("1.50")}, {"a": "1.50"}),
    (polars.Extension("our.cents", polars.Int64), 1, REFUSED),
]


@pytest.mark.parametrize("kind, value, wanted", POLARS, ids=[str(each[0]) for each in POLARS])
def test_a_type_of_polars(db, kind, value, wanted):
    frame = polars.DataFrame({"id": [0, 1], "v": polars.Series([value, None], dtype=kind)})
    check(db, frame, wanted)


def test_no_type_of_polars_is_left_out():
    kinds = {kind for kind in vars(polars).values() if isinstance(kind, type)}
    kinds = {kind for kind in kinds if issubclass(kind, polars.DataType)}
    abstract = {polars.DataType, polars.BaseExtension, polars.Unknown}
    assert kinds - abstract == {kind.base_type() for kind, _, _ in POLARS}


DUCKDB = {
    "true": True,
    **{f"(-128)::{kind}": -128 for kind in ("tinyint", "smallint", "integer", "bigint")},
    **{f"255::{kind}": 255 for kind in ("utinyint", "usmallint", "uinteger", "ubigint")},
    f"{2**64 - 1}::ubigint": REFUSED,
    f"{2**127 - 1}::hugeint": Decimal(2**127 - 1),
    f"'{2**128 - 1}'::uhugeint": Decimal(2**128 - 1),
    f"['{2**128 - 1}'::uhugeint]": REFUSED,
    "5::bignum": REFUSED,
    "0.5::float": 0.5,
    "0.1::double": 0.1,
    "1.50::decimal(4, 2)": Decimal("1.50"),
    "'é'": "é",
    "'[1]'::json": "[1]",
    "'b'::enum('a', 'b')": "b",
    f"'{ID}'::uuid": str(ID),
    r"'\xFF'::blob": b"\xff",
    "'101'::bit": REFUSED,
    "date '2026-01-02'": "2026-01-02",
    "'infinity'::date": REFUSED,
    **{f"'{NOON}'::timestamp{kind}": NOON for kind in ("", "_ms", "_ns", "tz")},
    "'2026-01-02 12:00:00'::timestamp_s": NOON.replace(microsecond=0),
    **{f"'-infinity'::timestamp{kind}": REFUSED for kind in ("", "_s", "_ms", "_ns", "tz")},
    **{f"'01:00:00'::{kind}": REFUSED for kind in ("time", "timetz", "time_ns")},
    "interval 1 day": REFUSED,
    "[1, null]": [1, None],
    "[1, 2]::int[2]": [1, 2],
    "{'a': [date '2026-01-02']}": {"a": ["2026-01-02"]},
    "{'a': '101'::bit}": REFUSED,
    "map {'a': 1}": [["a", 1]],
    "union_value(a := 1)": REFUSED,
    "1::variant": REFUSED,
}


@pytest.mark.parametrize("lossless", [False, True])
@pytest.mark.parametrize("value", DUCKDB)
def test_a_type_of_duckdb(db, value, lossless):
    sql = duckdb.connect(config={"arrow_lossless_conversion": lossless, "threads": 1})
    relation = sql.sql(f"select 0 as id, {value} as v union all select 1, null")
    check(db, relation, DUCKDB[value])


def test_no_type_of_duckdb_is_left_out():
    sql = duckdb.connect()
    tried = {kind.id for kind in sql.sql(f"select {', '.join(DUCKDB)}").types}
    assert {kind.id for kind in sql.sql("from test_all_types()").types} <= tried


def test_nested_bools_are_right_or_refused(db):
    query = "select 0 as id, [true, false, true] as v union all select 1, null"
    check(db, duckdb.connect().sql(query), [True, False, True])
    check(db, duckdb.connect(config={"arrow_lossless_conversion": True}).sql(query), REFUSED)


def test_a_column_of_polars_names_the_keys_to_delete(numbers):
    assert numbers.delete(polars.Series([1])).records == 1 and len(numbers) == 1


def test_a_list_of_sums_loads(db):
    query = "select 0 as id, [sum(2)] as v union all select 1, null"
    check(db, duckdb.connect().sql(query), ["2"])


def test_a_type_that_arrow_only_passes_on_is_refused(db):
    sql = duckdb.connect(config={"arrow_lossless_conversion": True})
    check(db, pyarrow.table(sql.sql("select 1 as id, '101'::bit as v")), REFUSED)


def test_a_nested_time_of_day_is_not_cut(db):
    times = pyarrow.array([[1001]], pyarrow.list_(pyarrow.time64("ns")))
    check(db, pyarrow.table({"id": [1], "v": times}), REFUSED)


def test_uuids_in_dicts_are_text(db):
    assert db.load(next(_names), [{"id": ID}], "id").get(ID) == {"id": str(ID)}


def test_a_relation_that_was_fetched_from_loads_whole(db):
    relation = duckdb.connect().sql('select range as id, 1 as "é" from range(5000)')
    relation.fetchmany(5)
    assert len(db.load(next(_names), relation, "id")) == 5000


@pytest.mark.parametrize("how", ["inner", "left", "right", "outer"])
def test_a_join_keeps_its_columns_apart(db, how):
    sql = duckdb.connect()
    one = sql.sql("select 1 as id, 10 as amount").set_alias("one")
    other = sql.sql("select 1 as id, 700::hugeint as credit, 5 as fee").set_alias("other")
    for joined in one.join(other, "id", how), one.join(other, "id", how).order("id").limit(5):
        got = db.load(next(_names), joined, "id").get(1)
        assert got == {"id": 1, "amount": 10, "credit": 700, "fee": 5}


def test_a_relation_has_the_columns_that_its_table_has_now(db):
    sql = duckdb.connect()
    sql.execute("create table s as select 1 as id, 2 as a, 3 as b")
    relation = sql.table("s")
    sql.execute("create or replace table s as select 1 as id, 3 as b, 2 as a, 4 as c")
    assert db.load(next(_names), relation, "id").get(1) == {"id": 1, "a": 2, "b": 3, "c": 4}


def test_a_relation_is_computed_once(db):
    sql = duckdb.connect()
    sql.execute("create sequence ids")
    table = db.load(next(_names), sql.sql("select nextval('ids') as id from range(3)"), "id")
    assert [record.id for record in table.scan()] == [1, 2, 3]


def test_a_stream_is_not_held_in_memory(db, monkeypatch):
    monkeypatch.setattr(foreign_frames, "PART_BYTES", 1 << 18)
    schema, held = pyarrow.schema({"id": "int64", "note": "string"}), []

    def batches():
        for start in range(0, 10_000, 100):
            held.append(pyarrow.total_allocated_bytes())
            notes = [None if start == 9900 else "x" * 1000] * 100
            yield pyarrow.record_batch([range(start, start + 100), notes], schema=schema)

    table = db.load(next(_names), pyarrow.RecordBatchReader.from_batches(schema, batches()), "id")
    assert (len(table), table.columns["note"]) == (10_000, "str?")
    assert max(held) - held[0] < 2 << 20


@pytest.mark.parametrize("count", [0, 5])
def test_the_batches_of_a_lazy_frame_load(db, count):
    lazy = polars.LazyFrame({"id": range(5), "v": ["a"] * 5}).filter(polars.col("id") < count)
    table = db.load(next(_names), lazy.collect_batches(chunk_size=2), "id")
    assert list(table.scan()) == [{"id": n, "v": "a"} for n in range(count)]


def test_a_stream_that_fails_loads_nothing(db, numbers):
    query = "select if(range < 300000, range, error('broken')) as n from range(400000)"
    with pytest.raises(chunkwise.InvalidInput, match="broken"):
        numbers.load(duckdb.connect().sql(query))
    assert len(numbers) == 2


def test_an_earlier_pyarrow_is_named(numbers, monkeypatch):
    monkeypatch.setattr(pyarrow, "__version__", "17.0.0")
    with pytest.raises(chunkwise.InvalidInput, match="pyarrow 18 or later"):
        numbers.write(polars.DataFrame({"n": [3]}))
