"""Scans and results as frames and files, and the values of NumPy and pandas as parameters."""

import csv
import os
import subprocess
import sys
import tracemalloc
from collections import Counter, namedtuple
from datetime import UTC, datetime, timedelta
from decimal import Decimal

import numpy
import pandas
import pytest

import chunkwise
from chunkwise.export import export as export_table

NOON = datetime(2026, 1, 1, 12, tzinfo=UTC)
KINDS = "int float bool str bytes timestamp decimal".split()
VALUES = [2**62 + 1, 0.1, True, "café", b"\0", NOON, Decimal("1.50")]
FULL = dict(zip([f"a_{kind}" for kind in KINDS], VALUES))
RECORDS = [{"id": 1, **FULL}, {"id": 2, **dict.fromkeys(FULL)}, {"id": 3, **FULL}]


@pytest.fixture
def every_type(table):
    return table({"id": "int", **{f"a_{kind}": f"{kind}?" for kind in KINDS}}, "id", RECORDS)


def test_a_scan_as_a_frame(every_type):
    frame = every_type.to_pandas()
    assert [frame[name][0] for name in FULL] == VALUES
    assert frame.drop(columns="id").iloc[1].isna().all()
    assert list(map(str, frame.dtypes[:4])) == ["int64", "Int64", "float64", "boolean"]
    assert every_type.to_pandas(["id"], start=2).to_dict("list") == {"id": [2, 3]}
    assert every_type.to_pandas(start=9).shape == (0, 8)


def test_a_scan_of_many_pages_is_whole(table):
    count = 200_000
    made = table({"id": "int", "tag": "str"}, "id")
    made.load(pandas.DataFrame({"id": range(count), "tag": [f"t{i % 7}" for i in range(count)]}))
    frame = made.to_pandas()
    assert frame.id.tolist() == list(range(count)) and frame.tag[count - 1] == "t2"


def test_a_scan_as_arrow_and_as_files(every_type, export, tmp_path):
    parquet = pytest.importorskip("pyarrow.parquet")
    assert every_type.to_arrow().to_pylist() == RECORDS
    assert every_type.to_arrow(start=9).num_rows == 0

    assert export(every_type, "a.parquet").returncode == 0
    assert parquet.read_table(tmp_path / "a.parquet").to_pylist() == RECORDS
    assert export(every_type, "a.csv", "--columns", "id,a_str,a_decimal").returncode == 0
    assert (tmp_path / "a.csv").read_text().splitlines()[1:3] == ['1,"café",1.50', "2,,"]


@pytest.fixture
def export(shared_cluster, tmp_path):
    def run(table, name, *options):
        line = [sys.executable, "-m", "chunkwise", "export", table.name, tmp_path / name]
        line += ["--dir", shared_cluster.folder, *options]
        variables = {**os.environ, "PYTHONPATH": ":".join(sys.path)}
        return subprocess.run(line, env=variables, capture_output=True, text=True)

    return run


def decimals(table, texts):
    records = [{"id": i, "v": text} for i, text in enumerate([*texts, None])]
    return table({"id": "int", "v": "decimal?"}, "id", records)


@pytest.mark.parametrize(
    "texts",
    [
        [str(Decimal(1) / 3), "40000000000"],
        [str(2**250), "7"],
        ["1.5", "1E-8", "-2.5E+30", "0E+3"],
        ["+5", ".5", "5.", "007", "-0.0"],
        [],
    ],
)
def test_decimals_are_exact_in_arrow(table, texts):
    pytest.importorskip("pyarrow")
    assert decimals(table, texts).to_arrow()["v"].to_pylist() == [*map(Decimal, texts), None]


@pytest.mark.parametrize("texts", [[str(2**256 - 1)], ["1E+70", "1E-9"], ["1E+999999"], ["NaN"]])
def test_a_failed_export_names_the_column_and_leaves_the_earlier_file(
    table, export, tmp_path, texts
):
    pytest.importorskip("pyarrow")
    (tmp_path / "a.parquet").write_text("earlier")
    failed = export(decimals(table, texts), "a.parquet")
    assert failed.returncode == 1 and "column 'v'" in failed.stderr
    assert [file.read_text() for file in tmp_path.iterdir()] == ["earlier"]


def test_a_spreadsheet_takes_exported_text_for_text(db, table, export, tmp_path):
    risky = ["=1+1", "+1", "-1+1", "@SUM(1,1)", " =1", "\t=1", '="a"&B1', "007", "1/2/2026", "TRUE"]
    plain = ["rent", "a=b", "12 Main St", "2026-01-31"]
    records = [{"id": i, "memo": memo} for i, memo in enumerate([*risky, "", *plain, None])]
    made = table({"id": "int", "memo": "str?"}, "id", records)

    def cells(*options):
        assert export(made, "a.csv", *options).returncode == 0
        with open(tmp_path / "a.csv", newline="") as file:
            return [row["memo"] for row in csv.DictReader(file)]

    assert cells("--plain") == [*risky, "", *plain, ""]
    constants = ['="{}"'.format(text.replace('"', '""')) for text in [*risky, ""]]
    assert cells() == [*constants, *plain, ""]
    assert list(db.load(made.name + "_copy", tmp_path / "a.csv", "id").scan()) == records


