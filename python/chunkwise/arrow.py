"""Arrow's arrays and tables, and Parquet files, as the values that they stand for."""

import itertools
import keyword
import os
import re
import sys
import urllib.parse
from collections.abc import Collection, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

from .calendars import in_todays_calendar, refuse_old_dates
from .errors import InvalidInput

PARQUET_BATCH_RECORDS = 250_000
_HIVE_NONE = "__HIVE_DEFAULT_PARTITION__"


def values_of(name: str, array: Any) -> list[Any]:
    try:
        return list(array.to_pylist())
    except (ValueError, OverflowError) as error:
        raise InvalidInput(f"column '{name}' of type {array.type}: {error}") from error


def plain_column(column: Any) -> Any:
    """Arrow neither counts the nulls among a dictionary's values, nor joins chunks with such, or
    with more values between them than their indices count."""
    column = _without_views(column)
    pyarrow = sys.modules["pyarrow"]
    if not pyarrow.types.is_dictionary(column.type):
        return column
    chunks = getattr(column, "chunks", [column])
    if any(chunk.dictionary.null_count for chunk in chunks):
        return pyarrow.chunked_array([chunk.dictionary_decode() for chunk in chunks])
    if len(chunks) > 1 and column.type.index_type.bit_width < 32:
        return column.cast(pyarrow.dictionary(pyarrow.int32(), column.type.value_type))
    return column


def _without_views(column: Any) -> Any:
    """Arrow can neither pick from nor decode string views, which polars gives."""
    pyarrow = sys.modules["pyarrow"]
    is_dictionary = pyarrow.types.is_dictionary(column.type)
    values = str(column.type.value_type if is_dictionary else column.type)
    if values not in ("string_view", "binary_view"):
        return column
    plain = pyarrow.type_for_alias(f"large_{values.removesuffix('_view')}")
    return column.cast(
        pyarrow.dictionary(column.type.index_type, plain) if is_dictionary else plain
    )


def _refuse_stand_ins(schema: Any, metadata: Mapping[str, Any]) -> None:
    """A type that Arrow does not know shows as what it is stored as: the month 2026-01 as 672."""
    periods = {
        column.get("field_name"): column["numpy_type"]
        for column in metadata.get("columns", ())
        if str(column.get("numpy_type")).startswith("period")
    }
    for field in schema:
        kind = getattr(field.type, "extension_name", None)
        kind = kind or (field.metadata or {}).get(b"ARROW:extension:name", b"").decode()
        if str(field.type) == "int64":
            kind = kind or periods.get(field.name)
        if kind and not kind.startswith(("arrow.", "geoarrow.")):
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
                _check_needless(index, labels.get(index), dict(columns))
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


def _check_needless(field: str, label: str | None, columns: Mapping[str, Any]) -> None:
    """pandas makes up a field's name for an index that has none, or that has a column's."""
    if label is None or label == field:
        if not str(columns[field].type).startswith(("int", "uint")):
            raise InvalidInput(
                f"column '{field}' is a frame's index without a name; name it, or drop it with "
                "reset_index(drop=True)"
            )
    elif label in columns and not columns[field].equals(columns[label]):
        raise InvalidInput(
            f"the frame's index and its column {label!r} have one name but other values; "
            "rename one, or drop the index with reset_index(drop=True)"
        )


def open_parquet(file: str, int96_unit: str = "us") -> Any:
    try:
        import pyarrow.parquet
    except ImportError:
        raise InvalidInput("reading Parquet needs pyarrow: pip install pyarrow") from None
    try:
        opened = pyarrow.parquet.ParquetFile(
            file, coerce_int96_timestamp_unit=int96_unit, page_checksum_verification=True
        )
    except (OSError, pyarrow.ArrowException) as error:
        raise InvalidInput(f"cannot read {file}: {error}") from error
    for column in opened.schema:
        if column.converted_type == "INTERVAL":  # Arrow gives its twelve bytes.
            raise InvalidInput(
                f"{file}: column '{column.path}' holds intervals, which no column does; convert "
                "it, as to seconds"
            )
    return opened


def _folded(name: str) -> str:
    return re.sub(r"[\W_]", "", name).casefold()


def _column_for(label: str, known: Collection[str]) -> str:
    """The known column that a folder's label means, or else a name for it: `order date` gives
    `order_date`."""
    clean = re.sub(r"\W+", "_", label).strip("_")
    clean = clean if clean[:1].isalpha() else f"c{clean}"
    clean += "_" * keyword.iskeyword(clean)
    alike = [name for name in known if _folded(name) == _folded(clean)]
    return alike[0] if len(alike) == 1 else clean


