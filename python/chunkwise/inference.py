"""The columns for a new table, from a DataFrame, an Arrow table, Parquet files or dicts."""

import itertools
import uuid
from collections.abc import Iterable, Mapping, Sequence
from datetime import date, datetime
from decimal import Decimal
from typing import Any

from . import arrow
from .batches import ARROW_TYPES, is_arrow, is_frame, with_frame_index
from .columns import plain
from .errors import InvalidInput
from .foreign_frames import Spool
from .parquet import ParquetFiles
from .partitions import is_missing, kinds_of, rival_of

_BY_CLASS = {
    bool: "bool",
    int: "int",
    float: "float",
    str: "str",
    bytes: "bytes",
    datetime: "timestamp",
    date: "str",
    uuid.UUID: "str",
    Decimal: "decimal",
}
_BY_DTYPE_KIND = {"b": "bool", "i": "int", "u": "int", "f": "float", "M": "timestamp"}

Guess = tuple[str | None, bool]  # The type, and whether a value is missing.


def infer_columns(source: Any, key: Sequence[str], chosen: Mapping[str, str]) -> dict[str, str]:
    if isinstance(source, ParquetFiles):
        guesses = _of_parquet(source, chosen)
    elif isinstance(source, Spool):
        guesses = {f.name: (_of_arrow(f.type), f.name in source.with_nulls) for f in source.schema}
    elif is_arrow(source):
        source = arrow.with_index(source)
        pairs = zip(source.schema.names, source.columns)
        guesses = {name: (_of_arrow(column.type), column.null_count > 0) for name, column in pairs}
    elif is_frame(source):
        guesses = {name: _of_series(series) for name, series in with_frame_index(source).items()}
    elif isinstance(source, Sequence) and all(isinstance(row, Mapping) for row in source):
        names = dict.fromkeys(name for row in source for name in row)
        guesses = {name: _of_values(row.get(name) for row in source) for name in names}
    else:
        raise InvalidInput(f"a {type(source).__name__} does not show its columns; use create_table")
    is_of_arrow = isinstance(source, ParquetFiles | Spool) or is_arrow(source)
    columns = {}
    for name, (kind, missing) in guesses.items():
        if not isinstance(name, str):
            raise InvalidInput(f"column {name!r} needs a name that is a str; rename it")
        if kind is None and name not in chosen:
            leave = ", leave it out with ignore=" * isinstance(source, ParquetFiles)
            raise InvalidInput(
                f"no one type fits column {name!r}; convert it{leave}, or give it in types="
                + " (str? keeps a nested one as JSON text)" * is_of_arrow
            )
        columns[name] = chosen.get(name) or f"{kind}{'?' if missing and name not in key else ''}"
    return columns | dict(chosen)


def check_types(columns: Mapping[str, str], chosen: Mapping[str, str]) -> None:
    """For a table that exists, `types=` only confirms what its columns are."""
    for name, kind in chosen.items():
        if columns.get(name, "").rstrip("?") != kind.rstrip("?"):
            raise InvalidInput(
                f"types= asks for {name}={kind}, but the table exists, and that column is "
                f"{columns.get(name, 'not in it')}"
            )


def _of_parquet(files: ParquetFiles, chosen: Mapping[str, str]) -> dict[str, Guess]:
    schemas, with_nulls = files.schemas(), files.columns_with_nulls()
    guesses: dict[str, Guess] = {}
    by_name: dict[str, list[Any]] = {}
    for field in itertools.chain(*schemas):
        by_name.setdefault(field.name, []).append(field.type)
    for name, types in by_name.items():
        kinds = {_of_arrow(kind) for kind in set(types) if str(kind) != "null"}
        missing = name in with_nulls or len(types) < len(schemas)
        guesses[name] = _one_kind(kinds), missing
    for one, other in itertools.combinations(guesses, 2):
        if one.casefold() == other.casefold():
            if not any({one, other} <= set(schema.names) for schema in schemas):
                raise InvalidInput(
                    f"the files call a column both {one!r} and {other!r}; rename one"
                )
    partitions = files.partitions()
    for name in dict.fromkeys(name for partition in partitions for name in partition):
        values = {partition.get(name) for partition in partitions}
        named = [each for each in values if each]
        kind = chosen.get(name) or _one_kind(kinds_of(named))
        if kind is None and name not in guesses:
            raise InvalidInput(
                f"the folders' names do not show the type of column {name!r}; give it, as in "
                f"types={ {name: 'float'} }, 'int?', 'decimal', or 'str' to keep them as written"
            )
        missing = any(is_missing(each, kind or "") for each in values)
        if kind and name not in {*chosen, *guesses} and (rival := rival_of(kind, named)):
            raise InvalidInput(
                f"pandas recorded column {name!r} as {kind}, but its folders' names look like "
                f"{rival}, and a cast in Arrow leaves no trace; say "
                f"types={ {name: kind + '?' * missing} }, or if it was cast "
                f"types={ {name: rival + '?' * missing} }"
            )
        guesses.setdefault(name, (kind, missing))
    return guesses


def _of_arrow(kind: Any) -> str | None:
    name = str(kind.value_type if str(kind).startswith("dictionary") else kind)
    return next(
        (ours for ours, (theirs, _) in ARROW_TYPES.items() if name.startswith(theirs)), None
    )


def _of_series(series: Any) -> Guess:
    if hasattr(series.dtype, "pyarrow_dtype"):
        column = arrow.plain_column(series.array.__arrow_array__())
        return _of_arrow(column.type), column.null_count > 0
    kind = _BY_DTYPE_KIND.get(series.dtype.kind) or _of_values(series.dropna())[0]
    return kind, bool(series.isna().any())


def _of_values(values: Iterable[Any]) -> Guess:
    kinds: set[str | None] = set()
    examples = {type(value): value for value in values}
    for value in examples.values():
        if value is not None:
            fitting = (kind for cls, kind in _BY_CLASS.items() if isinstance(plain(value), cls))
            kinds.add(next(fitting, None))
    return _one_kind(kinds), type(None) in examples


def _one_kind(kinds: set[str | None]) -> str | None:
    if "float" in kinds:
        kinds.discard("int")
    return "str" if not kinds else kinds.pop() if len(kinds) == 1 else None
