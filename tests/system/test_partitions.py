"""The columns in the names of a Parquet data set's folders keep their values and types."""

import itertools
import re
from datetime import UTC, date, datetime
from decimal import Decimal

import pandas
import pytest

import chunkwise

pyarrow = pytest.importorskip("pyarrow")
parquet = pytest.importorskip("pyarrow.parquet")

_names = (f"partitioned{number}" for number in itertools.count())


def put(folder, **columns):
    folder.mkdir(parents=True)
    parquet.write_table(pyarrow.table(columns), folder / "0.parquet")
    return folder


def values(table):
    return [tuple(record.values()) for record in table.scan()]


@pytest.fixture
def folders(tmp_path):
    def make(texts):
        for number, text in enumerate(texts.split()):
            put(tmp_path / f"v={text}", id=[number])
        return tmp_path

    return make


@pytest.mark.parametrize(
    "column",
    [
        [True, False],
        ["80331", "012"],
        ["true", "NULL"],
        [19.0, 7.5],
        [0.1 + 0.2, 1e300],
        [2**63 - 1, -1],
        [Decimal("1.50"), Decimal("2.00")],
        [b"a", b"b"],
        [datetime(2026, 1, 1, 12, 0, 0, 5, UTC), datetime(2026, 1, 2, tzinfo=UTC)],
    ],
    ids=str,
)
def test_a_partition_has_the_type_that_pandas_recorded(db, tmp_path, column):
    pandas.DataFrame({"id": [0, 1], "v": column}).to_parquet(tmp_path, partition_cols=["v"])
    assert repr(values(db.load(next(_names), tmp_path, "id"))) == repr(list(enumerate(column)))


@pytest.mark.parametrize(
    "texts, column",
    [
        ("true false", [True, False]),
        ("12 None __HIVE_DEFAULT_PARTITION__", ["12", "None", None]),
        ("19.0 7.5", ["19.0", "7.5"]),
        ("true TRUE", ["true", "TRUE"]),
        ("1.1 1.10", ["1.1", "1.10"]),
        ("007 12", ["007", "12"]),
        ("NULL Bonn", ["NULL", "Bonn"]),
        ("20%deal 5%20or% a%2Fb", ["20%deal", "5%20or%", "a/b"]),
    ],
)
def test_without_a_recorded_type_each_value_keeps_its_meaning(db, folders, texts, column):
    made = db.load(next(_names), folders(texts), "id")
    assert repr(values(made)) == repr(list(enumerate(column)))


@pytest.mark.parametrize(
    "recorded, column",
    [
        ([datetime(2026, 1, 1), datetime(2026, 2, 1)], ["2026-01", "2026-02"]),
        ([datetime(2026, 1, 1), datetime(2026, 2, 1)], ["2026-01-01", "2026-02-01"]),
        ([datetime(2025, 1, 1), datetime(2026, 1, 1)], [2025, 2026]),
        ([1, 2], ["north", "south"]),
        ([7, 12], ["007", "012"]),
        ([True, False], [1, 0]),
        ([0.5, 9.5], ["low", "high"]),
        ([date(2026, 9, 1), date(2026, 10, 1)], [9, 10]),
        ([date(2026, 9, 1), date(2026, 10, 1)], [True, False]),
        ([datetime(2026, 1, 1)] * 2, ["2026-01-01 08:00 early", "2026-01-01 16:00 late"]),
        ([0.5, 0.7], ["1.1", "1.10"]),
        ([0.5, 0.7], ["1e5", "12E3"]),
        ([0.5, 0.7], [2**53, 2**53 + 1]),
        ([Decimal("0.5"), Decimal("0.7")], ["1.1", "1.10"]),
        ([Decimal("1.50"), Decimal("2.25")], [1, 2]),
    ],
    ids=str,
)
def test_a_recorded_type_that_the_names_belie_is_passed_over(db, tmp_path, recorded, column):
    rows = pyarrow.Table.from_pandas(pandas.DataFrame({"id": [0, 1], "v": recorded}))
    stale = rows.set_column(1, "v", [column]).replace_schema_metadata(rows.schema.metadata)
    parquet.write_to_dataset(stale, tmp_path, ["v"])
    assert repr(values(db.load(next(_names), tmp_path, "id"))) == repr(list(enumerate(column)))