def partitions_of(files: Sequence[str], known: Collection[str] = ()) -> list[dict[str, str | None]]:
    """For each file, the columns that Spark and Hive keep in the names of its folders, as in
    year=2026. Above a folder of another kind, only those count that are known, or in which the
    files differ."""
    common = Path(os.path.commonpath(files))
    partitions = []
    for file in files:
        folders = Path(file).parents
        adjacent = list(itertools.takewhile(lambda folder: "=" in folder.name, folders))
        named = [
            match.groups()
            for folder in folders
            if (match := re.fullmatch(r"([^=]+)=(.*)", folder.name))
            if folder in adjacent
            or common in folder.parents
            or _column_for(match[1], known) in known
        ]
        stored = open_parquet(file).schema_arrow.names if named else []
        values: dict[str, str | None] = {}
        for quoted, text in reversed(named):
            if (label := urllib.parse.unquote(quoted)) in stored:
                continue
            name = _column_for(label, [name for name in known if name not in stored])
            value = None if text == _HIVE_NONE else urllib.parse.unquote(text)
            if name in stored or values.setdefault(name, value) != value:
                raise InvalidInput(
                    f"{file}: the folder {label}={text} gives the column {name!r} a second time"
                )
        partitions.append(values)
    return partitions


def read_partitioned(
    files: Sequence[str], types: Mapping[str, str], columns: Sequence[str] | None = None
) -> Iterator[Any]:
    """`read_parquet` with the columns in the folders' names, for a table of these `types`."""
    partitions = partitions_of(files, types)
    for name in dict.fromkeys(name for each in partitions for name in each if name not in types):
        if len({each.get(name) for each in partitions}) > 1:
            raise InvalidInput(f"the table has no column {name!r}, which the files' folders name")
        if columns is None:
            print(
                f"note: the table has no column {name!r}, so that folder's name is left out",
                file=sys.stderr,
            )
    for file, partition in zip(files, partitions):
        for part in read_parquet([file], columns):
            for name, text in partition.items():
                if name in types and (columns is None or name in columns):
                    part = part.append_column(name, _repeated(name, types[name], text, len(part)))
            yield part


def _repeated(name: str, declared: str, text: str | None, count: int) -> Any:
    pyarrow = sys.modules["pyarrow"]
    kinds = {"int": "int64", "float": "float64", "bool": "bool", "timestamp": "timestamp[us]"}
    kind = kinds.get(declared.rstrip("?"), "string")
    if declared.startswith("timestamp") and re.search(r":.*(Z|[+-][\d:]+)$", text or ""):
        kind = pyarrow.timestamp("us", "UTC")
    try:
        value = pyarrow.scalar(text, "string").cast(kind)
    except pyarrow.ArrowException as error:
        raise InvalidInput(f"column '{name}' in a folder's name: {error}") from error
    return pyarrow.repeat(value, count)


def read_parquet(files: Sequence[str], columns: Sequence[str] | None = None) -> Iterator[Any]:
    """Arrow tables, at least one for each file."""
    for file in files:
        opened = open_parquet(file)
        try:
            yield from _read_file(file, opened, columns)
        except (OSError, sys.modules["pyarrow"].ArrowException) as error:
            raise InvalidInput(f"cannot read {file}: {error}") from error


def _read_file(file: str, opened: Any, columns: Sequence[str] | None) -> Iterator[Any]:
    schema, done, groups = opened.schema_arrow, 0, range(opened.num_row_groups)
    metadata = schema.pandas_metadata
    marks, writer = opened.metadata.metadata or {}, opened.metadata.created_by or ""
    names = [name for name in schema.names if columns is None or name in columns]
    # Spark's old timestamps wrap around if read in nanoseconds, and are cut short if not.
    old = [c.path for c in opened.schema if c.physical_type == "INT96" and c.path in names]
    fine = open_parquet(file, "ns").iter_batches(PARQUET_BATCH_RECORDS, columns=old)
    for batch in opened.iter_batches(PARQUET_BATCH_RECORDS, columns=names):
        if old:
            _check_microseconds(batch, next(fine))
        part = sys.modules["pyarrow"].Table.from_batches([batch]).replace_schema_metadata()
        yield with_index(in_todays_calendar(part, marks, old, writer), metadata)
        done += len(batch)
    # No checksum covers a page's header, and Arrow skips a page whose type it does not know.
    if done != (stated := sum(opened.metadata.row_group(g).num_rows for g in groups)):
        raise InvalidInput(f"cannot read {file}: it is damaged, with {done} of its {stated} rows")
    if done == 0:
        yield with_index(schema.empty_table())


def _check_microseconds(coarse: Any, fine: Any) -> None:
    import pyarrow.compute

    for name in fine.schema.names:
        wrapped = pyarrow.compute.multiply(coarse[name].cast("int64"), 1000)
        if not wrapped.equals(fine[name].cast("int64")):
            raise InvalidInput(f"column '{name}' has a time that is finer than a microsecond")


def columns_with_nulls(file: str) -> set[str]:
    """By the file's statistics. Only a column that lacks them is read."""
    opened = open_parquet(file)
    found, unknown = set(), set()
    for group in map(opened.metadata.row_group, range(opened.num_row_groups)):
        for chunk in map(group.column, range(group.num_columns)):
            if chunk.statistics is None or not chunk.statistics.has_null_count:
                unknown.add(chunk.path_in_schema)
            elif chunk.statistics.null_count:
                found.add(chunk.path_in_schema)
    if unknown := (unknown - found) & set(opened.schema_arrow.names):
        for part in read_parquet([file], list(unknown)):
            found.update(name for name in part.schema.names if part[name].null_count)
    return found
