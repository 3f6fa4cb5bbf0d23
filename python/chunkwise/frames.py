"""Scans and results as pandas frames and Arrow tables, a column at a time."""

import contextlib
import dataclasses
import importlib
from collections.abc import Iterable, Iterator, Mapping, Sequence
from operator import attrgetter, itemgetter
from types import SimpleNamespace
from typing import Any

from .errors import InvalidInput
from .records import PackedColumn, unpack_columns

_NUMPY_TYPES = {"int": "int64", "float": "float64", "bool": "bool", "timestamp": "M8[us]"}


def _library(name: str) -> Any:
    try:
        return importlib.import_module(name)
    except ImportError:
        raise InvalidInput(f"this needs {name}: pip install {name}") from None


def _nulls(column: PackedColumn) -> Any:
    return _library("numpy").frombuffer(column.nulls, bool) if 1 in column.nulls else None


def _arrow_array(column: PackedColumn) -> Any:
    pyarrow, numpy = _library("pyarrow"), _library("numpy")
    if column.type in _NUMPY_TYPES:
        kind = pyarrow.timestamp("us", "UTC") if column.type == "timestamp" else None
        values = numpy.frombuffer(column.values, _NUMPY_TYPES[column.type])
        return pyarrow.array(values, kind, mask=_nulls(column))
    offsets = column.offsets or bytes(4)
    entries = pyarrow.Array.from_buffers(
        pyarrow.binary() if column.type == "bytes" else pyarrow.string(),
        len(offsets) // 4 - 1,
        [None, pyarrow.py_buffer(offsets), pyarrow.py_buffer(column.text)],
    )
    codes = (
        numpy.frombuffer(column.values, "uint32") if column.values else numpy.arange(len(entries))
    )
    return entries.take(pyarrow.array(codes, mask=_nulls(column)))


def _arrow_decimals(name: str, texts: Any) -> Any:
    """With as many places as the longest has."""
    pyarrow, compute = _library("pyarrow"), _library("pyarrow.compute")
    fractions = compute.struct_field(compute.extract_regex(texts, r"\.(?P<digits>\d*)"), [0])
    places = compute.max(compute.utf8_length(fractions)).as_py() or 0
    for digits, make in (38, pyarrow.decimal128), (76, pyarrow.decimal256):
        try:
            return texts.cast(make(digits, places))
        except pyarrow.ArrowInvalid as error:
            failure = error
    raise InvalidInput(f"column '{name}' does not fit a decimal type of Arrow: {failure}")


def _by_column(pages: Iterable[bytes]) -> Iterator[Sequence[PackedColumn]]:
    return zip(*(unpack_columns(page)[1] for page in pages))


def pages_to_arrow(pages: Iterable[bytes]) -> Any:
    pyarrow = _library("pyarrow")
    arrays = {}
    for parts in _by_column(pages):
        name, array = parts[0].name, pyarrow.chunked_array(list(map(_arrow_array, parts)))
        arrays[name] = _arrow_decimals(name, array) if parts[0].type == "decimal" else array
    return pyarrow.table(arrays)


def _numpy_array(column: PackedColumn) -> Any:
    numpy = _library("numpy")
    if column.type in _NUMPY_TYPES:
        return numpy.frombuffer(column.values, _NUMPY_TYPES[column.type])
    if column.type == "str" and column.values and 1 not in column.nulls:
        entries = dataclasses.replace(column, values=b"")
        return _numpy_array(entries)[numpy.frombuffer(column.values, "uint32")]
    fields = column.to_list()
    return numpy.fromiter(fields, object, len(fields))


