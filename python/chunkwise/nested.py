"""Arrow's lists, structs and maps as JSON text."""

import base64
import json
import sys
import uuid
from datetime import date, time
from decimal import Decimal
from typing import Any

from .arrow import values_of
from .errors import InvalidInput


def _plain(value: Any) -> str:
    if isinstance(value, bytes):
        return base64.b64encode(value).decode()
    if isinstance(value, date | time):
        return value.isoformat()
    if isinstance(value, Decimal | uuid.UUID):
        return str(value)
    raise TypeError(f"JSON has no form for a {type(value).__name__}")


def leaves_of(array: Any) -> list[Any]:
    """The arrays of plain values that it holds, or else itself."""
    pyarrow = sys.modules["pyarrow"]
    if pyarrow.types.is_struct(array.type):
        return [leaf for part in array.flatten() for leaf in leaves_of(part)]
    if pyarrow.types.is_map(array.type):
        return leaves_of(array.cast(pyarrow.list_(array.type.field(0))))
    return leaves_of(array.flatten()) if hasattr(array, "flatten") else [array]


def _has_cut_times(array: Any) -> bool:
    """Arrow gives a time of day to Python without its nanoseconds, and 24:00 as 00:00."""
    pyarrow = sys.modules["pyarrow"]
    times = (leaf for leaf in leaves_of(array) if pyarrow.types.is_time(leaf.type))
    return not all(pyarrow.array(leaf.to_pylist(), leaf.type).equals(leaf) for leaf in times)


def as_json_text(name: str, column: Any) -> Any:
    """A map is a list of pairs, since its keys may repeat or be of any type."""
    has_times = "time32" in str(column.type) or "time64" in str(column.type)
    if has_times and any(map(_has_cut_times, getattr(column, "chunks", [column]))):
        raise InvalidInput(f"column '{name}' has a time of day that is 24:00, or has nanoseconds")
    encode = json.JSONEncoder(ensure_ascii=False, separators=(",", ":"), default=_plain).encode
    try:
        texts = [None if value is None else encode(value) for value in values_of(name, column)]
    except TypeError as error:
        raise InvalidInput(f"column '{name}': {error}") from error
    return sys.modules["pyarrow"].array(texts, "large_string")
