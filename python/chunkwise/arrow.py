"""Arrow's arrays and tables, as the values that they stand for."""

import contextlib
import sys
from collections.abc import Mapping
from typing import Any

from .calendars import refuse_old_dates
from .errors import InvalidInput

_KNOWN_EXTENSIONS = (
    "arrow.uuid",
    "arrow.json",
    "arrow.bool8",
    "arrow.fixed_shape_tensor",
    "geoarrow.",
)


def need_pyarrow() -> Any:
    """Earlier ones cannot convert the text that Polars gives."""
    with contextlib.suppress(ImportError):
        import pyarrow

        if int(pyarrow.__version__.partition(".")[0]) >= 18:
            return pyarrow
    raise InvalidInput("this needs pyarrow 18 or later: pip install --upgrade pyarrow")


def values_of(name: str, array: Any) -> list[Any]:
    try:
        return list(array.to_pylist())
    except (ValueError, OverflowError) as error:
        raise InvalidInput(f"column '{name}' of type {array.type}: {error}") from error


def plain_column(column: Any) -> Any:
    """Arrow neither counts the nulls among a dictionary's values, nor joins chunks with such, or
    with more values between them than their indices count."""
    column = _without_views(_as_text(column))
    pyarrow = sys.modules["pyarrow"]
    if not pyarrow.types.is_dictionary(column.type):
        return column
    chunks = getattr(column, "chunks", [column])
    if any(chunk.dictionary.null_count for chunk in chunks):
        return pyarrow.chunked_array([chunk.dictionary_decode() for chunk in chunks])
    if len(chunks) > 1 and column.type.index_type.bit_width < 32:
        return column.cast(pyarrow.dictionary(pyarrow.int32(), column.type.value_type))
    return column


def _as_text(column: Any) -> Any:
    """UUIDs and JSON, as they would be in CSV, and bools that take a byte."""
    pyarrow, kind = sys.modules["pyarrow"], getattr(column.type, "extension_name", None)
    if kind == "arrow.uuid":
        return pyarrow.array([each and str(each) for each in column.to_pylist()], "large_string")
    if kind == "arrow.bool8":
        return column.cast("int8").cast("bool")
    return column.cast(column.type.storage_type) if kind == "arrow.json" else column


def _without_views(column: Any) -> Any:
    """Arrow can neither pick from nor decode string views, which polars gives."""
    pyarrow = sys.modules["pyarrow"]
    is_dictionary = pyarrow.types.is_dictionary(column.type)
    values = str(column.type.value_type if is_dictionary else column.type)
    if values not in ("string_view", "binary_view"):
        return column
    plain = need_pyarrow().type_for_alias(f"large_{values.removesuffix('_view')}")
    return column.cast(
        pyarrow.dictionary(column.type.index_type, plain) if is_dictionary else plain
    )


def _unknown_type_in(field: Any, is_nested: bool = False) -> str | None:
    kind = getattr(field.type, "extension_name", None)
    kind = kind or (field.metadata or {}).get(b"ARROW:extension:name", b"").decode()
    if kind and not kind.startswith(_KNOWN_EXTENSIONS):
        return str(kind)
    if is_nested and kind == "arrow.bool8":  # DuckDB 1.5 writes these as bits.
        return "arrow.bool8 in a list or struct, as DuckDB's arrow_lossless_conversion gives"
    inner = (field.type.field(place) for place in range(field.type.num_fields))
    return next(filter(None, (_unknown_type_in(each, True) for each in inner)), None)


def _refuse_stand_ins(schema: Any, metadata: Mapping[str, Any]) -> None:
    """A type that Arrow does not know shows as what it is stored as: the month 2026-01 as 672."""
    periods = {
        column.get("field_name"): column["numpy_type"]
        for column in metadata.get("columns", ())
        if str(column.get("numpy_type")).startswith("period")
    }
    for field in schema:
        kind = _unknown_type_in(field)
        if str(field.type) == "int64":
            kind = kind or periods.get(field.name)
        if kind:
            raise InvalidInput(
                f"column '{field.name}' is of type {kind}, which no column holds; convert it, as "
                "to text or a timestamp"
            )


def with_index(table: Any, metadata: Mapping[str, Any] | None = None) -> Any:
    """An Arrow table with plain columns. If pandas made it, its index is as in a frame: a column if
    it has a name, and left out if it only numbers the rows or repeats a column."""
    pyarrow = sys.modules["pyarrow"]
    metadata = metadata or table.schema.pandas_metadata or {}
    _refuse_stand_ins(table.schema, metadata)
    refuse_old_dates(table)
    columns = list(zip(table.schema.names, map(plain_column, table.columns)))
    labels = {each.get("field_name"): each.get("name") for each in metadata.get("columns", ())}
    for index in metadata.get("index_columns", ()):
        if isinstance(index, str):
            if index.startswith("__index_level_") and index in table.schema.names:
                is_outer = index != metadata["index_columns"][-1]
                _check_needless(index, labels.get(index), dict(columns), is_outer)
                columns = [(name, column) for name, column in columns if name != index]
        elif index["name"] is not None and index["name"] not in table.schema.names:
            # The bounds stay as they are when a table is sorted, and nothing shows that it was.
            raise InvalidInput(
                f"only the bounds of the index {index['name']!r} are stored, so it may no longer "
                "fit the rows; store it with to_parquet(index=True) or from_pandas("
                "preserve_index=True). If the rows have not been sorted since they left pandas, "
                "load pandas.read_parquet(file) or table.to_pandas()"
            )
    return pyarrow.table([column for _, column in columns], [name for name, _ in columns])


def _check_needless(
    field: str, label: str | None, columns: Mapping[str, Any], is_outer: bool
) -> None:
    """pandas makes up a field's name for an index that has none, or that has a column's."""
    if label is None or label == field:
        has_keys = is_outer and columns[field].to_pylist() != [*range(len(columns[field]))]
        if has_keys or not str(columns[field].type).startswith(("int", "uint")):
            raise InvalidInput(
                f"column '{field}' is a frame's index without a name; name it, or drop it with "
                "reset_index(drop=True)"
            )
    elif label in columns and not columns[field].equals(columns[label]):
        raise InvalidInput(
            f"the frame's index and its column {label!r} have one name but other values; "
            "rename one, or drop the index with reset_index(drop=True)"
        )