@pytest.mark.parametrize(
    "recorded, column, kind",
    [
        (["9", "10"], [9, 10], "int"),
        ([9.0, None], [9, None], "int?"),
        (["true", "false"], [True, False], "bool"),
        (["-0.5", "7.25"], [-0.5, 7.25], "float"),
    ],
    ids=str,
)
def test_a_partition_that_may_have_been_cast_needs_its_type(db, tmp_path, recorded, column, kind):
    rows = pyarrow.Table.from_pandas(pandas.DataFrame({"id": [0, 1], "v": recorded}))
    stale = rows.set_column(1, "v", [column]).replace_schema_metadata(rows.schema.metadata)
    parquet.write_to_dataset(stale, tmp_path, ["v"])
    with pytest.raises(chunkwise.InvalidInput) as refusal:
        db.load(next(_names), tmp_path, "id")
    assert str(refusal.value).endswith(f"if it was cast types={ {'v': kind} }")
    advised = re.search(r"say types={'v': '(.*?)'}", str(refusal.value))[1]
    made = db.load(next(_names), tmp_path, "id", types={"v": advised})
    assert repr(values(made)) == repr(list(enumerate(recorded)))
    made = db.load(next(_names), tmp_path, "id", types={"v": kind})
    db.load(made.name, tmp_path, "id")
    assert repr(values(made)) == repr(list(enumerate(column)))


@pytest.mark.parametrize(
    "column", [[9, 10], [True, False], [-0.5, 7.0], ["007", "12"], ["12", "NULL"]], ids=str
)
def test_names_that_agree_with_the_recorded_type_get_no_note(db, tmp_path, capsys, column):
    pandas.DataFrame({"id": [0, 1], "v": column}).to_parquet(tmp_path, partition_cols=["v"])
    db.load(next(_names), tmp_path, "id")
    assert "note:" not in capsys.readouterr().err


@pytest.mark.parametrize("kind", ["float32", "Float32"])
def test_a_float32_is_the_same_number_in_a_folders_name_as_in_a_file(db, table, tmp_path, kind):
    column = pandas.Series([0.1, -0.7, 1e-9, 1.2345679e20, None], dtype=kind)
    frame = pandas.DataFrame({"id": range(5), "v": column})
    frame.to_parquet(tmp_path / "folders", partition_cols=["v"])
    frame.to_parquet(tmp_path / "file")
    expected = values(db.load(next(_names), tmp_path / "file", "id"))
    assert expected[0] == (0, 0.10000000149011612)
    assert values(db.load(next(_names), tmp_path / "folders", "id")) == expected
    existing = table({"id": "int", "v": "float?"}, "id")
    existing.load(tmp_path / "folders")
    assert values(existing) == expected


def test_a_name_that_no_float32_has_is_not_rounded(db, tmp_path):
    rows = pyarrow.table(pandas.DataFrame({"id": [0], "v": pandas.Series([0.5], dtype="float32")}))
    stale = rows.set_column(1, "v", [[0.123456789012]])
    parquet.write_to_dataset(stale.replace_schema_metadata(rows.schema.metadata), tmp_path, ["v"])
    assert values(db.load(next(_names), tmp_path, "id")) == [(0, 0.123456789012)]


def test_a_later_version_replaces_no_earlier_one(db, folders, tmp_path):
    made = db.load(next(_names), folders("1.1 1.9"), ["v", "id"])
    made.load(put(tmp_path / "v=1.10", id=[0]))
    assert [record.v for record in made.scan()] == ["1.1", "1.10", "1.9"]


