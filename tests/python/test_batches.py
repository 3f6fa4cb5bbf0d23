"""Dicts, DataFrames and Arrow tables all pack to the same records."""

import datetime
import decimal

import chunkwise
import numpy
import pandas
import pytest
from chunkwise.batches import pack_batch
from chunkwise.loading import paginate
from chunkwise.records import unpack

COLUMNS = dict(id="int", n="int?", x="float", s="str", b="bool?", at="timestamp?", d="decimal?")
NOON = datetime.datetime(2026, 1, 1, 12, tzinfo=datetime.UTC)
ROWS = [
    dict(zip(COLUMNS, [i, i or None, i / 3, "é" * i, i > 2 or None, None, None])) for i in range(5)
]
ROWS[3].update(at=NOON, d=decimal.Decimal("1.50"))


def round_trip(rows, columns=COLUMNS):
    return unpack(pack_batch(columns, rows))


def test_dicts_and_frames():
    assert round_trip(ROWS) == ROWS
    assert round_trip(pandas.DataFrame(ROWS)) == ROWS
    assert round_trip(pandas.DataFrame(ROWS).convert_dtypes()[1:]) == ROWS[1:]
    assert round_trip(pandas.DataFrame(ROWS).astype({"s": "category", "id": "int32"})) == ROWS
    assert round_trip([]) == []


def test_typed_series_keep_their_values_and_lose_none_silently():
    frame = pandas.DataFrame(
        {
            "n": pandas.array([1, None], "Int8"),
            "x": pandas.array([0.5, None], "Float32"),
            "b": pandas.array([None, True], "boolean"),
            "at": pandas.Series([NOON, None]).dt.tz_convert("Asia/Tokyo"),
        }
    )
    columns = {"n": "int?", "x": "float?", "b": "bool?", "at": "timestamp?"}
    assert [list(record.values()) for record in round_trip(frame, columns)] == [
        [1, 0.5, None, NOON],
        [None, None, True, None],
    ]
    for name, declared in columns.items():
        with pytest.raises(chunkwise.InvalidInput, match=f"column '{name}' of record "):
            round_trip(frame[[name]], {name: declared.rstrip("?")})
    for name, values in [("at", [pandas.Timestamp(1, unit="ns")]), ("n", [numpy.uint64(2**63)])]:
        with pytest.raises(chunkwise.InvalidInput, match=f"column '{name}' of record 1"):
            round_trip(pandas.DataFrame({name: values}), columns)


def test_arrow():
    pyarrow = pytest.importorskip("pyarrow")
    table = pyarrow.Table.from_pylist(ROWS)
    assert round_trip(table) == ROWS
    assert round_trip(table.to_batches()[0][2:4]) == ROWS[2:4]
    assert round_trip(pyarrow.concat_tables([table[1:], table])) == ROWS[1:] + ROWS


def test_values_convert_only_when_nothing_is_lost():
    given = {"id": numpy.int32(1), "x": 2, "s": "", "at": NOON.replace(tzinfo=None), "d": "1e3"}
    (record,) = round_trip([given])
    assert repr([record.id, record.x, record.at, record.d]) == repr(
        [1, 2.0, NOON, decimal.Decimal("1e3")]
    )
    for name, value in [("id", 1.0), ("x", 2**53 + 1), ("d", 0.1), ("s", "\ud800"), ("b", 1)]:
        with pytest.raises(chunkwise.InvalidInput, match=f"column '{name}' of record 1"):
            round_trip([{**given, name: value}])
    with pytest.raises(chunkwise.InvalidInput, match="column 'n' of record 1: 0.5"):
        round_trip(pandas.DataFrame({"n": [0.5, None]}))


def test_pages_hold_every_record_once():
    rows = [{"id": i} for i in range(2500)]
    pages = list(paginate({"id": "int"}, [pandas.DataFrame(rows), iter(rows)]))
    assert len(pages) > 2 and [record for page in pages for record in unpack(page)] == rows * 2


@pytest.mark.parametrize(
    "declared, values",
    [
        ("int?", pandas.array([2**64 - 1, None], "UInt64")),
        ("int?", pandas.arrays.SparseArray(numpy.array([2**63], "uint64"))),
        ("int?", pandas.Categorical([2**64 - 1, None])),
        ("int?", numpy.array([5], "timedelta64[ns]")),
        ("int?", pandas.array([numpy.timedelta64(5, "ns"), "x"], object)),
        ("int?", [2.0**53 + 2, None]),
        ("float?", pandas.Categorical([2**53 + 1, 1]).remove_categories([1])),
        ("float?", pandas.array([2**53 + 1, None], "Int64")),
        ("float?", numpy.array([1], "longdouble") / 3),
        ("float?", numpy.array([1 + 2j])),
    ],
)
def test_no_series_is_narrowed(declared, values):
    with pytest.raises(chunkwise.InvalidInput, match="column 'v'"):
        round_trip(pandas.DataFrame({"v": values}), {"v": declared})


def test_large_whole_numbers_beside_missing_ones_stay_exact():
    large = 2**63 - 1
    for values in (
        pandas.array([large, None], "UInt64"),
        pandas.Categorical.from_codes([0, -1], [large]),
    ):
        assert round_trip(pandas.DataFrame({"n": values})) == [{"n": large}, {"n": None}]


@pytest.mark.skipif(pandas.__version__ < "2", reason="its times are all in nanoseconds")
def test_a_time_past_the_calendar_does_not_wrap_around():
    for seconds in 2**62, 10**12:
        times = pandas.Series(numpy.array([seconds], "datetime64[s]"))
        with pytest.raises(chunkwise.InvalidInput, match="column 'at'.* years 1 to 9999"):
            round_trip(pandas.DataFrame({"at": times}))
