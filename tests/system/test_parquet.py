"""What a Parquet file says about its own values is heeded: checksums, counts and calendars.
Spark's and Hive's output loads as it is."""

import itertools
import json
import uuid
from datetime import UTC, date, datetime, timedelta

import pytest

import chunkwise
from chunkwise.export import export

pyarrow, parquet = pytest.importorskip("pyarrow"), pytest.importorskip("pyarrow.parquet")

_names = (f"parquet{number}" for number in itertools.count())
PLAIN = {"compression": "none", "write_statistics": False, "use_dictionary": False}


def flip(file, place, bits):
    data = bytearray(file.read_bytes())
    data[place] ^= bits
    file.write_bytes(data)


def test_a_damaged_page_loads_nothing(db, table, tmp_path):
    file, records = tmp_path / "a.parquet", pyarrow.table({"id": [1, 2], "cents": [1250, 128407]})
    parquet.write_table(records, file, write_page_checksum=True, **PLAIN)
    assert db.load(next(_names), file, "id").get(2).cents == 128407
    flip(file, file.read_bytes().index((128407).to_bytes(8, "little")) + 1, 4)
    existing = table({"id": "int", "cents": "int"}, "id")
    for name in next(_names), existing.name:
        with pytest.raises(chunkwise.InvalidInput, match="a.parquet.*checksum"):
            db.load(name, file, "id")
    assert not list(existing.scan())


def test_an_export_has_checksums(db, table, tmp_path):
    file, value = tmp_path / "a.parquet", 0x1122334455667788
    export(table({"id": "int"}, "id", [{"id": value}]), file, None, None, False)
    flip(file, file.read_bytes().index(value.to_bytes(8, "little")), 1)
    with pytest.raises(chunkwise.InvalidInput, match="checksum"):
        db.load(next(_names), file, "id")


def test_no_damage_to_a_pages_header_leaves_rows_out(db, tmp_path):
    file, records = tmp_path / "a.parquet", pyarrow.table({"id": range(9)})
    paging = {"write_batch_size": 3, "data_page_size": 1, "write_page_checksum": True}
    for place, bits in (5, 2), (5, 8), (5, 16):  # The first page's type.
        parquet.write_table(records, file, **paging, **PLAIN)
        flip(file, place, bits)
        with pytest.raises(chunkwise.InvalidInput, match="cannot read .*a.parquet"):
            db.load(next(_names), file, "id")


def spark(version, *marks, zone=None):
    found = {"version": version, "timeZone": zone, **dict.fromkeys(marks, "")}
    return {f"org.apache.spark.{key}": value for key, value in found.items() if value is not None}


def written(tmp_path, kind, values, marks):
    """`values` are days from 1970. A time is at noon."""
    if kind == "date":
        array = pyarrow.array(values, "date32")
    else:
        counts = [None if day is None else (day * 24 + 12) * 3600 * 10**6 for day in values]
        array = pyarrow.array(counts, pyarrow.timestamp("us", "UTC" if kind == "time" else None))
    records = pyarrow.table({"id": range(len(values)), "v": array}, metadata=marks)
    file = tmp_path / "a.parquet"
    parquet.write_table(records, file, use_deprecated_int96_timestamps=kind == "int96")
    return file


def days(day, shift=0):
    return (day - date(1970, 1, 1)).days + shift


def loaded_days(db, file):
    return [record.v and str(record.v)[:10] for record in db.load(next(_names), file, "id").scan()]


# How many days later each date is in the Julian calendar.
JULIAN = {
    date(1, 1, 1): -2,
    date(100, 2, 28): -2,
    date(100, 3, 1): -1,
    date(400, 2, 29): 1,
    date(1000, 1, 1): 5,
    date(1499, 12, 31): 9,
    date(1582, 10, 4): 10,
    date(1582, 10, 15): 0,
    date(2026, 1, 31): 0,
}