def _series(parts: Sequence[PackedColumn]) -> Any:
    pandas, numpy = _library("pandas"), _library("numpy")
    kind, text_type = parts[0].type, pandas.Series([""]).dtype
    if kind == "str" and getattr(text_type, "storage", None) == "pyarrow":
        texts = _library("pyarrow").chunked_array(list(map(_arrow_array, parts)))
        return pandas.Series(text_type.__from_arrow__(texts))
    arrays = list(map(_numpy_array, parts))
    values = numpy.concatenate(arrays)
    if kind in _NUMPY_TYPES and any(1 in part.nulls for part in parts):
        flags = b"".join(part.nulls or bytes(len(array)) for part, array in zip(parts, arrays))
        missing = numpy.frombuffer(flags, bool).copy()
        if kind in ("int", "bool"):
            masked = pandas.arrays.IntegerArray if kind == "int" else pandas.arrays.BooleanArray
            return pandas.Series(masked(values, missing))
        values[missing] = "NaT" if kind == "timestamp" else numpy.nan
    series = pandas.Series(values, copy=False)
    return series.dt.tz_localize("UTC") if kind == "timestamp" else series


def pages_to_pandas(pages: Iterable[bytes]) -> Any:
    columns = {parts[0].name: _series(parts) for parts in _by_column(pages)}
    return _library("pandas").DataFrame(columns, copy=False)


def _names_in(item: Any) -> list[Any] | None:
    """Those of its parts, if it has named ones."""
    if dataclasses.is_dataclass(item):
        return [field.name for field in dataclasses.fields(item)]
    if isinstance(item, SimpleNamespace):
        return list(vars(item))
    return list(item._fields) if isinstance(item, tuple) and hasattr(item, "_fields") else None


def _columns_of(items: Sequence[Any], name: str) -> list[tuple[Any, Sequence[Any]]]:
    """Items that are all alike give a column for each part; any others give one."""
    kinds = set(map(type, items))
    if items and all(issubclass(kind, Mapping) for kind in kinds):
        names = dict.fromkeys(key for item in items for key in item)
        return [(key, [item.get(key) for item in items]) for key in names]
    if len(kinds) == 1 and (fields := _names_in(items[0])):
        return [(field, list(map(attrgetter(field), items))) for field in fields]
    if items and kinds <= {tuple, list} and len(lengths := set(map(len, items))) == 1:
        return [(f"{name}_{i}", list(map(itemgetter(i), items))) for i in range(lengths.pop())]
    return [(name, items)]


def _exact_series(values: Sequence[Any]) -> Any:
    """pandas would make floats of whole numbers beside a None."""
    pandas, kinds = _library("pandas"), set(map(type, values))
    if kinds in ({int}, {float}):
        with contextlib.suppress(OverflowError):
            numbers = _library("numpy").fromiter(values, next(iter(kinds)), len(values))
            return pandas.Series(numbers, copy=False)
    series = pandas.Series(values, dtype=None if values else object)
    if series.dtype.kind == "f" and kinds == {int, type(None)}:
        fits = all(-(2**63) <= value < 2**63 for value in values if value is not None)
        return pandas.Series(values, dtype="Int64" if fits else object)
    return series


def to_pandas(result: Any, columns: Sequence[str] | None = None) -> Any:
    """A frame with a row for each item of a job's list or set, or each entry of its dict. Tuples,
    dicts, records and dataclasses are spread over columns, which `columns` may name."""
    if isinstance(result, Mapping):
        parts = _columns_of(list(result), "key") + _columns_of(list(result.values()), "value")
    elif isinstance(result, Iterable) and not isinstance(result, str | bytes):
        parts = _columns_of(result if type(result) is list else list(result), "value")
    else:
        raise InvalidInput(f"a frame is made of a dict, list or set, not a {type(result).__name__}")
    if columns is not None and parts and not parts[0][1]:
        parts = [(name, []) for name in columns]
    names = [name for name, _ in parts] if columns is None else list(columns)
    if len(names) != len(parts):
        raise InvalidInput(f"the result has {len(parts)} columns, not {len(names)}")
    frame = _library("pandas").DataFrame(
        {i: _exact_series(part[1]) for i, part in enumerate(parts)}, copy=False
    )
    frame.columns = names
    return frame
