"""What a caller may write (dicts, a pandas DataFrame, an Arrow table), as one packed batch.

pandas and pyarrow are needed only by those who pass an object of theirs.
"""

import math
import operator
import sys
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

from .arrow import plain_column, values_of, with_index
from .columns import OUT_OF_YEARS, pack_column
from .errors import InvalidInput
from .nested import as_json_text
from .records import PackedColumn, pack

Columns = Mapping[str, str]  # Names and types.

_NUMPY_TYPES = {"int": "int64", "float": "float64", "bool": "bool"}
_NUMPY_KINDS = {"int": "i", "float": "f", "bool": "b"}
_SECONDS = range(-62_135_596_800, 253_402_300_800)  # Those of the years 1 to 9999.
_PER_SECOND = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9}
# For each type, how the names of Arrow's types that fit it begin, and the one that it is sent as.
# A new column gets the first that fits, so a date is text, as it is from CSV.
ARROW_TYPES = {
    "bool": (("bool",), "uint8"),
    "int": (("int8", "int16", "int32", "int64", "uint"), "int64"),
    "float": (("halffloat", "float", "double"), "float64"),
    "str": (("string", "large_string", "null", "date"), "string"),
    "bytes": (("binary", "large_binary", "fixed_size_binary"), "binary"),
    "timestamp": (("timestamp", "date"), "timestamp[us]"),
    "decimal": (("decimal",), "string"),
}


def _is_instance(value: Any, module: str, *classes: str) -> bool:
    """Another thread may be halfway through importing the module."""
    return isinstance(value, tuple(getattr(sys.modules.get(module), c, ()) for c in classes))


def is_frame(rows: Any) -> bool:
    return _is_instance(rows, "pandas", "DataFrame")


def is_arrow(rows: Any) -> bool:
    return _is_instance(rows, "pyarrow", "Table", "RecordBatch")


def with_frame_index(frame: Any) -> Any:
    """Its index as columns. Only one that numbers the rows, or repeats a column, is left out."""
    named = []
    for level, name in enumerate(frame.index.names):
        values = frame.index.get_level_values(level)
        is_outer = level < frame.index.nlevels - 1  # As `concat` of a dict gives its keys.
        has_keys = is_outer and not values.equals(sys.modules["pandas"].RangeIndex(len(frame)))
        if name is None and len(frame) and (has_keys or values.dtype.kind not in "iu"):
            raise InvalidInput(
                "the frame's index holds values but has no name; name it with rename_axis(), "
                "or drop it with reset_index(drop=True)"
            )
        if name is None:
            continue
        if name not in frame.columns:
            named.append(level)
        elif frame[name].ndim == 1 and not values.equals(sys.modules["pandas"].Index(frame[name])):
            raise InvalidInput(
                f"the frame's index and its column {name!r} have one name but other values; "
                "rename one, or drop the index with reset_index(drop=True)"
            )
    return frame.reset_index(named) if named else frame


def pack_keys(columns: Columns, rows: Any) -> bytes:
    """`pack_batch` where records are only named, so that a frame's index may hold anything."""
    if is_frame(rows):
        named = [name for name in rows.index.names if name in columns and name not in rows.columns]
        rows = (rows.reset_index(named) if named else rows).reset_index(drop=True)
    return pack_batch(columns, rows)


def names_updated_by(rows: Any, before: int = 0) -> list[Any]:
    """`rows` is a frame or a list of dicts. A dict cannot leave a column out, since that
    could mean either "set it to None" or "leave it". `before` records came before these."""
    if is_frame(rows) or is_arrow(rows):
        names = list(with_frame_index(rows)) if is_frame(rows) else with_index(rows).schema.names
    elif rows and all(issubclass(kind, Mapping) for kind in set(map(type, rows))):
        names = list(first := rows[0].keys())
        for number, row in enumerate(rows, before + 1):
            if row.keys() != first:
                raise InvalidInput(
                    f"record {number}: only some records name the column "
                    f"{min(row.keys() ^ first, key=str)!r}, and those of one update must all name "
                    "the same; send them apart"
                )
    else:
        return []
    return list(names)


def updated_columns(columns: Columns, rows: Any) -> Columns:
    _check_names(columns, names := names_updated_by(rows))
    return {name: columns[name] for name in names} or columns