@pytest.mark.parametrize(
    "kind, marks, is_old",
    [
        ("date", spark("3.5.5", "legacyDateTime"), True),
        ("date", spark("2.4.8"), True),
        ("time", spark("3.5.5", "legacyDateTime", zone="UTC"), True),
        ("int96", spark("3.5.5", "legacyINT96", zone="Etc/UTC"), True),
        ("date", spark("3.0.0", "legacyINT96"), False),
        ("int96", spark("3.5.5", "legacyDateTime"), False),
        ("local time", spark("3.5.5", "legacyDateTime", "legacyINT96"), False),
        ("date", {"writer.date.proleptic": "true"}, False),
        ("int96", {}, False),
    ],
)
def test_sparks_dates_load_as_spark_reads_them(db, tmp_path, kind, marks, is_old):
    stored = [days(day, shift * is_old) for day, shift in JULIAN.items()]
    file = written(tmp_path, kind, [*stored, None], marks)
    assert loaded_days(db, file) == [*map(str, JULIAN), None]


def test_a_time_of_the_old_calendar_keeps_its_hour(db, tmp_path):
    marks = spark("3.5.5", "legacyINT96", zone="UTC")
    file = written(tmp_path, "int96", [days(date(1000, 1, 1), 5)], marks)
    noon = datetime(1000, 1, 1, tzinfo=UTC) + timedelta(hours=12)
    assert db.load(next(_names), file, "id").get(0).v == noon


@pytest.mark.parametrize(
    "kind, marks, day",
    [
        ("date", spark("2.4.8"), days(date(1000, 2, 28), 6)),  # Its February 29th.
        ("time", spark("3.5.5", "legacyDateTime", zone="Europe/Paris"), days(date(1890, 1, 1))),
        ("int96", spark("3.0.3"), days(date(1890, 1, 1))),
        ("date", spark(None, "sql.parquet.row.metadata"), days(date(1000, 1, 1))),
        ("int96", {"writer.time.zone": "UTC"}, days(date(1000, 1, 1))),
    ],
)
def test_only_a_date_with_no_one_reading_is_refused(db, tmp_path, kind, marks, day):
    with pytest.raises(chunkwise.InvalidInput, match="column 'v' .*calendar"):
        db.load(next(_names), written(tmp_path, kind, [day], marks), "id")
    file = written(tmp_path, kind, [days(date(1900, 1, 1))], marks)
    assert loaded_days(db, file) == ["1900-01-01"]


def test_an_arrow_table_from_a_file_of_the_old_calendar(db, tmp_path):
    file = written(tmp_path, "date", [days(date(1000, 1, 1), 5), 0], spark("2.4.8"))
    arrow = parquet.read_table(file)
    with pytest.raises(chunkwise.InvalidInput, match="column 'v' .*calendar"):
        db.load(next(_names), arrow, "id")
    assert loaded_days(db, arrow[1:]) == ["1970-01-01"]
    assert loaded_days(db, arrow.replace_schema_metadata()) == ["1000-01-06", "1970-01-01"]


def sparks_folder(tmp_path, ending=".snappy.parquet"):
    for year in 2025, 2026:
        (folder := tmp_path / "_out" / f"year={year}").mkdir(parents=True)
        parquet.write_table(pyarrow.table({"id": [year - 2024]}), folder / f"part-0{ending}")
        (folder / f".part-0{ending}.crc").write_bytes(b"crc\0")
    (folder.parent / "_SUCCESS").touch()
    return folder.parent


@pytest.mark.parametrize("ending", [".snappy.parquet", ""])
def test_an_output_folder_loads_however_it_is_named(db, table, tmp_path, ending):
    folder, records = sparks_folder(tmp_path, ending), [(1, 2025), (2, 2026)]
    for named in [
        lambda: folder,
        lambda: str(folder),
        lambda: sorted(folder.iterdir()),
        lambda: folder.glob("*/part-*"),
        lambda: folder.rglob("*"),
    ]:
        existing = table({"id": "int", "year": "int"}, "id")
        assert existing.load(named()).records == 2
        for made in existing, db.load(next(_names), named(), "id"):
            assert [tuple(record.values()) for record in made.scan()] == records


