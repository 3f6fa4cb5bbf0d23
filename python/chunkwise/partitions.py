"""The values that Hive and its heirs keep in the names of folders, as in year=2026."""

import math
import re
import sys
import urllib.parse
from collections.abc import Collection
from decimal import Decimal
from pathlib import Path
from typing import Any, NamedTuple

from .errors import InvalidInput

_HIVE_NONE = "__HIVE_DEFAULT_PARTITION__"
_MARKERS = ("NULL", "null", "None", "<NA>", "NaT")  # As in a text file, they are None outside text.
_OLD_DUCKDB = re.compile(r"DuckDB( version v(0|1\.[0-4])\..*)?")  # Its name for None is NULL.
_WHOLE = re.compile(r"0|-?[1-9][0-9]{0,17}")
_FRACTION = re.compile(r"-?((0|[1-9][0-9]*)\.[0-9]+([Ee][-+]?[0-9]+)?|[1-9]e[-+][0-9]+)")
_NOT_FINITE = {"nan", "NaN", "inf", "-inf", "Infinity", "-Infinity"}
# Not 3.10, which a decimal column may have written.
_VERSION = re.compile(
    r"(v|(.*[^a-z])?(ver|version|release)|.*(?-i:Version|Release))=[0-9]+(\.(0|[0-9]*[1-9]))?",
    re.IGNORECASE,
)
# By the start of what pandas calls a type. Dates need no entry, as their names make them text.
_RECORDED = {
    None: ("struct",),
    "bool": ("bool",),
    "int": ("int", "uint"),
    "float": ("float",),
    "decimal": ("decimal",),
    "timestamp": ("datetime",),
    "bytes": ("bytes",),
    "interval": ("timedelta", "duration"),
    "str": ("unicode", "str", "large_string"),
}
# How writers spell these types. Any text may be of the others.
_SPELLINGS = {
    "bool": "true|false",
    "int": r"0|-?[1-9]\d*",
    "float": r"-?((0|[1-9]\d*)(\.(0|\d*[1-9]))?|[1-9](\.\d+e[-+]?|e[-+])\d+|nan|inf|infinity)",
    "decimal": r"-?((0|[1-9]\d*)(\.\d+)?(e[-+]\d+)?|nan|infinity)",
    "timestamp": r"\d{4}-\d\d-\d\d[ T]\d\d:\d\d[\d:.]*(Z|[-+][\d:]+)?",
    "interval": r"-?\d+( days? .*)?",
}


class Partition(NamedTuple):
    """What one folder says of the records of one file."""

    label: str
    text: str | None
    kind: str | None  # The column's type, if the file records it.
    scale: int | None  # Likewise, a decimal's digits after the point.
    is_float32: bool


def partitions_of(file: Path, pandas_metadata: Any, writer: str) -> dict[Path, Partition]:
    """By folder, from the top down."""
    recorded = {column.get("field_name"): column for column in pandas_metadata.get("columns", ())}
    found = {}
    for folder in reversed(file.parents):
        if match := re.fullmatch(r"([^=]+)=(.*)", folder.name, re.DOTALL):
            label, text = map(_unescaped, match.groups())
            is_none = text == _HIVE_NONE or (text == "NULL" and _OLD_DUCKDB.fullmatch(writer))
            column = recorded.get(label, {})
            kind, scale = _recorded_kind(column), (column.get("metadata") or {}).get("scale")
            is_float32 = column.get("pandas_type") == "float32"
            found[folder] = Partition(label, None if is_none else text, kind, scale, is_float32)
    return found


def _unescaped(text: str) -> str:
    """Dask escapes nothing, which shows in such as 20%deal."""
    try:
        is_escaped = not re.search(r"%(?![0-9A-Fa-f]{2})", text)
        return urllib.parse.unquote(text, errors="strict") if is_escaped else text
    except UnicodeDecodeError:
        return text


def _recorded_kind(column: Any) -> str | None:
    """Of a categorical, pandas records only the type of its codes."""
    name = column.get("numpy_type" if column.get("pandas_type") == "object" else "pandas_type")
    return next((kind for kind, names in _RECORDED.items() if str(name).startswith(names)), None)


