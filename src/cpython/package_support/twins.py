"""Plain values that act as a package's do in one step (frontend/lower/twins.h).

Each function is given the package's value, and the names of all the classes that the step's other
operand may be of. It returns None unless the twin gives what the value would, for all of those.
"""

import datetime
import re
import sys
from typing import Any

from .listed_calls import np

MOST_ENTRIES = 200_000


def is_of_pandas(value: Any, *classes: str) -> bool:
    pandas = sys.modules.get("pandas")
    return pandas is not None and any(type(value) is getattr(pandas, name) for name in classes)


def is_vector(value: Any, kinds: str) -> bool:
    is_array = np is not None and type(value) is np.ndarray
    return is_array and value.ndim == 1 and value.dtype.kind in kinds and len(value) <= MOST_ENTRIES


def plain_keys(values: Any, others: set[str]) -> list[Any] | None:
    """Of a collection of whole numbers or of texts, for a search by the same."""
    if len(values) > MOST_ENTRIES:
        return None
    keys = values.tolist() if is_vector(values, "i") else list(values)
    classes = set(map(type, keys))
    if classes <= {int, np.int64, np.int32} and others <= {"int", "NoneType"}:
        # NumPy may compare a larger one as a float.
        return list(map(int, keys)) if all(abs(int(key)) < 2**53 for key in keys) else None
    return keys if classes <= {str} and others <= {"str", "NoneType"} else None


def keys_of_index(index: Any, others: set[str]) -> list[Any] | None:
    is_flat = type(index).__name__ in ("Index", "Int64Index", "RangeIndex")
    if not is_flat or type(index).__module__.partition(".")[0] != "pandas" or len(index) == 0:
        return None
    return plain_keys(index, others) if index.is_unique and None not in index else None


def fixed_part(value: Any, attribute: str | None, key: Any) -> Any:
    """A frame's column, a series' values or the like, by a name or else by `key`."""
    if is_of_pandas(value, "DataFrame", "Series") and attribute in ("at", "index", "loc"):
        return Indexer(value) if attribute != "index" else value.index
    if is_of_pandas(value, "Series"):
        return value.values if attribute == "values" else None
    if not is_of_pandas(value, "DataFrame") or keys_of_index(value.columns, {"str"}) is None:
        return None
    name = key if attribute is None else attribute
    is_hidden = attribute is not None and (hasattr(type(value), name) or name in vars(value))
    return value[name] if type(name) is str and name in value.columns and not is_hidden else None


class Indexer:
    def __init__(self, labelled: Any) -> None:
        self.labelled = labelled


def fixed_time(name: str, *arguments: Any, **keywords: Any) -> Any:
    """A time or a span that is written out. A text that names no whole date reads the clock."""
    if name == "pandas.Timestamp" and arguments and type(arguments[0]) is str:
        datetime.datetime.fromisoformat(arguments[0])
    elif name != "pandas.Timedelta" or "unit" in keywords:
        return None
    elif arguments and not re.fullmatch(r"\d+ ?(s|min|h|D|days?|hours?)", str(*arguments)):
        return None  # Other units may give warnings.
    return getattr(sys.modules["pandas"], name.removeprefix("pandas."))(*arguments, **keywords)


def twin_to_compare(value: Any, others: set[str]) -> Any:
    if not others <= {"datetime", "timedelta", "NoneType"}:
        return None
    if is_of_pandas(value, "Timestamp") and value.nanosecond == 0:
        zone = None if value.tzinfo is None else datetime.timezone.utc
        moment = (value if zone is None else value.tz_convert(zone)).to_pydatetime()
        return moment.replace(tzinfo=zone, fold=0)
    is_span = is_of_pandas(value, "Timedelta") and value.nanoseconds == 0
    return value.to_pytimedelta() if is_span else None


def twin_to_search(value: Any, others: set[str]) -> Any:
    if type(value) in (set, frozenset, list, tuple) or is_vector(value, "iO"):
        keys = plain_keys(value, others)
    elif type(value).__name__ in ("ArrowStringArray", "StringArray") and "NoneType" not in others:
        keys = plain_keys(value, others) if type(value).__module__.startswith("pandas.") else None
    else:
        keys = keys_of_index(value.index if is_of_pandas(value, "Series") else value, others)
    return None if keys is None else frozenset(keys)


def twin_to_walk(value: Any, others: set[str]) -> Any:
    """Its items are NumPy's numbers, as the array's are."""
    is_native = is_vector(value, "bif") and value.dtype.name in ("bool", "int64", "float64")
    return tuple(value) if is_native else None


def twin_to_get(value: Any, others: set[str], column: Any = None) -> Any:
    """For a series' `get` and subscripts, and for a frame's `loc` and `at` with a column."""
    if is_vector(value, "bif") and column is None:
        return twin_to_walk(value, others) if others <= {"int"} else None
    if type(value) is Indexer:
        value = value.labelled if column is None else fixed_part(value.labelled, None, column)
    elif column is not None:
        return None
    keys = keys_of_index(value.index, others) if is_of_pandas(value, "Series") else None
    if keys is None:
        return None
    items = twin_to_walk(value.values, others)
    if items is None and set(map(type, items := list(value.values))) != {str}:
        return None
    return dict(zip(keys if column is None else ((key, column) for key in keys), items))


def twin_of_edges(value: Any, others: set[str]) -> Any:
    """For `digitize`, which then gives what `bisect_right` does, for a NaN too."""
    edges = value.tolist() if is_vector(value, "if") else value
    if type(edges) not in (list, tuple) or not edges or not others <= {"int", "float", "NoneType"}:
        return None
    are_small = all(type(edge) in (int, float) and abs(edge) < 2**53 for edge in edges)
    return tuple(edges) if are_small and list(edges) == sorted(set(edges)) else None
