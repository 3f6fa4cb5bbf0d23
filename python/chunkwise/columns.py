"""Turns one column of Python values into packed form, or says which value does not fit.

The usual case, where every value has exactly the expected type, runs no Python code per value.
"""

import contextlib
import itertools
import numbers
import operator
import uuid
from array import array
from collections.abc import Callable, Sequence
from datetime import MAXYEAR, MINYEAR, UTC, date, datetime
from decimal import Decimal
from typing import Any

from .errors import InvalidInput
from .records import MICROSECOND, UNIX_EPOCH, PackedColumn

NoneType: type = type(None)
OUT_OF_YEARS = "is outside the years 1 to 9999"


def plain(value: Any) -> Any:
    """A NumPy number as Python's."""
    is_numpy_scalar = type(value).__module__ == "numpy" and getattr(value, "ndim", None) == 0
    is_numpy_scalar = is_numpy_scalar and hasattr(value, "dtype")  # And no dtype itself.
    if is_numpy_scalar and isinstance(value, str) and value.endswith("\0"):
        return value  # Its item would lack the NUL, and a `str` would show it where this does not.
    return value.item() if is_numpy_scalar and value.dtype.kind in "biufU" else value


def _to_int(value: Any) -> int:
    # NumPy counts a timedelta64 as an integer, but it has no __index__.
    if isinstance(value, bool) or not isinstance(value, numbers.Integral):
        raise TypeError
    if not -(2**63) <= operator.index(value) < 2**63:
        raise ValueError("does not fit in 64 bits")
    return int(value)


def _to_float(value: Any) -> float:
    if isinstance(value, bool) or not isinstance(value, int | float):
        raise TypeError
    if isinstance(value, int) and (value.bit_length() > 1023 or float(value) != value):
        raise ValueError("is not exactly a float")
    return float(value)


def _to_bool(value: Any) -> bool:
    if not isinstance(value, bool):
        raise TypeError
    return value


def _is_day(value: Any) -> bool:
    return isinstance(value, date) and not isinstance(value, datetime)


def _to_timestamp(value: Any) -> int:
    if _is_day(value):
        value = datetime(value.year, value.month, value.day)
    if not isinstance(value, datetime):
        raise TypeError
    if value != value:
        raise ValueError("is not a time; write None for a missing one")
    if not MINYEAR <= value.year <= MAXYEAR:
        raise ValueError(OUT_OF_YEARS)
    if getattr(value, "nanosecond", 0):
        raise ValueError("is finer than a microsecond")
    # Subclasses, such as that of pandas, subtract far more slowly.
    aware = value if value.utcoffset() is not None else value.replace(tzinfo=UTC)
    return datetime.__sub__(aware, UNIX_EPOCH) // MICROSECOND


def _to_utf8(value: Any) -> bytes:
    if _is_day(value):
        value = date.isoformat(value)
    elif isinstance(value, uuid.UUID):
        value = str(value)
    if not isinstance(value, str):
        raise TypeError
    try:
        return value.encode()
    except UnicodeEncodeError:
        raise ValueError("is not valid Unicode") from None


def _to_bytes(value: Any) -> bytes:
    if not isinstance(value, bytes | bytearray | memoryview):
        raise TypeError
    return bytes(value)


def _to_decimal_text(value: Any) -> bytes:
    if isinstance(value, bool) or not isinstance(value, (Decimal, int, str)):
        raise TypeError
    return str(value).encode()


# For each type: how to convert any value, the class that needs no conversion, and a value of that
# class or of the conversion's to stand under a None.
_TYPES: dict[str, tuple[Callable[[Any], Any], type | None, Any]] = {
    "int": (_to_int, int, 0),
    "float": (_to_float, float, 0.0),
    "bool": (_to_bool, bool, False),
    "str": (_to_utf8, str, ""),
    "bytes": (_to_bytes, bytes, b""),
    "timestamp": (_to_timestamp, None, UNIX_EPOCH),
    "decimal": (_to_decimal_text, None, 0),
}


def convert(name: str, declared: str, value: Any, place: str = "") -> Any:
    """The stored form of a value that is not None: a number, a bool or bytes."""
    try:
        return _TYPES[declared.rstrip("?")][0](plain(value))
    except TypeError:
        fault = f"is of type {type(value).__name__}, but the column's type is {declared}"
    except ValueError as error:
        fault = str(error)
    shown = hex(value) if isinstance(value, int) and value.bit_length() > 200 else repr(value)
    raise InvalidInput(f"column '{name}'{place}: {shown:.60} {fault}")


def pack_column(name: str, declared: str, values: Sequence[Any], first: int = 0) -> PackedColumn:
    """`first` is how many records came before these, for messages."""
    column = PackedColumn(name, declared.rstrip("?"))
    _, exact_class, blank = _TYPES[column.type]
    classes = set(map(type, values))
    if NoneType in classes:
        column.nulls = bytes([value is None for value in values])
        if not declared.endswith("?"):
            raise InvalidInput(
                f"column '{name}' of record {first + column.nulls.index(1) + 1} is missing or "
                f"None, which its type, {declared}, does not allow"
            )
        values = [blank if value is None else value for value in values]
    if column.type == "timestamp" and classes <= {datetime, NoneType}:
        with contextlib.suppress(TypeError):  # Some have no zone.
            since = map(operator.sub, values, itertools.repeat(UNIX_EPOCH))
            return _fill(column, list(map(operator.floordiv, since, itertools.repeat(MICROSECOND))))
    if exact_class and classes <= {exact_class, NoneType}:
        try:
            return _fill(column, values)
        except (OverflowError, UnicodeEncodeError):
            pass  # The slow way names the value.
    numbered = enumerate(values, first + 1)
    return _fill(column, [convert(name, declared, v, f" of record {n}") for n, v in numbered])


def _fill(column: PackedColumn, values: Sequence[Any]) -> PackedColumn:
    if column.type == "bool":
        column.values = bytes(values)
    elif column.type in ("int", "timestamp", "float"):
        column.values = array("d" if column.type == "float" else "q", values).tobytes()
    else:
        if values and isinstance(values[0], str):
            column.text = "".join(values).encode()
            if not column.text.isascii():
                values = list(map(str.encode, values))
        else:
            column.text = b"".join(values)
        if len(column.text) >= 2**32:
            raise InvalidInput(f"column '{column.name}' holds over 4 GiB; split the batch")
        column.offsets = array("I", itertools.accumulate(map(len, values), initial=0)).tobytes()
    return column