@pytest.mark.parametrize("other", ["_delta_log/0.json", "_temporary/0/a.parquet", "_committed_1"])
def test_a_folder_whose_files_may_not_all_count_is_refused(db, tmp_path, other):
    folder = sparks_folder(tmp_path)
    (folder / other).parent.mkdir(parents=True, exist_ok=True)
    (folder / other).touch()
    with pytest.raises(chunkwise.InvalidInput, match=f"{other.split('/')[0]} .* list of the files"):
        db.load(next(_names), folder, "id")
    assert len(list(db.load(next(_names), folder.glob("year=*/part*"), "id").scan())) == 2


def test_a_folder_of_text_or_of_nothing(db, tmp_path):
    (tmp_path / "_SUCCESS").touch()
    with pytest.raises(chunkwise.InvalidInput, match="no data"):
        db.load(next(_names), tmp_path, "id")
    (tmp_path / "part-0").write_text("PAR1,id\n5,1\n")
    assert [record.id for record in db.load(next(_names), tmp_path, "id").scan()] == [1]
    parquet.write_table(pyarrow.table({"id": [2]}), tmp_path / "part-1")
    with pytest.raises(chunkwise.InvalidInput, match="cannot read .*part-0"):
        db.load(next(_names), tmp_path, "id")


@pytest.mark.parametrize("statistics", [True, False])
def test_names_that_no_column_may_have_become_those_of_csv(db, tmp_path, statistics):
    columns = {"_id": [1, 2], "SUM(amount)": [5, None], "from": [3, 4], "2nd": [5, 6], "Ok": [7, 8]}
    file = tmp_path / "a.parquet"
    parquet.write_table(pyarrow.table(columns), file, write_statistics=statistics)
    for name in [next(_names)] * 2:
        made = db.load(name, file, "_id", types={"from": "float"})
        kinds = {"id": "int", "sum_amount": "int?", "from_": "float", "c2nd": "int", "Ok": "int"}
        assert made.columns == kinds
        assert [list(record.values()) for record in made.scan()] == [
            [1, 5, 3, 5, 7],
            [2, None, 4, 6, 8],
        ]


def test_two_names_never_become_one_column(db, tmp_path):
    for number, name in enumerate(["fee", "fee %"]):
        parquet.write_table(pyarrow.table({"id": [number], name: [5]}), tmp_path / str(number))
    with pytest.raises(chunkwise.InvalidInput, match="both 'fee' and 'fee %'.*ignore="):
        db.load(next(_names), tmp_path, "id")
    made = db.load(next(_names), tmp_path, "id", ignore="fee %")
    assert [record.fee for record in made.scan()] == [5, None]


@pytest.mark.parametrize("count", [0, 1])
def test_columns_that_nothing_holds_may_be_left_out(db, tmp_path, count):
    (folder := tmp_path / "run=7").mkdir()
    records = pyarrow.table({"id": [1], "card": [{"bin": "400000"}], "tags": [["a"]]})
    parquet.write_table(records[:count], folder / "a.parquet")
    with pytest.raises(chunkwise.InvalidInput, match="column 'card'.*ignore="):
        db.load(next(_names), folder, "id")
    with pytest.raises(chunkwise.InvalidInput, match="'cart', which is no column"):
        db.load(next(_names), folder, "id", ignore=["cart"])
    made = db.load(next(_names), folder, "id", ignore=["card", "tags", "run"])
    made.load(folder, ignore="card,tags")
    assert list(made.scan()) == [{"id": 1}] * count


@pytest.mark.skipif(int(pyarrow.__version__.split(".")[0]) < 21, reason="it has no such types")
def test_uuids_and_json_are_text(db, tmp_path):
    ids = [uuid.UUID(int=0), uuid.UUID(int=2**127 + 5), None]
    tokens = pyarrow.array([each and each.bytes for each in ids], pyarrow.uuid())
    texts = pyarrow.array(['{"a": 1}', None, "[]"], pyarrow.json_())
    records = pyarrow.table({"id": range(3), "token": tokens, "doc": texts})
    parquet.write_table(records, tmp_path / "a.parquet", store_schema=False)
    for source in records, tmp_path / "a.parquet":
        made = list(db.load(next(_names), source, "id").scan())
        assert [record.token for record in made] == [each and str(each) for each in ids]
        assert [record.doc for record in made] == texts.to_pylist()