MISTAKABLE = {
    "totals": ("shop:str n:int", [("A", 5), ("B", 6), ("Итого", 11), ("Shops total", 11)]),
    "a last sum": ("shop:str? n:int", [("A", 5), ("B", 6), (None, 11)]),
    "a sum by a time": ("t:timestamp? n:int", [(NOON, 5), (NOON, 6), (None, 11)]),
    "names": ("user_id:str full_name:str", [("User ID", "Full name"), ("user_id", "full_name")]),
    "units": ("k:str a:str b:str", [("a", "(kg)", "m"), ("b", "2026-01-31", "2026-01-31")]),
    "dates": ("k:int day:str n:float", [(1, "31.01.2026", 1.085), (2, "02.03.2026", 2.5)]),
    "commas": ("k:int s:str n:decimal", [(1, "1,5", Decimal("1.085"))]),
    "no number": ("k:int n:decimal", [(1, Decimal("-NaN")), (2, Decimal("-Infinity"))]),
    "blanks": ("k:str s:str?", [("", None), (" ", ""), ("a", "NULL")]),
    "rows in text": ("k:int s:str", [(1, "a\n2,b\n3,c"), (2, "k,s")]),
    "base64 that spells NULL": ("k:int b:bytes?", [(1, b"5B\xcb"), (2, None)]),
    "names in another order": ("a:str b:str", [("b", "a")]),
    "a lone float": ("n:float", [(1.085,)]),
    "a lone decimal": ("n:decimal", [(Decimal("-12.500"),)]),
}


@pytest.mark.parametrize("plain", [False, True])
@pytest.mark.parametrize("name", MISTAKABLE)
def test_no_exported_record_is_taken_for_something_else(table, tmp_path, name, plain):
    declared, rows = MISTAKABLE[name]
    columns = dict(column.split(":") for column in declared.split())
    key = "n" if declared.split()[0].endswith("?") else next(iter(columns))
    made, copy = table(columns, key, [dict(zip(columns, row)) for row in rows]), table(columns, key)
    export_table(made, tmp_path / "a.csv", None, None, plain)
    copy.load(tmp_path / "a.csv")
    assert repr(list(copy.scan())) == repr(list(made.scan()))


def test_what_is_added_to_an_export_is_checked(table, tmp_path):
    file, columns = tmp_path / "a.csv", {"shop": "str", "n": "int"}
    made, copy = table(columns, "shop", [{"shop": "Total", "n": 5}]), table(columns, "shop")
    export_table(made, file, None, None, False)
    file.write_text(file.read_text() * 2 + "Total,10\n")
    with pytest.raises(chunkwise.InvalidInput, match="line 5: this looks like a row of totals"):
        copy.load(file)
    assert copy.load(file, totals=5, repeats="last").records == 2 and list(copy.scan()) == list(
        made.scan()
    )


@pytest.mark.parametrize("text", ["", "31.01.2026", "s"])
def test_an_export_of_one_column_loads_again_or_fails(table, tmp_path, text):
    records = [{"id": 1, "s": "2026-01-31"}, {"id": 2, "s": text}]
    made = table({"id": "int", "s": "str?"}, "id", records)
    export_table(made, tmp_path / "a.csv", ["s"], None, False)
    copy = table({"line": "int", "s": "str?"}, "line")
    copy.load(tmp_path / "a.csv", line_column="line")
    assert [record.s for record in copy.scan()] == ["2026-01-31", text]
    with pytest.raises(chunkwise.InvalidInput, match="column 's'"):
        export_table(made, tmp_path / "a.csv", ["s"], None, True)


def test_whole_numbers_are_not_rounded_beside_floats():
    assert chunkwise.to_pandas([2**53 + 1, 0.5]).value.tolist() == [2**53 + 1, 0.5]
    assert chunkwise.to_pandas([2, 0.5]).value.dtype == "float64"


def test_times_of_any_year_reach_a_frame(table):
    times = [datetime(1, 1, 1, tzinfo=UTC), datetime(9999, 12, 31, tzinfo=UTC)]
    assert table({"t": "timestamp"}, "t", [{"t": t} for t in times]).to_pandas().t.tolist() == times


def test_results_as_frames(every_type):
    def shown(result, columns=None):
        return chunkwise.to_pandas(result, columns).to_dict("list")

    assert shown(Counter("aab")) == {"key": ["a", "b"], "value": [2, 1]}
    assert shown({("US", 1): (2, 0.5)}, "abcd") == {"a": ["US"], "b": [1], "c": [2], "d": [0.5]}
    assert shown({7: {"n": 1}}) == {"key": [7], "n": [1]}
    assert shown([namedtuple("Hit", "id usd")(1, 2.0)]) == {"id": [1], "usd": [2.0]}
    assert shown([], ["id", "usd"]) == {"id": [], "usd": []}
    returned = chunkwise.to_pandas(every_type.run(lambda records: list(records)))
    assert returned.id.tolist() == [1, 2, 3] and int(returned.a_int[0]) == 2**62 + 1
    with pytest.raises(chunkwise.InvalidInput, match="2 columns, not 1"):
        shown({1: 2}, ["a"])