def _can_be(kind: str, values: Collection[Partition]) -> bool:
    """Arrow keeps what pandas recorded of a column that has since been replaced."""
    if kind not in _SPELLINGS:
        return True
    texts = {each.text or "" for each in values if not is_missing(each, kind)}
    if not all(re.fullmatch(_SPELLINGS[kind], text, re.ASCII | re.IGNORECASE) for text in texts):
        return False
    if kind == "decimal":
        return all(_has_its_scale(each) for each in values if each.text in texts)
    return kind != "float" or all(_is_kept(text, float(text)) for text in texts)


def _has_its_scale(value: Partition) -> bool:
    return value.scale is None or Decimal(value.text or "").as_tuple().exponent == -value.scale


def kinds_of(values: Collection[Partition]) -> set[str | None]:
    """The types that the files record, or else the one under which each value prints as it is
    written. None is for the user to settle."""
    recorded = {each.kind for each in values if each.kind}
    if possible := {kind for kind in recorded if _can_be(kind, values)}:
        return {None if kind == "interval" else kind for kind in possible}
    # Where the writer has no known name for None, such a word may be that, or a value.
    texts = {each.text for each in values if each.text is not None}
    if not texts.isdisjoint(_MARKERS):
        rest = [each for each in values if each.text not in _MARKERS]
        has_none = any(each.text is None for each in rest)
        return {"str" if has_none or kinds_of(rest) == {"str"} else None}
    if not texts:
        return {"str"}
    if sorted(map(str.lower, texts)) in (["false"], ["true"], ["false", "true"]):
        return {"bool"}
    others = [text for text in texts if not _WHOLE.fullmatch(text)]
    if not others:
        return {"int"}
    are_floats = all(map(_FRACTION.fullmatch, {*others} - _NOT_FINITE)) and texts - _NOT_FINITE
    if not are_floats or len(set(map(float, texts))) < len(texts):
        return {"str"}
    # 7.5 may be a float, a decimal or a version, and a later load may bring 7.50.
    are_versions = all(
        _VERSION.fullmatch(f"{each.label}={each.text}") for each in values if each.text in texts
    )
    return {"str" if are_versions else None}


def rival_of(kind: str, values: Collection[Partition]) -> str | None:
    """Another type than the recorded `kind` that the names look like. A cast to it in Arrow leaves
    no trace in the files."""
    if any(each.text in _MARKERS for each in values):
        return None
    (look,) = kinds_of([each._replace(kind=None) for each in values])
    if look is None:  # Fractions.
        return "float" if kind in ("str", "bytes") else None
    return None if look in (kind, "str") else look


def is_missing(value: Partition | None, declared: str) -> bool:
    if value is None or value.text is None:
        return True
    return value.text in _MARKERS and not declared.startswith(("str", "bytes"))


def repeated(name: str, declared: str, value: Partition, count: int) -> Any:
    """An Arrow array for a column of the `declared` type."""
    pyarrow = sys.modules["pyarrow"]
    kinds = {"int": "int64", "float": "float64", "bool": "bool", "bytes": "binary"}
    kind = kinds.get(declared.rstrip("?"), "string")
    text = None if is_missing(value, declared) else value.text
    if declared.startswith("timestamp"):
        has_zone = re.search(r":.*(Z|[+-][\d:]+)$", text or "")
        kind = pyarrow.timestamp("us", "UTC" if has_zone else None)
        text = text and re.sub(r"(\.\d{6})000", r"\1", text)
    try:
        scalar = pyarrow.scalar(text, "string").cast(kind)
    except (pyarrow.ArrowException, UnicodeError) as error:
        raise InvalidInput(f"column '{name}' in a folder's name: {error}") from error
    if text is not None and not _is_kept(text, scalar.as_py()):
        raise InvalidInput(f"column '{name}' in a folder's name: {declared} would not keep {text}")
    if value.is_float32 and kind == "float64":
        # Its name has just the digits that tell it from the other numbers of 32 bits.
        narrow = pyarrow.scalar(text, "string").cast("float32")
        scalar = narrow.cast(kind) if narrow.cast("string").cast(kind) == scalar else scalar
    return pyarrow.repeat(scalar, count)


def _is_kept(text: str, value: Any) -> bool:
    """Arrow rounds to the nearest float, and reads 0x10 as 16."""
    if isinstance(value, float) and not math.isnan(value):
        return Decimal(text) in (Decimal(repr(value)), Decimal(f"{value:.17g}"), Decimal(value))
    return not (isinstance(value, int) and "x" in text.lower())
