"""Scans and results as pandas frames and Arrow tables, a column at a time."""

import dataclasses
import importlib
import itertools
import numbers
import re
from collections.abc import Iterable, Iterator, Mapping, Sequence
from decimal import Decimal
from types import SimpleNamespace
from typing import Any

from .batches import with_frame_index
from .errors import InvalidInput
from .records import PackedColumn, unpack_columns

_NUMPY_TYPES = {"int": "int64", "float": "float64", "bool": "bool", "timestamp": "M8[us]"}
_MOST_DIGITS = 76
_MADE_UP_NAME = re.compile(r"(key|value)(_\d+)?")

Digits = tuple[int, int]  # Before the point, and after it.


def _library(name: str) -> Any:
    try:
        return importlib.import_module(name)
    except ImportError:
        raise InvalidInput(f"this needs {name}: pip install {name}") from None


def _nulls(column: PackedColumn, rows: slice) -> Any:
    return _library("numpy").frombuffer(column.nulls, bool)[rows] if 1 in column.nulls else None


def _arrow_array(column: PackedColumn, rows: slice = slice(None)) -> Any:
    pyarrow, numpy = _library("pyarrow"), _library("numpy")
    if column.type in _NUMPY_TYPES:
        kind = pyarrow.timestamp("us", "UTC") if column.type == "timestamp" else None
        values = numpy.frombuffer(column.values, _NUMPY_TYPES[column.type])
        return pyarrow.array(values[rows], kind, mask=_nulls(column, rows))
    offsets = column.offsets or bytes(4)
    entries = pyarrow.Array.from_buffers(
        pyarrow.binary() if column.type == "bytes" else pyarrow.string(),
        len(offsets) // 4 - 1,
        [None, pyarrow.py_buffer(offsets), pyarrow.py_buffer(column.text)],
    )
    codes = (
        numpy.frombuffer(column.values, "uint32") if column.values else numpy.arange(len(entries))
    )
    return entries.take(pyarrow.array(codes[rows], mask=_nulls(column, rows)))


def _without_exponent(text: str | None) -> str | None:
    """As it is if Arrow could not hold it anyway."""
    number = Decimal(text or 0)
    return format(number, "f") if text and abs(number.adjusted()) <= _MOST_DIGITS else text


def _measure_decimals(name: str, texts: Any) -> tuple[Any, Digits]:
    """The texts without exponents, and their most digits. Those are counted here, because Arrow's
    cast wraps around in silence."""
    pyarrow, compute = _library("pyarrow"), _library("pyarrow.compute")
    pattern = r"^-?0*(?P<whole>\d*)\.?(?P<places>\d*)$"
    parts = compute.extract_regex(texts, pattern)
    if parts.null_count > texts.null_count:
        texts = pyarrow.chunked_array([list(map(_without_exponent, texts.to_pylist()))], "string")
        parts = compute.extract_regex(texts, pattern)
    if parts.null_count > texts.null_count:
        misfit = texts.filter(parts.is_null()).drop_null()[0].as_py()
        raise InvalidInput(f"column '{name}' has {misfit}, which no decimal type of Arrow holds")
    whole, places = (
        compute.max(compute.utf8_length(compute.struct_field(parts, [part]))).as_py() or 0
        for part in (0, 1)
    )
    return texts, (whole, places)


def _arrow_decimals(name: str, texts: Any, given: Digits | None) -> Any:
    """With as many places as the longest has, unless the digits are given."""
    pyarrow = _library("pyarrow")
    texts, measured = _measure_decimals(name, texts)
    whole, places = given or measured
    for digits, make in (38, pyarrow.decimal128), (_MOST_DIGITS, pyarrow.decimal256):
        if whole + places <= digits:
            return texts.cast(make(digits, places))
    raise InvalidInput(
        f"column '{name}' does not fit a decimal type of Arrow: it needs {whole} digits before the "
        f"point and {places} after it, and {_MOST_DIGITS} is the most in all"
    )


def _by_column(pages: Iterable[bytes]) -> Iterator[Sequence[PackedColumn]]:
    return zip(*(unpack_columns(page)[1] for page in pages))


def count_digits(page: bytes) -> dict[str, Digits]:
    """For a page of decimal columns."""
    columns = unpack_columns(page)[1]
    return {each.name: _measure_decimals(each.name, _arrow_array(each))[1] for each in columns}


def pages_to_arrow(pages: Iterable[bytes]) -> Any:
    return _to_arrow(_by_column(pages), {}, slice(None))


