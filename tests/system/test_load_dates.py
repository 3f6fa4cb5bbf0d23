"""A date, or a time, gets one type and one value from every source."""

import json
from datetime import UTC, date, datetime

import pandas
import pytest

DAY, MIDNIGHT = date(2026, 3, 16), datetime(2026, 3, 16, tzinfo=UTC)


@pytest.mark.parametrize(
    "text, options, wanted",
    [
        ("2026-03-16", "", "2026-03-16"),
        ("16.03.2026", "", "2026-03-16"),
        ("16.03.2026", "--type v=date", "2026-03-16"),
        ("16.03.2026", "--type v=str", "16.03.2026"),
        ("03/04/2026", "--dates mdy", "2026-03-04"),
        ("2026-03-16T01:00:00+01:00", "", MIDNIGHT),
        ("2026-03-16 00:00", "", MIDNIGHT),
        ("3/16/2026 12:00 AM", "", MIDNIGHT),
        ("2026-03-16T00:00:00Z", "--type v=str", "2026-03-16T00:00:00Z"),
    ],
)
def test_json_is_read_as_csv_is(load, text, options, wanted):
    for saved in f"id,v\n1,{text}\n", json.dumps({"id": 1, "v": text}):
        assert load(saved, f"--key id {options}") == [(1, wanted)]


def test_json_is_asked_about_as_csv_is(load):
    assert "the day or the month" in load('{"id": 1, "v": "03/04/2026"}', "--key id")


@pytest.mark.parametrize("text", ["16.03.2026", "03/04/2026", "2026-03-16T01:00:00+01:00"])
def test_a_table_that_has_such_strings_of_json_takes_more(load, table, text):
    made = table({"id": "int", "v": "str"}, "id", [{"id": 1, "v": text}])
    assert load(json.dumps({"id": 2, "v": text}), table=made) == [(1, text), (2, text)]


def source_of(form, folder):
    rows = [{"day": DAY, "until": None}, {"day": date(1, 1, 1), "until": date(9999, 12, 31)}]
    if form in ("dicts", "frame"):
        return rows if form == "dicts" else pandas.DataFrame(rows)
    pyarrow, parquet = pytest.importorskip("pyarrow"), pytest.importorskip("pyarrow.parquet")
    kind = pyarrow.date64() if form == "date64" else pyarrow.date32()
    made = pyarrow.Table.from_pylist(rows, pyarrow.schema({"day": kind, "until": kind}))
    parquet.write_table(made, folder / "a.parquet")
    return folder / "a.parquet" if form == "parquet" else made


@pytest.mark.parametrize("form", ["dicts", "frame", "date32", "date64", "parquet"])
def test_a_date_is_text_unless_its_column_is_a_timestamp(db, load, table, tmp_path, form):
    source = source_of(form, tmp_path)
    from_csv = load("day,until\n2026-03-16,\\N\n0001-01-01,9999-12-31\n", "--key day --escapes all")
    made = db.load(f"dates_from_{form}", source, "day")
    assert made.columns == db.table(load.table).columns == {"day": "str", "until": "str?"}
    assert [tuple(record.values()) for record in made.scan()] == from_csv
    assert made.get(DAY) == {"day": "2026-03-16", "until": None}
    times = table({"day": "timestamp", "until": "timestamp?"}, "day")
    times.load(source)
    assert times.get(MIDNIGHT) == {"day": MIDNIGHT, "until": None}