def pack_batch(columns: Columns, rows: Any, first: int = 0) -> bytes:
    """`first` is how many records came before these, for messages."""
    if is_frame(rows):
        rows = with_frame_index(rows)
        _check_names(columns, list(rows.columns))
        packed = [_pack_series(name, columns[name], rows[name], first) for name in rows.columns]
    elif is_arrow(rows):
        rows = with_index(rows)
        _check_names(columns, rows.schema.names)
        packed = [_pack_arrow(n, columns[n], rows.column(n), first) for n in rows.schema.names]
    else:
        rows = list(dicts_in(rows))
        packed = _pack_dicts(columns, rows, first)
    return pack(len(rows), packed)


def _check_names(columns: Columns, names: Sequence[Any]) -> None:
    for name in names:
        if name not in columns:
            raise InvalidInput(f"unknown column {name!r}; the columns are {', '.join(columns)}")
        if names.count(name) > 1:
            raise InvalidInput(f"column {name!r} appears twice")


def dicts_in(rows: Any) -> Iterable[Any]:
    """A generator may give one dict again and again with other values, so its dicts are copied."""
    if isinstance(rows, Mapping):
        return [rows]
    if not isinstance(rows, Iterable) or isinstance(rows, str | bytes):
        raise InvalidInput(
            f"expected dicts, a DataFrame or an Arrow table, not {type(rows).__name__}"
        )
    if isinstance(rows, list | tuple):
        return rows
    return (dict(row) if isinstance(row, Mapping) else row for row in rows)


def _pack_dicts(columns: Columns, rows: list[Mapping[str, Any]], first: int) -> list[PackedColumn]:
    kinds = set(map(type, rows))
    for kind in kinds:
        if not issubclass(kind, Mapping):
            raise InvalidInput(f"each record must be a dict, not a {kind.__name__}")
    if kinds == {dict} and set(map(len, rows)) == {len(columns)}:
        try:
            return [
                pack_column(name, declared, list(map(operator.itemgetter(name), rows)), first)
                for name, declared in columns.items()
            ]
        except KeyError:
            pass  # Some record has another column in this one's place.
    _check_names(columns, sorted(set().union(*rows), key=str))
    return [
        pack_column(name, declared, [row.get(name) for row in rows], first)
        for name, declared in columns.items()
    ]


def _nulls_of(declared: str, missing: Any) -> bytes | None:
    """None if a value is missing that may not be; the slow way then names its record."""
    if not missing.any():
        return b""
    return bytes(missing.tobytes()) if declared.endswith("?") else None


def _check_years(name: str, counts: Iterable[int], unit: str) -> None:
    """Before any change of unit, which may overflow in silence."""
    for count in counts:
        if count // _PER_SECOND[unit] not in _SECONDS:
            raise InvalidInput(f"column '{name}': the time {count} {unit} from 1970 {OUT_OF_YEARS}")


def _stored_values(name: str, kind: str, series: Any) -> Any:
    """The series as a NumPy array in the column's stored form, if no value needs a look."""
    dtype = series.dtype
    if kind == "timestamp" and dtype.kind == "M":
        times = series.values
        if len(known := times[times == times].view("int64")):
            unit = sys.modules["numpy"].datetime_data(times.dtype)[0]
            _check_years(name, (int(known.min()), int(known.max())), unit)
        whole = times.astype("datetime64[us]")
        return whole if ((whole == times) | (times != times)).all() else None
    fits = dtype.kind == _NUMPY_KINDS.get(kind) or (kind, dtype.kind) == ("int", "u")
    if not fits or getattr(dtype, "itemsize", 16) > 8:
        return None
    if dtype.kind == "u" and series.count() and int(series.max()) >= 2**63:
        return None
    if kind == "float":
        return series.to_numpy("float64", na_value=math.nan)
    if not hasattr(dtype, "na_value"):
        return series.to_numpy(_NUMPY_TYPES[kind])
    return series.to_numpy(_NUMPY_TYPES[kind], na_value=0)