def page_in_slices(page: bytes, digits: Mapping[str, Digits], size: int) -> Iterator[Any]:
    """Arrow tables with about `size` bytes of the texts that the page has once for many records.
    At least one."""
    numpy, (count, columns) = _library("numpy"), unpack_columns(page)
    sizes = numpy.zeros(count, "int64")
    for column in columns:
        if column.values and len(column.offsets) > 4:
            lengths = numpy.diff(numpy.frombuffer(column.offsets, "uint32"))
            sizes += lengths.take(numpy.frombuffer(column.values, "uint32"), mode="clip")
    cuts = numpy.flatnonzero(numpy.diff(sizes.cumsum() // size)) + 1
    for bounds in itertools.pairwise([0, *cuts, count]):
        yield _to_arrow(([each] for each in columns), digits, slice(*bounds))


def _to_arrow(
    columns: Iterable[Sequence[PackedColumn]], digits: Mapping[str, Digits], rows: slice
) -> Any:
    pyarrow = _library("pyarrow")
    arrays = {}
    for parts in columns:
        name, array = parts[0].name, pyarrow.chunked_array([_arrow_array(p, rows) for p in parts])
        arrays[name] = (
            _arrow_decimals(name, array, digits.get(name)) if parts[0].type == "decimal" else array
        )
    return pyarrow.table(arrays)


def _numpy_array(column: PackedColumn) -> Any:
    numpy = _library("numpy")
    if column.type in _NUMPY_TYPES:
        return numpy.frombuffer(column.values, _NUMPY_TYPES[column.type])
    fields = column.to_list()
    return numpy.fromiter(fields, object, len(fields))


def _series(parts: Sequence[PackedColumn]) -> Any:
    pandas, numpy = _library("pandas"), _library("numpy")
    kind, arrays = parts[0].type, list(map(_numpy_array, parts))
    values = numpy.concatenate(arrays)
    if kind in _NUMPY_TYPES and any(1 in part.nulls for part in parts):
        flags = b"".join(part.nulls or bytes(len(array)) for part, array in zip(parts, arrays))
        missing = numpy.frombuffer(flags, bool).copy()
        if kind in ("int", "bool"):
            masked = pandas.arrays.IntegerArray if kind == "int" else pandas.arrays.BooleanArray
            return pandas.Series(masked(values, missing))
        values[missing] = "NaT" if kind == "timestamp" else numpy.nan
    try:
        series = pandas.Series(values)
    except pandas.errors.OutOfBoundsDatetime:  # Before pandas 2, only the years 1678 to 2261.
        return pandas.Series([time for part in parts for time in part.to_list()], dtype=object)
    return series.dt.tz_localize("UTC") if kind == "timestamp" else series


def pages_to_pandas(pages: Iterable[bytes]) -> Any:
    columns = {parts[0].name: _series(parts) for parts in _by_column(pages)}
    return _library("pandas").DataFrame(columns, copy=False)


def _names_in(item: Any) -> list[Any] | None:
    """Those of its parts, if it has named ones."""
    if dataclasses.is_dataclass(item):
        return [field.name for field in dataclasses.fields(item)]
    return list(item._fields) if isinstance(item, tuple) and hasattr(item, "_fields") else None


def _columns_of(items: Sequence[Any], name: str) -> list[tuple[Any, Sequence[Any]]]:
    """Items that are all alike give a column for each part; any others give one."""
    kinds = set(map(type, items))
    if items and all(issubclass(kind, SimpleNamespace) for kind in kinds):
        return _columns_of(list(map(vars, items)), name)
    if items and all(issubclass(kind, Mapping) for kind in kinds):
        names = dict.fromkeys(key for item in items for key in item)
        return [(key, [item.get(key) for item in items]) for key in names]
    if len(kinds) == 1 and (fields := _names_in(items[0])):
        return [(field, [getattr(item, field) for item in items]) for field in fields]
    if items and kinds <= {tuple, list} and len(lengths := set(map(len, items))) == 1:
        return [(f"{name}_{i}", [item[i] for item in items]) for i in range(lengths.pop())]
    return [(name, items)]


def _exact_series(values: Sequence[Any]) -> Any:
    """pandas would make floats of whole numbers beside a None, and round them beside a float."""
    pandas = _library("pandas")
    series = pandas.Series(values, dtype=None if len(values) else object)
    if series.dtype.kind not in "fc":
        return series
    kinds = set(map(type, values))
    of_whole = {kind for kind in kinds - {bool} if issubclass(kind, numbers.Integral)}
    whole = [int(value) for value in values if type(value) in of_whole]
    if not whole:
        return series
    if kinds - of_whole - {type(None)}:
        is_exact = all(series.dtype.type(value).item() == value for value in whole)
        return series if is_exact else pandas.Series(values, dtype=object)
    plain = [value if value is None else int(value) for value in values]
    fits = all(-(2**63) <= value < 2**63 for value in whole)
    return pandas.Series(plain, dtype="Int64" if fits else object)


def to_pandas(result: Any, columns: Sequence[str] | None = None) -> Any:
    """A frame with a row for each item of a job's list or set, or each entry of its dict or series.
    Tuples, dicts, records and dataclasses are spread over columns, which `columns` may name."""
    pandas = _library("pandas")
    if isinstance(result, pandas.DataFrame):
        keys = []
        if None in result.index.names and not result.index.equals(pandas.RangeIndex(len(result))):
            keys, result = _columns_of(list(result.index), "key"), result.reset_index(drop=True)
        parts = keys + [(name, each.array) for name, each in with_frame_index(result).items()]
    elif isinstance(result, pandas.Series):
        parts = _columns_of(list(result.index), "key") + _columns_of(list(result), "value")
    elif isinstance(result, Mapping):
        parts = _columns_of(list(result), "key") + _columns_of(list(result.values()), "value")
    elif isinstance(result, Iterable) and not isinstance(result, str | bytes):
        parts = _columns_of(list(result), "value")
    else:
        raise InvalidInput(f"a frame is made of a dict, list or set, not a {type(result).__name__}")
    if columns is not None and parts and not len(parts[0][1]):
        parts = [(name, []) for name in columns]
    names = [name for name, _ in parts] if columns is None else list(columns)
    if len(names) != len(parts):
        raise InvalidInput(f"the result has {len(parts)} columns, not {len(names)}")
    own = [name for name, _ in parts]
    fields = [name for name in own if not _MADE_UP_NAME.fullmatch(str(name))]
    if moved := [name for name, was in zip(names, own) if name != was and name in fields]:
        if len(set(names)) < len(names) or set(names) != set(own):
            raise InvalidInput(
                f"columns= would give the name {moved[0]!r} to another part than the one that has "
                f"it; the result's are {own}"
            )
        parts = [parts[own.index(name)] for name in names]
    frame = pandas.DataFrame({i: _exact_series(part[1]) for i, part in enumerate(parts)})
    frame.columns = names
    return frame
