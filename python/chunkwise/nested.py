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


def _has_cut_times(array: Any) -> bool:
    """Arrow gives a time of day to Python without its nanoseconds, and 24:00 as 00:00."""
    pyarrow = sys.modules["pyarrow"]
    if pyarrow.types.is_time(array.type):
        return not pyarrow.array(array.to_pylist(), array.type).equals(array)
    if pyarrow.types.is_struct(array.type):
        return any(map(_has_cut_times, array.flatten()))
    if pyarrow.types.is_map(array.type):
        return _has_cut_times(array.cast(pyarrow.list_(array.type.field(0))))
    return hasattr(array, "flatten") and _has_cut_times(array.flatten())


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
