"""What a Parquet file says about its own values is heeded: checksums, counts and calendars."""

import itertools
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