def weighed(records, weights, grid, ids, since, step):
    picked = [r for r in records if r.id in ids and r.a_timestamp >= since + step]
    return [sum(w * x for w, x in zip(weights, (r.id, r.a_float))) + grid[1][0] for r in picked]


def test_arrays_and_timestamps_as_parameters(every_type):
    params = {
        "weights": numpy.array([0.5, 2.0]),
        "grid": numpy.array([[1, 2], [3, 4]]),
        "ids": numpy.array([1, 3]),
        "since": pandas.Timestamp("2026-01-01 12:00+01:00"),
        "step": pandas.Timedelta(timedelta(hours=1)),
    }
    assert every_type.run(weighed, **params) == weighed(list(every_type.scan()), **params) != []
    with pytest.raises(chunkwise.Refused, match=r"weights\.tolist\(\)"):
        every_type.run(lambda records, weights: weights * 2, weights=params["weights"])
    with pytest.raises(chunkwise.Error, match="parameter 'since'"):
        every_type.run(lambda records, since: 0, since=pandas.Timestamp(0, tz="Europe/London"))


def test_an_export_at_a_tag(db, numbers, export, tmp_path):
    tag = db.tag(f"before_{numbers.name}")
    try:
        numbers.write([{"n": 3}])
        for number, at in enumerate([[tag.name], [str(tag.snapshot)], [tag.name, "--files=2"]]):
            assert "wrote 2 " in export(numbers, f"{number}.csv", "--snapshot", *at).stdout
    finally:
        db.untag(tag.name)
    assert (tmp_path / "0.csv").read_text() == '"n"\n1\n2\n'


def test_an_export_keeps_no_long_text_past_its_page(table, tmp_path):
    made = table({"id": "int", "v": "str"}, "id")
    made.write({"id": i, "v": f"a{i} " + "word " * 2000} for i in range(1000))
    pages = made._pages
    made._pages = lambda members, *rest, **options: pages({"limit": 10}, *rest, **options)
    tracemalloc.start()
    try:
        assert export_table(made, tmp_path / "a.csv", None, None, False) == 1000
        assert tracemalloc.get_traced_memory()[1] < (tmp_path / "a.csv").stat().st_size / 2
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize("other", [None, 0.5, -1])
@pytest.mark.parametrize("kind", ["int64", "uint64"])
def test_numpys_whole_numbers_are_not_rounded_either(kind, other):
    number = pandas.Series([2**60 + 1], dtype=kind)[0]
    assert int(chunkwise.to_pandas([number, other])["value"][0]) == 2**60 + 1


def test_a_series_or_frame_in_a_result_keeps_its_labels_and_values():
    sums = pandas.Series([5, 7], pandas.Index(["a", "b"], name="shop"), name="n")
    assert chunkwise.to_pandas(sums).to_dict("list") == {"key": ["a", "b"], "value": [5, 7]}
    framed = chunkwise.to_pandas(sums.to_frame())
    assert framed.to_dict("list") == {"shop": ["a", "b"], "n": [5, 7]}
    for labels in [2025, 2026], ["min", "max"]:
        framed = chunkwise.to_pandas(pandas.DataFrame({"n": [5, 7]}, labels))
        assert framed.to_dict("list") == {"key": labels, "n": [5, 7]}


def test_a_text_that_many_records_share_is_expanded_a_slice_at_a_time(table, tmp_path, monkeypatch):
    parquet = pytest.importorskip("pyarrow.parquet")
    for limit in "_SLICE_BYTES", "_ROW_GROUP_BYTES":
        monkeypatch.setattr(f"chunkwise.export.{limit}", 100_000)
    records = [{"id": n, "text": "x" * 1000 if n % 9 else None} for n in range(3000)]
    made = table({"id": "int", "text": "str?"}, "id")
    made.load(records)
    export_table(made, tmp_path / "a.parquet", None, None, False)
    written = parquet.ParquetFile(tmp_path / "a.parquet")
    assert written.read().to_pylist() == records and written.num_row_groups >= 10


def test_columns_do_not_swap_named_fields():
    result = [{"fee": 3, "amount": 900}]
    assert chunkwise.to_pandas(result, ["amount", "fee"]).to_dict("records") == result
    assert list(chunkwise.to_pandas(result, ["cost", "amount"]).iloc[0]) == [3, 900]
    assert list(chunkwise.to_pandas({"a": 2}, ["value", "count"]).iloc[0]) == ["a", 2]
    with pytest.raises(chunkwise.InvalidInput, match="'amount' to another part"):
        chunkwise.to_pandas(result, ["amount", "cost"])
