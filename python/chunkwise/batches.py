"""What a caller may write (dicts, a pandas DataFrame, an Arrow table), as one packed batch.

pandas and pyarrow are never imported here: an object of theirs brings its own methods.
"""

import operator
import sys
from array import array
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

from .columns import pack_column
from .errors import InvalidInput
from .records import PackedColumn, pack

Columns = Mapping[str, str]  # Names and types.

_NUMPY_TYPES = {"int": "int64", "float": "float64", "bool": "bool"}


def _is_instance(value: Any, module: str, *classes: str) -> bool:
    loaded = sys.modules.get(module)
    return loaded is not None and isinstance(value, tuple(getattr(loaded, c) for c in classes))


def is_frame(rows: Any) -> bool:
    return _is_instance(rows, "pandas", "DataFrame")


def is_arrow(rows: Any) -> bool:
    return _is_instance(rows, "pyarrow", "Table", "RecordBatch")


def pack_batch(columns: Columns, rows: Any, first: int = 0) -> bytes:
    """`first` is how many records came before these, for messages."""
    if is_frame(rows):
        named = [name for name in rows.index.names if name in columns and name not in rows.columns]
        rows = rows.reset_index(named) if named else rows
        _check_names(columns, list(rows.columns))
        packed = [_pack_series(name, columns[name], rows[name], first) for name in rows.columns]
    elif is_arrow(rows):
        _check_names(columns, rows.schema.names)
        packed = [_pack_arrow(n, columns[n], rows.column(n), first) for n in rows.schema.names]
    else:
        rows = _as_dicts(rows)
        packed = _pack_dicts(columns, rows, first)
    return pack(len(rows), packed)


def _check_names(columns: Columns, names: Sequence[Any]) -> None:
    for name in names:
        if name not in columns:
            raise InvalidInput(f"unknown column {name!r}; the columns are {', '.join(columns)}")
        if names.count(name) > 1:
            raise InvalidInput(f"column {name!r} appears twice")


def _as_dicts(rows: Any) -> list[Mapping[str, Any]]:
    if isinstance(rows, Mapping):
        return [rows]
    if not isinstance(rows, Iterable) or isinstance(rows, str | bytes):
        raise InvalidInput(
            f"expected dicts, a DataFrame or an Arrow table, not {type(rows).__name__}"
        )
    listed = list(rows)
    for kind in set(map(type, listed)):
        if not issubclass(kind, Mapping):
            raise InvalidInput(f"each record must be a dict, not a {kind.__name__}")
    return listed


def _pack_dicts(columns: Columns, rows: list[Mapping[str, Any]], first: int) -> list[PackedColumn]:
    if set(map(type, rows)) == {dict} and set(map(len, rows)) == {len(columns)}:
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


def _pack_series(name: str, declared: str, series: Any, first: int) -> PackedColumn:
    """In pandas NaN also means "missing", so it is None except in a column of type `float`."""
    kind = declared.rstrip("?")
    if str(series.dtype) == _NUMPY_TYPES.get(kind):
        nulls = series.isna().to_numpy().tobytes() if declared == "float?" else b""
        return PackedColumn(name, kind, nulls, series.to_numpy().tobytes())
    if kind == "int" and str(series.dtype) == "float64":
        # Whole numbers become floats in pandas as soon as one is missing.
        if (series.isna() | ((series % 1 == 0) & (series.abs() < 2**53))).all():
            series = series.astype("Int64")
    if declared == "float" and series.dtype.kind in "fO":
        return pack_column(name, declared, series.tolist(), first)
    return pack_column(name, declared, series.to_numpy(object, na_value=None).tolist(), first)


def _pack_arrow(name: str, declared: str, column: Any, first: int) -> PackedColumn:
    kind = declared.rstrip("?")
    stored_as = {"int64": "int", "double": "float", "string": "str", "binary": "bytes"}
    if stored_as.get(str(column.type)) != kind or column.null_count or not len(column):
        return pack_column(name, declared, column.to_pylist(), first)
    whole = column.combine_chunks() if hasattr(column, "chunks") else column
    begin, end = whole.offset, whole.offset + len(whole)
    data = [memoryview(buffer).cast("B") for buffer in whole.buffers()[1:]]
    if kind in ("int", "float"):
        return PackedColumn(name, kind, values=bytes(data[0][8 * begin : 8 * end]))
    offsets = data[0][4 * begin : 4 * end + 4].cast("I")
    text = bytes(data[1][offsets[0] : offsets[-1]])
    rebased = array("I", [offset - offsets[0] for offset in offsets])
    return PackedColumn(name, kind, offsets=rebased.tobytes(), text=text)
