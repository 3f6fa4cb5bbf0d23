"""Scans and results as frames and files, and the values of NumPy and pandas as parameters."""

import os
import sys
from collections import Counter, namedtuple
from datetime import UTC, datetime, timedelta
from decimal import Decimal

import numpy
import pandas
import pytest

import chunkwise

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


def test_a_scan_as_arrow_and_as_parquet(every_type, shared_cluster, tmp_path, monkeypatch):
    parquet = pytest.importorskip("pyarrow.parquet")
    assert every_type.to_arrow().to_pylist() == RECORDS
    assert every_type.to_arrow(start=9).num_rows == 0
    monkeypatch.setenv("PATH", os.path.dirname(sys.executable))
    shared_cluster.command("export", every_type.name, tmp_path / "a.parquet")
    assert parquet.read_table(tmp_path / "a.parquet").to_pylist() == RECORDS


def test_an_exported_csv_loads_back(db, every_type, shared_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", os.path.dirname(sys.executable))
    monkeypatch.delenv("PYTHONPATH", raising=False)
    file = tmp_path / "a.csv"
    shared_cluster.command("export", every_type.name, file, "--columns", "id,a_str,a_decimal")
    assert file.read_text().splitlines()[1:3] == ["1,café,1.50", "2,,"]
    shared_cluster.command("export", every_type.name, file)
    copy = db.create_table(every_type.name + "_copy", every_type.columns, "id")
    shared_cluster.command("load", copy.name, file)
    assert list(copy.scan()) == RECORDS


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
