"""Folders, patterns and nested columns as sources; exports that stream, to one file or many."""

import gzip
import itertools
import json
import subprocess
import sys
from datetime import date
from decimal import Decimal

import pytest
from ledgers import FIXED_RANGES

import chunkwise
from chunkwise import export

_names = (f"bulk{number}" for number in itertools.count())


@pytest.fixture
def pyarrow():
    pytest.importorskip("pyarrow.parquet")
    return sys.modules["pyarrow"]


def values(table):
    return [tuple(record.values()) for record in table.scan()]


@pytest.mark.parametrize("suffix, text", [(".csv", "id\n%d\n"), (".json", '{"id": %d}\n')])
def test_the_command_takes_a_folder_or_a_pattern(shared_cluster, db, tmp_path, suffix, text):
    (tmp_path / f"part-0{suffix}").touch()
    (tmp_path / f"part-1{suffix}").write_text(text % 1)
    (tmp_path / f"part-2{suffix}.gz").write_bytes(gzip.compress((text % 2).encode()))
    for marker in "_SUCCESS", f".part-1{suffix}.crc":
        (tmp_path / marker).write_bytes(b"crc\0")
    for words in [tmp_path], [tmp_path / "part-*"], sorted(tmp_path.iterdir()):
        shared_cluster.command("load", name := next(_names), *words, "--key=id")
        assert values(db.table(name)) == [(1,), (2,)]
    assert values(db.load(next(_names), str(tmp_path / "*.gz"), "id")) == [(2,)]
    (tmp_path / "_temporary").mkdir()
    for source, cause in (
        (tmp_path, "may say"),
        (tmp_path / "*", "may say"),
        (tmp_path / "x*", "x*"),
    ):
        assert cause in shared_cluster.command("load", name, source, check=False).stderr


@pytest.mark.parametrize(
    "name, text",
    [("a.csv", "Acct No,a,b,b %\n1,2,3,4\n"), ("a.json", '{"Acct No":1,"a":2,"b":3,"b %":4}')],
)
def test_columns_of_text_are_renamed(db, tmp_path, name, text):
    (file := tmp_path / name).write_text(text)
    rename = {"Acct No": "id", "a": "b", "b": "a", "b %": "Rate"}
    for table in [next(_names)] * 2:
        loaded = db.load(table, file, "id", rename=rename)
        assert list(loaded.scan()) == [{"id": 1, "b": 2, "a": 3, "Rate": 4}]
    for more, cause in (
        ({"x": "y"}, "spell it"),
        ({"a": "a"}, "two columns"),
        ({"a": "1"}, "no column"),
    ):
        with pytest.raises(chunkwise.InvalidInput, match=cause):
            loaded.load(file, rename=rename | more)


def test_columns_are_renamed_or_kept_as_json(db, pyarrow, tmp_path):
    card = {
        "n": 2**63 - 1,
        "to": date(2027, 1, 31),
        "fee": Decimal("1.50"),
        "raw": b"a",
        "é": "é",
    }
    tags = pyarrow.array(
        [[("k", [1.5])], []], pyarrow.map_("string", pyarrow.list_(pyarrow.float64()))
    )
    columns = {"ID": [1, 2], "fee": [1, 2], "fee %": [3, 4], "card": [card, None], "tags": tags}
    (tmp_path / "y=7").mkdir()
    pyarrow.parquet.write_table(pyarrow.table(columns), tmp_path / "y=7/part-0.parquet")
    source, rename = str(tmp_path / "**/*.parquet"), {"ID": "id", "fee %": "rate", "y": "year"}
    for options, cause in [
        ({}, "rename="),
        ({"rename": {"x": "y"}}, "rename= names 'x'"),
        ({"rename": rename}, "JSON text"),
    ]:
        with pytest.raises(chunkwise.InvalidInput, match=cause):
            db.load(next(_names), source, "id", **options)
    table = db.load(
        next(_names), source, "id", rename=rename, types={"card": "str?", "tags": "str"}
    )
    assert list(table.columns) == ["id", "fee", "rate", "card", "tags", "year"]
    first, second = values(table)
    assert json.loads(first[3]) == card | {"to": "2027-01-31", "fee": "1.50", "raw": "YQ=="}
    assert first[4] == '[["k",[1.5]]]' and second == (2, 2, 4, None, "[]", 7)


def test_a_nested_date_by_the_old_calendar_is_refused(db, pyarrow, tmp_path):
    marks = {"org.apache.spark.version": "2.4.8"}
    records = pyarrow.table({"id": [1], "days": [[{"day": date(1000, 1, 1)}]]}, metadata=marks)
    pyarrow.parquet.write_table(records, tmp_path / "a.parquet")
    with pytest.raises(chunkwise.InvalidInput, match="old calendar"):
        db.load(next(_names), tmp_path, "id", types={"days": "str"})


def test_an_export_writes_as_it_reads(table, pyarrow, tmp_path, monkeypatch):
    rows = [{"id": n, "sum": Decimal("1.125" if n == 4999 else n)} for n in range(5000)]
    source, held = table({"id": "int", "sum": "decimal"}, "id", rows), []
    monkeypatch.setattr(export, "_PAGE_RECORDS", 100)
    monkeypatch.setattr(export, "_ROW_GROUP_BYTES", 5000)
    convert, before = export.page_in_slices, pyarrow.total_allocated_bytes()

    def watch(*arguments):
        held.append(pyarrow.total_allocated_bytes() - before)
        source.write([{"id": 4998, "sum": Decimal("0.00001")}])
        return convert(*arguments)

    monkeypatch.setattr(export, "page_in_slices", watch)
    assert export.export(source, tmp_path / "a.parquet", None, None, False) == 5000
    assert pyarrow.parquet.read_table(tmp_path / "a.parquet").to_pylist() == rows
    assert (
        len(held) >= 50 and max(held) - held[5] < 5000 * 16 / 4
    )  # The writer has buffers by then.


@pytest.mark.parametrize("suffix", [".csv", ".parquet"])
def test_an_export_to_many_files_loads_again(start_cluster, tmp_path, request, suffix):
    pyarrow = request.getfixturevalue("pyarrow") if suffix == ".parquet" else None
    cluster, folder = start_cluster(1, **FIXED_RANGES), tmp_path / f"out{suffix}"
    db = cluster.connect()
    columns = {"sum": "decimal?", "id": "int", "k": "str"}
    source, copy = (db.create_table(name, columns, ("k", "id")) for name in ("t", "copy"))
    source.presplit([{"id": 0, "k": k} for k in "abcdef"], 1 << 60)
    sums = {"a": None, "d": Decimal(5), "e": Decimal("0.125")}
    source.write([{"id": n, "k": k, "sum": sums[k]} for k in sums for n in range(-5, 5)])
    line = [
        sys.executable,
        "-m",
        "chunkwise",
        "export",
        "t",
        folder,
        "--files=6",
        "--dir",
        cluster.folder,
    ]
    assert b"wrote 30 records" in subprocess.run(line, check=True, capture_output=True).stdout
    assert len(list(folder.glob("part-*"))) == 3
    assert not pyarrow or len(set(map(pyarrow.parquet.read_schema, folder.glob("part-*")))) == 1
    assert copy.load(folder).records == 30 and values(copy) == values(source)
    assert b"needs a new folder" in subprocess.run(line, capture_output=True).stderr
