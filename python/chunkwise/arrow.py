"""Arrow's arrays and tables, and Parquet files, as the values that they stand for."""

import sys
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

from .errors import InvalidInput

PARQUET_BATCH_RECORDS = 250_000


def values_of(name: str, array: Any) -> list[Any]:
    try:
        return list(array.to_pylist())
    except (ValueError, OverflowError) as error:
        raise InvalidInput(f"column '{name}' of type {array.type}: {error}") from error


def with_index(table: Any, first: int = 0, metadata: Mapping[str, Any] | None = None) -> Any:
    """An Arrow table that pandas made, with its index as in a frame: a column if it has a name,
    and left out if it only numbers the rows. `first` is how many rows of its file came before."""
    pyarrow = sys.modules["pyarrow"]
    metadata = metadata or table.schema.pandas_metadata or {}
    columns = list(zip(table.schema.names, table.columns))
    for index in metadata.get("index_columns", ()):
        if isinstance(index, str):
            if index.startswith("__index_level_"):
                columns = [(n, c) for n, c in columns if n != index or not _numbers_rows(n, c)]
        elif index["name"] is not None and index["name"] not in table.schema.names:
            # A range is kept in the metadata alone.
            numbers = range(index["start"], index["stop"], index["step"])
            if len(numbers) != metadata.get("rows", len(table)):
                raise InvalidInput(
                    f"the index {index['name']!r} no longer fits the rows; call reset_index() "
                    "before converting the frame"
                )
            part = pyarrow.array(numbers[first : first + len(table)], "int64")
            columns.insert(0, (index["name"], part))
    return pyarrow.table([column for _, column in columns], [name for name, _ in columns])


def _numbers_rows(name: str, column: Any) -> bool:
    if str(column.type).startswith(("int", "uint")):
        return True
    raise InvalidInput(
        f"column '{name}' is a frame's index without a name; name it, or drop it with "
        "reset_index(drop=True)"
    )


def open_parquet(file: str, int96_unit: str = "us") -> Any:
    try:
        import pyarrow.parquet
    except ImportError:
        raise InvalidInput("reading Parquet needs pyarrow: pip install pyarrow") from None
    try:
        return pyarrow.parquet.ParquetFile(file, coerce_int96_timestamp_unit=int96_unit)
    except (OSError, pyarrow.ArrowException) as error:
        raise InvalidInput(f"cannot read {file}: {error}") from error


def read_parquet(files: Sequence[str], columns: Sequence[str] | None = None) -> Iterator[Any]:
    """Arrow tables, at least one for each file."""
    for file in files:
        opened = open_parquet(file)
        try:
            yield from _read_file(file, opened, columns)
        except (OSError, sys.modules["pyarrow"].ArrowException) as error:
            raise InvalidInput(f"cannot read {file}: {error}") from error


def _read_file(file: str, opened: Any, columns: Sequence[str] | None) -> Iterator[Any]:
    schema, done = opened.schema_arrow, 0
    metadata = {**(schema.pandas_metadata or {}), "rows": opened.metadata.num_rows}
    names = [name for name in schema.names if columns is None or name in columns]
    # Spark's old timestamps wrap around if read in nanoseconds, and are cut short if not.
    old = [c.path for c in opened.schema if c.physical_type == "INT96" and c.path in names]
    fine = open_parquet(file, "ns").iter_batches(PARQUET_BATCH_RECORDS, columns=old)
    for batch in opened.iter_batches(PARQUET_BATCH_RECORDS, columns=names):
        if old:
            _check_microseconds(batch, next(fine))
        yield with_index(batch, done, metadata)
        done += len(batch)
    if done == 0:
        yield with_index(schema.empty_table(), 0, metadata)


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