@pytest.mark.parametrize("word", ["None", "NULL"])
def test_a_word_among_numbers_is_missing_only_when_told(db, folders, word):
    source = folders(f"12 {word}")
    with pytest.raises(chunkwise.InvalidInput, match="column 'v'.*types="):
        db.load(next(_names), source, "id")
    assert values(db.load(next(_names), source, "id", types={"v": "int?"})) == [(0, 12), (1, None)]
    assert values(db.load(next(_names), source, "id", types={"v": "str"})) == [(0, "12"), (1, word)]


def test_fractions_are_floats_when_told(db, folders):
    made = db.load(next(_names), folders("19.0 7.5 1.0E7"), "id", types={"v": "float"})
    assert repr(values(made)) == repr(list(enumerate([19.0, 7.5, 1e7])))


def test_what_may_be_a_decimal_or_a_version_needs_a_type(db, folders):
    source = folders("3.10 3.9")
    with pytest.raises(chunkwise.InvalidInput, match="column 'v'.*types="):
        db.load(next(_names), source, "id")
    made = db.load(next(_names), source, "id", types={"v": "decimal"})
    assert [str(record.v) for record in made.scan()] == ["3.10", "3.9"]


@pytest.mark.parametrize("kind, text", [("float", "9007199254740993"), ("int", "0x10")])
def test_a_value_that_its_column_would_change_is_refused(table, folders, kind, text):
    with pytest.raises(chunkwise.InvalidInput, match=f"column 'v'.*{text}"):
        table({"id": "int", "v": kind}, "id").load(folders(text))


@pytest.mark.parametrize("source", ["", "year=2026", "*/*/*.parquet", "year=2026/*/*.parquet"])
def test_every_partition_in_the_source_gives_a_column(db, tmp_path, source):
    put(tmp_path / "year=2026/batch1", id=[1])
    (tmp_path / "current").symlink_to("year=2026")
    assert values(db.load(next(_names), tmp_path / source, "id")) == [(1, 2026)]


def test_a_folder_above_the_source_sets_a_column_only_when_told(table, tmp_path):
    made = table({"id": "int", "n": "int?", "score": "float?"}, "id", [{"id": 1, "score": 0.5}])
    source = put(tmp_path / "score=0.91/labels", id=[1], n=[7])
    for call, path in (
        (made.load, source),
        (made.update, source),
        (made.update, source / "0.parquet"),
    ):
        with pytest.raises(chunkwise.InvalidInput, match="score=0.91 is above .*rename=.*ignore="):
            call(path)
    made.update(source, ignore=["score"])
    assert values(made) == [(1, 7, 0.5)]
    made.update(source, rename={"score": "score"})
    assert values(made) == [(1, 7, 0.91)]


def test_a_column_that_another_client_added_is_filled(db, table, folders):
    stale = table({"id": "int"}, "id")
    db.table(stale.name).add_column("v", "int")
    stale.load(folders("5"))
    assert values(stale) == [(0, 5)]


def test_files_whose_own_columns_are_all_left_out(db, folders, tmp_path):
    assert values(db.load(next(_names), folders("5 6"), "v", ignore=["id"])) == [(5,), (6,)]
    with pytest.raises(chunkwise.InvalidInput, match="no column that is not left out"):
        db.load(next(_names), put(tmp_path / "plain", id=[1]), "id", ignore=["id"])


@pytest.mark.parametrize(
    "name, column",
    [
        ("v", [-0.25, 7.5]),
        ("conversion", [19.0, 7.5]),
        ("r", [1e-7, 2.0]),
        ("r", [float("inf"), 0.5]),
    ],
)
def test_floats_whose_type_is_not_recorded_do_not_become_text(db, tmp_path, name, column):
    parquet.write_to_dataset(pyarrow.table({"id": [0, 1], name: column}), tmp_path, [name])
    with pytest.raises(chunkwise.InvalidInput, match=f"column '{name}'.*types=.*float"):
        db.load(next(_names), tmp_path, "id")
    made = db.load(next(_names), tmp_path, "id", types={name: "float"})
    assert repr(values(made)) == repr(list(enumerate(column)))