def _pack_series(name: str, declared: str, series: Any, first: int) -> PackedColumn:
    """In pandas NaN also means "missing", so it is None except in a column of type `float`."""
    kind = declared.rstrip("?")
    if hasattr(series.dtype, "pyarrow_dtype"):
        return _pack_arrow(name, declared, series.array.__arrow_array__(), first)
    if hasattr(series, "sparse"):
        series = series.sparse.to_dense()
    if hasattr(series, "cat"):
        # pandas would make floats of whole numbers if one is missing.
        values = [*series.cat.categories.tolist(), math.nan if declared == "float" else None]
        return pack_column(name, declared, [values[c] for c in series.cat.codes.tolist()], first)
    if kind == "int" and str(series.dtype) == "float64":
        # Whole numbers become floats in pandas as soon as one is missing.
        numbers = series.fillna(0).to_numpy()
        if ((numbers == numbers.round()) & (abs(numbers) < 2**53)).all():
            series = series.astype("Int64")
    if kind == "str" and (packed := _pack_ascii(name, series)):
        return packed
    if (values := _stored_values(name, kind, series)) is not None:
        keeps_nan = declared == "float" and not hasattr(series.dtype, "na_value")
        nulls = b"" if keeps_nan else _nulls_of(declared, series.isna().to_numpy())
        if nulls is not None:
            return PackedColumn(name, kind, nulls, values.tobytes())
    listed = series.tolist() if series.dtype.kind in "fO" else None
    if listed is None or (declared != "float" and set(map(type, listed)) != {str}):
        listed = series.to_numpy(object, na_value=None).tolist()
    return pack_column(name, declared, listed, first)


def _pack_ascii(name: str, series: Any) -> PackedColumn | None:
    """The usual text, without looking for missing values first: `join` refuses those."""
    values = series.tolist()
    try:
        text = "".join(values)
    except TypeError:
        return None
    if not text.isascii() or len(text) >= 2**32:
        return None
    lengths = sys.modules["numpy"].fromiter(map(len, values), "uint32", len(values))
    offsets = bytes(4) + lengths.cumsum(dtype="uint32").tobytes()
    return PackedColumn(name, "str", offsets=offsets, text=text.encode())


def _pack_arrow(name: str, declared: str, column: Any, first: int) -> PackedColumn:
    kind = declared.rstrip("?")
    column = plain_column(column)
    if column.type.num_fields and kind == "str":
        column = as_json_text(name, column)
    whole = column.combine_chunks() if hasattr(column, "chunks") else column
    if hasattr(whole, "dictionary_decode"):
        whole = whole.dictionary_decode()
    if str(whole.type).startswith(ARROW_TYPES["timestamp"][0]):
        _check_arrow_years(name, whole)
    stored = _cast_arrow(kind, whole) if len(whole) else None
    if stored is None or (whole.null_count and not declared.endswith("?")):
        return pack_column(name, declared, values_of(name, whole), first)
    nulls = _arrow_buffer(stored.is_null().cast("uint8"), 1) if stored.null_count else b""
    if kind in ("int", "float", "timestamp", "bool"):
        return PackedColumn(name, kind, nulls, _arrow_buffer(stored, 1 if kind == "bool" else 8))
    stored = sys.modules["pyarrow"].concat_arrays([stored])  # Its text then starts at 0.
    offsets = _arrow_buffer(stored, 4, extra=1)
    text = bytes(memoryview(stored.buffers()[2] or b"")[: int.from_bytes(offsets[-4:], "little")])
    return PackedColumn(name, kind, nulls, offsets=offsets, text=text)


def _check_arrow_years(name: str, times: Any) -> None:
    import pyarrow.compute

    in_days = times.type.bit_width == 32
    ends = pyarrow.compute.min_max(times.view("int32" if in_days else "int64")).as_py().values()
    counts = [count * 86_400 if in_days else count for count in ends if count is not None]
    _check_years(name, counts, "s" if in_days else getattr(times.type, "unit", "ms"))


def _cast_arrow(kind: str, values: Any) -> Any:
    """None unless Arrow can put the values in the column's stored form with no loss."""
    prefixes, stored_as = ARROW_TYPES[kind]
    if not str(values.type).startswith(prefixes):
        return None
    try:
        return values.cast(stored_as)
    except (ValueError, NotImplementedError):
        return None


def _arrow_buffer(values: Any, width: int, extra: int = 0) -> bytes:
    begin, end = values.offset, values.offset + len(values) + extra
    return bytes(memoryview(values.buffers()[1])[width * begin : width * end])
