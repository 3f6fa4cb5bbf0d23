"""Frames, Arrow tables and Parquet files load every value, or get a message naming the column."""

import itertools
from datetime import UTC, datetime
from decimal import Decimal

import numpy
import pandas
import pytest

import chunkwise

pyarrow, parquet = pytest.importorskip("pyarrow"), pytest.importorskip("pyarrow.parquet")

NOON = datetime(2026, 1, 1, 12, tzinfo=UTC)
_names = (f"framed{number}" for number in itertools.count())


def test_parquet_and_arrow(db, tmp_path):
    when = datetime(2026, 1, 1, tzinfo=UTC)
    records = [
        {"id": i, "at": when, "tag": f"t{i}" * 20 if i % 3 else None, "usd": Decimal(f"{i}.50")}
        for i in range(300_000)
    ]
    arrow = pyarrow.Table.from_pylist(records)
    arrow = arrow.set_column(2, "tag", arrow["tag"].dictionary_encode())
    parquet.write_table(arrow, tmp_path / "a.parquet")
    for source in (arrow, tmp_path / "a.parquet"):
        assert list(db.load(next(_names), source, "id").scan()) == records


def test_arrows_stream_goes_both_ways(db):
    class Offer:
        def __arrow_c_stream__(self, requested_schema=None):
            return pyarrow.Table.from_pylist(records).__arrow_c_stream__(requested_schema)

    records = [{"id": 1, "at": NOON, "usd": Decimal("1.5")}]
    table = db.load(next(_names), Offer(), "id")
    assert pyarrow.table(table).to_pylist() == records
    records = [{"id": 1, "at": NOON, "usd": Decimal("1.25")}]
    table.write(Offer())
    assert pyarrow.table(table).to_pylist() == records
    for outside in table, db:
        with pytest.raises(chunkwise.Refused, match="as a parameter of its own"):
            table.run(lambda rows: outside)


def forms(arrow, tmp_path, **writing):
    parquet.write_table(arrow, tmp_path / "a.parquet", **writing)
    frame = arrow.to_pandas(types_mapper=pandas.ArrowDtype)
    return arrow, arrow.to_batches()[0], frame, tmp_path / "a.parquet"


def column(values, kind):
    return pyarrow.table({"id": range(len(values)), "v": pyarrow.array(values, kind)})


@pytest.mark.parametrize(
    "values, kind, ours",
    [
        ([2**63 - 1, None], "uint64", "int?"),
        ([2**53 + 1, -1], "int64", "int"),
        ([0.5, None], "float32", "float?"),
        ([True, None], "bool", "bool?"),
        (["é", None], "large_string", "str?"),
        ([b"\xff"], "binary", "bytes"),
        ([None], "null", "str?"),
        ([Decimal("12345678901234567.89")], pyarrow.decimal128(30, 2), "decimal"),
        ([NOON, None], pyarrow.timestamp("ns", "Asia/Tokyo"), "timestamp?"),
        ([NOON.replace(year=9999)], pyarrow.timestamp("s", "UTC"), "timestamp"),
        (["a", None, "a"], pyarrow.dictionary(pyarrow.int8(), pyarrow.string()), "str?"),
    ],
)
@pytest.mark.parametrize("statistics", [True, False])
def test_every_form_keeps_its_values(db, tmp_path, values, kind, ours, statistics):
    for source in forms(column(values, kind), tmp_path, write_statistics=statistics):
        made = db.load(next(_names), source, "id")
        assert made.columns == {"id": "int", "v": ours}
        assert [record.v for record in made.scan()] == values
        db.drop_table(made.name)