def test_key_and_types_use_the_names_that_rename_gives(db, tmp_path):
    parquet.write_table(pyarrow.table({"id": [7, 7], "row": [1, 2]}), tmp_path / "a.parquet")
    rename = {"id": "customer", "row": "id"}
    made = db.load(next(_names), tmp_path, "id", rename=rename, types={"id": "float"})
    assert (made.key, made.columns, len(made)) == (("id",), {"customer": "int", "id": "float"}, 2)


def test_names_with_other_numbers_are_other_columns(table, tmp_path):
    parquet.write_table(pyarrow.table({"id": [1], "Q11.1": [5]}), tmp_path / "a.parquet")
    with pytest.raises(chunkwise.InvalidInput, match="unknown column 'q11_1'"):
        table({"id": "int", "q1_11": "int?"}, "id").load(tmp_path)


@pytest.mark.parametrize(
    "kind, value",
    [
        ("interval day to second", 5),
        ({"type": "array", "elementType": "interval year"}, [12]),
        ({"type": "struct", "fields": [{"name": "a", "type": "interval month"}]}, {"a": 1}),
    ],
)
def test_sparks_intervals_are_no_numbers(db, tmp_path, kind, value):
    fields = [{"name": "interval", "type": "long"}, {"name": "wait", "type": kind}]
    marks = {"org.apache.spark.sql.parquet.row.metadata": json.dumps({"fields": fields})}
    records = pyarrow.table({"interval": [1], "wait": [value]}, metadata=marks)
    parquet.write_table(records, tmp_path / "a.parquet")
    with pytest.raises(chunkwise.InvalidInput, match="'wait' holds intervals"):
        db.load(next(_names), tmp_path, "interval")
    assert len(db.load(next(_names), tmp_path, "interval", ignore=["wait"])) == 1


def test_a_type_inside_a_list_keeps_its_meaning(db, tmp_path):
    def load(items):
        parquet.write_table(pyarrow.table({"id": [1], "v": items}), tmp_path / "a.parquet")
        return db.load(next(_names), tmp_path, "id", types={"v": "str"}).get(1).v

    months = pyarrow.field("item", "int64", metadata={"ARROW:extension:name": "some.period"})
    with pytest.raises(chunkwise.InvalidInput, match="'v' is of type some.period"):
        load(pyarrow.array([[672]], pyarrow.list_(months)))
    ids = pyarrow.array([uuid.UUID(int=5).bytes], pyarrow.uuid())
    assert load(pyarrow.ListArray.from_arrays([0, 1], ids)) == f'["{uuid.UUID(int=5)}"]'


def test_two_columns_of_one_name_are_named(db, table, tmp_path):
    file = tmp_path / "a.parquet"
    parquet.write_table(pyarrow.table([[1], [10], [20]], ["id", "a", "a"]), file)
    for name in next(_names), table({"id": "int", "a": "int"}, "id").name:
        with pytest.raises(
            chunkwise.InvalidInput, match="a.parquet has several columns called 'a'"
        ):
            db.load(name, file, "id")
    assert list(db.load(next(_names), file, "id", ignore="a").scan()) == [{"id": 1}]


@pytest.mark.parametrize("inner", [5, None, datetime(2026, 1, 1)], ids=str)
def test_a_name_with_a_dot_is_not_the_field_of_a_struct(db, tmp_path, inner):
    file, records = tmp_path / "a.parquet", {"a": [{"b": inner}], "id": [1], "a.b": [7]}
    parquet.write_table(pyarrow.table(records), file, use_deprecated_int96_timestamps=True)
    made = db.load(next(_names), file, "id", ignore=["a"])
    assert made.columns == {"id": "int", "a_b": "int"}
    assert list(made.scan()) == [{"id": 1, "a_b": 7}]
    made = db.load(next(_names), file, "a.b", types={"a": "str"})
    assert made.get(7).a.startswith('{"b":')