@pytest.mark.parametrize(
    "values, kind",
    [
        ([2**64 - 1], "uint64"),
        ([2**63, None], "uint64"),
        ([1001], "timestamp[ns]"),
        ([2**62 // 1000], "timestamp[s]"),
        ([2**60], "timestamp[us]"),
        ([2**31 - 1], "date32"),
        ([5], "duration[ns]"),
        ([[1]], pyarrow.list_(pyarrow.int8())),
    ],
)
def test_what_does_not_fit_is_named_and_leaves_no_table(db, tmp_path, values, kind):
    for source in forms(column(values, kind), tmp_path):
        with pytest.raises(chunkwise.InvalidInput, match="column 'v'"):
            db.load(name := next(_names), source, "id")
        assert name not in [table.name for table in db.tables()]


def test_sparks_old_timestamps(db, tmp_path):
    last = NOON.replace(year=9999)
    old = {"use_deprecated_int96_timestamps": True}
    file = forms(column([last, None], pyarrow.timestamp("us")), tmp_path, **old)[-1]
    assert [record.v for record in db.load(next(_names), file, "id").scan()] == [last, None]
    file = forms(column([1001], "timestamp[ns]"), tmp_path, **old)[-1]
    with pytest.raises(chunkwise.InvalidInput, match="column 'v' .* finer"):
        db.load(next(_names), file, "id")


def test_the_index_of_pandas_own_files(db, tmp_path):
    frame, file = pandas.DataFrame({"n": numpy.arange(300_000) ** 2}), tmp_path / "a.parquet"
    for indexed in frame.rename_axis("id"), frame.iloc[[1, 7, 299_999]].rename_axis("id"):
        indexed.to_parquet(file, index=True)
        for source in file, indexed, pyarrow.Table.from_pandas(indexed, preserve_index=True):
            made = db.load(next(_names), source, "id")
            assert made.columns == {"id": "int", "n": "int"} and made.get(299_999).n == 299_999**2
    frame.iloc[[1, 7, 8]].to_parquet(file)
    assert list(db.load(next(_names), file, "n").scan()) == [{"n": 1}, {"n": 49}, {"n": 64}]
    dated = pandas.DataFrame({"n": [1]}, index=[NOON])
    dated.to_parquet(file)
    for source in dated, file:
        with pytest.raises(chunkwise.InvalidInput, match="index .* name"):
            db.load(next(_names), source, "n")


def test_each_file_has_a_say_in_the_columns(db, tmp_path):
    parquet.write_table(pyarrow.table({"id": [1], "a": [None], "b": [1]}), tmp_path / "1.parquet")
    parquet.write_table(
        pyarrow.table({"id": [2], "a": [5], "b": [0.5], "c": ["x"]}), tmp_path / "2.parquet"
    )
    made = db.load(next(_names), sorted(tmp_path.glob("*.parquet")), "id")
    assert made.columns == {"id": "int", "a": "int?", "b": "float", "c": "str?"}
    assert [tuple(r.values()) for r in made.scan()] == [(1, None, 1.0, None), (2, 5, 0.5, "x")]


@pytest.mark.parametrize("values", [[31.5, 11.5, 21.5], ["c", "a", "b"]])
def test_an_index_that_is_only_bounds_gives_no_row_a_key(db, table, tmp_path, values):
    frame, file = pandas.DataFrame({"v": values}).rename_axis("id"), tmp_path / "a.parquet"
    arrow = pyarrow.Table.from_pandas(frame)
    ranked = arrow.sort_by("v")
    parquet.write_table(ranked, file)
    existing = db.load(next(_names), frame, "id")
    for source in file, ranked, pyarrow.table(ranked), ranked.to_batches()[0], arrow[1:], arrow:
        for name in next(_names), existing.name:
            with pytest.raises(chunkwise.InvalidInput, match="index 'id' .*preserve_index=True"):
                db.load(name, source, "id")
    with pytest.raises(chunkwise.InvalidInput, match="index 'id'"):
        existing.write(ranked)
    frame.to_parquet(file)
    stored = pyarrow.Table.from_pandas(frame, preserve_index=True).sort_by("v")
    for advised in stored, arrow.to_pandas(), pandas.read_parquet(file):
        assert [record.v for record in db.load(next(_names), advised, "id").scan()] == values


def test_an_index_with_the_name_of_a_column_is_left_out_only_if_it_repeats_it(db, tmp_path):
    file = tmp_path / "a.parquet"
    pandas.DataFrame({"id": [1, 2]}, pandas.Index([7, 5], name="id")).to_parquet(file, index=True)
    with pytest.raises(chunkwise.InvalidInput, match="one name but other values"):
        db.load(next(_names), file, "id")
    pandas.DataFrame({"id": ["b", "a"]}).set_index("id", drop=False).to_parquet(file)
    assert list(db.load(next(_names), file, "id").scan()) == [{"id": "a"}, {"id": "b"}]


@pytest.mark.parametrize("kind", ["pandas.period", "somebody.celsius"])
def test_a_type_that_arrow_does_not_know_is_not_loaded_as_its_storage(db, table, tmp_path, kind):
    marked = pyarrow.field("v", "int64", metadata={"ARROW:extension:name": kind + "2"})
    source = pyarrow.table([[1], [672]], schema=pyarrow.schema([("id", "int64"), marked]))
    parquet.write_table(source, tmp_path / "a.parquet")
    frame = pandas.DataFrame({"id": [1], "v": pandas.PeriodIndex(["2026-01"], freq="M")})
    frame.to_parquet(tmp_path / "b.parquet")
    for each in source, tmp_path / "a.parquet", tmp_path / "b.parquet":
        for name in next(_names), table({"id": "int", "v": "int"}, "id").name:
            with pytest.raises(chunkwise.InvalidInput, match="column 'v'"):
                db.load(name, each, "id")


def test_an_interval_in_parquet_is_not_loaded_as_bytes(db, tmp_path):
    file = tmp_path / "a.parquet"
    source = pyarrow.table({"id": [1], "v": pyarrow.array([bytes(12)], pyarrow.binary(12))})
    parquet.write_table(source, file, store_schema=False)
    # Arrow cannot write one, so the footer gets the field converted_type = 21 after the name.
    data, name = file.read_bytes(), b"\x18\x01v\x00"
    assert data.count(name) == 1
    data = data.replace(name, b"\x18\x01v\x25\x2a\x00")
    size = int.from_bytes(data[-8:-4], "little") + 2
    file.write_bytes(data[:-8] + size.to_bytes(4, "little") + b"PAR1")
    with pytest.raises(chunkwise.InvalidInput, match="column 'v' holds intervals"):
        db.load(next(_names), file, "id")


def test_columns_in_the_names_of_folders_are_loaded(db, table, tmp_path):
    records = [
        {"id": 1, "year": 2025, "shop": "a/b c"},
        {"id": 1, "year": 2026, "shop": "007"},
        {"id": 2, "year": 2026, "shop": None},
    ]
    parquet.write_to_dataset(pyarrow.Table.from_pylist(records), tmp_path, ["year", "shop"])
    files = sorted(tmp_path.rglob("*.parquet"))
    assert list(db.load(next(_names), files, ("id", "year")).scan()) == records
    with pytest.raises(chunkwise.InvalidInput, match="no column 'year'"):
        table({"id": "int", "shop": "str?"}, "id").load(files)


@pytest.mark.parametrize("label", ["sale-year", "sale year", "Sale.Year"])
@pytest.mark.parametrize("below", ["", "batch1"])
def test_a_folder_may_have_any_name_for_its_column(db, table, tmp_path, label, below):
    files = [tmp_path / "shop=a" / f"{label}={year}" / below / "0.parquet" for year in (2025, 2026)]
    for number, file in enumerate(files):
        file.parent.mkdir(parents=True)
        parquet.write_table(pyarrow.table({"id": [number]}), file)
    made = db.load(next(_names), files, "id")
    assert [name.lower() for name in made.columns] == ["id", *["shop"] * (not below), "sale_year"]
    assert [list(record.values())[-1] for record in made.scan()] == [2025, 2026]
    existing = table({"id": "int", "SaleYear": "int?"}, "id")
    existing.load(files)
    assert [record.SaleYear for record in existing.scan()] == [2025, 2026]


def test_files_that_spell_a_name_in_two_cases_do_not_make_two_columns(db, tmp_path):
    for number, name in enumerate(["Fee", "fee"]):
        parquet.write_table(
            pyarrow.table({"id": [number], name: [5]}), tmp_path / f"{number}.parquet"
        )
    with pytest.raises(chunkwise.InvalidInput, match="both 'Fee' and 'fee'"):
        db.load(next(_names), sorted(tmp_path.iterdir()), "id")


def test_string_views_load_like_strings(db):
    view, count = pyarrow.string_view(), 20_000
    keys = pyarrow.array([f"{i:01000d}" for i in range(count)], view)
    codes = pyarrow.array([0, 1, None, 0] * (count // 4), "uint32")
    kinds = pyarrow.DictionaryArray.from_arrays(codes, pyarrow.array(["a", "b"], view))
    source = pyarrow.table({"k": keys, "kind": kinds})
    assert list(db.load(next(_names), source, "k").scan()) == source.to_pylist()


@pytest.mark.parametrize("chunks", [[["a", None, "b"]], [["a", None], ["b", "c"], [None, "a"]]])
def test_nulls_among_the_values_of_a_dictionary(db, chunks):
    tags = pyarrow.chunked_array([pyarrow.array(c).dictionary_encode("encode") for c in chunks])
    source = pyarrow.table({"id": range(len(tags)), "tag": tags})
    assert list(db.load(next(_names), source, "id").scan()) == source.to_pylist()


def test_chunks_whose_dictionaries_together_outgrow_their_indices(db):
    def month(first):
        shops = pandas.Categorical([f"s{n}" for n in range(first, first + 100)])
        return pyarrow.table({"id": range(first, first + 100), "shop": pyarrow.array(shops)})

    source = pyarrow.concat_tables([month(0), month(100)])
    assert list(db.load(next(_names), source, "id").scan()) == source.to_pylist()


def test_a_frame_with_nulls_among_the_values_of_a_dictionary(db):
    tags = pandas.arrays.ArrowExtensionArray(pyarrow.array(["a", None]).dictionary_encode("encode"))
    made = db.load(next(_names), pandas.DataFrame({"id": [1, 2], "tag": tags}), "id")
    assert [record.tag for record in made.scan()] == ["a", None]


def test_a_folder_further_up_gives_a_column_that_the_table_has(table, tmp_path):
    made = table({"id": "int", "year": "int?", "at": "timestamp"}, "id")
    (folder := tmp_path / "year=2026" / "batch" / "at=2026-01-01 12:00:00.000000Z").mkdir(
        parents=True
    )
    parquet.write_table(pyarrow.table({"id": [1]}), folder / "0.parquet")
    made.load(folder / "0.parquet")
    assert list(made.scan()) == [{"id": 1, "year": 2026, "at": NOON}]


def test_the_keys_of_a_concat_are_not_dropped(db):
    frame = pandas.concat(
        {2025: pandas.DataFrame({"id": [1]}), 2026: pandas.DataFrame({"id": [2]})}
    )
    for source in frame, pyarrow.Table.from_pandas(frame):
        with pytest.raises(chunkwise.InvalidInput, match="reset_index"):
            db.load(next(_names), source, "id")


def test_an_outer_level_that_numbers_the_rows_is_left_out(db):
    frame = pandas.DataFrame({"id": [7, 8], "n": [1, 2]}).set_index("id", append=True)
    for source in frame, pyarrow.Table.from_pandas(frame):
        assert db.load(next(_names), source, "id").get(8) == {"id": 8, "n": 2}


def test_nested_old_timestamps_are_not_cut(db, tmp_path):
    def load(nanoseconds):
        times = column([[nanoseconds]], pyarrow.list_(pyarrow.timestamp("ns")))
        parquet.write_table(times, tmp_path / "a.parquet", use_deprecated_int96_timestamps=True)
        return db.load(next(_names), tmp_path / "a.parquet", "id", types={"v": "str"})

    assert load(2000).get(0).v == '["1970-01-01T00:00:00.000002"]'
    with pytest.raises(chunkwise.InvalidInput, match="'v' has a time that is finer"):
        load(2001)
