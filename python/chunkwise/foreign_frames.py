"""Sources that offer Arrow's C stream, as Polars and DuckDB do.

An export may change values in silence: Polars gives the addresses of Python objects, and DuckDB
wraps its largest numbers around. So only the types that are listed here are taken from them.
"""

import io
import sys
import tempfile
import uuid
import weakref
from collections.abc import Iterator, Sequence
from typing import Any

from .arrow import need_pyarrow, with_index
from .errors import Error, InvalidInput

_POLARS_EXACT = """Boolean Int8 Int16 Int32 Int64 UInt8 UInt16 UInt32 UInt64 Float16 Float32 Float64
    Decimal String Categorical Enum Binary Date Datetime Null""".split()
_DUCKDB_EXACT = """boolean tinyint smallint integer bigint utinyint usmallint uinteger ubigint float
    double decimal varchar enum uuid blob geometry date timestamp timestamp_s timestamp_ms
    timestamp_ns hugeint null""".split() + [
    "timestamp with time zone"
]
_WIDE = "Int128", "UInt128", "hugeint", "uhugeint"  # They cross as text, and become decimals.
PART_BYTES = 32 << 20


class Spool:
    """A stream that was read once, in parts that wait in a temporary file. A load needs its records
    more than once: for the columns' types, to spread the table, and to name a repeated key."""

    def __init__(self, parts: Iterator[Any]) -> None:
        self.with_nulls: set[str] = set()
        self._records = 0
        self._sizes: list[int] = []
        self._file = tempfile.SpooledTemporaryFile(2 * PART_BYTES)
        weakref.finalize(self, self._file.close)
        for part in parts:
            self.schema, self._records = part.schema, self._records + len(part)
            self.with_nulls.update(
                name for name, column in zip(part.schema.names, part.columns) if column.null_count
            )
            self._keep(part)

    def __len__(self) -> int:
        return self._records

    def _keep(self, part: Any) -> None:
        with need_pyarrow().ipc.new_stream(written := io.BytesIO(), part.schema) as writer:
            writer.write_table(part)
        try:
            self._sizes.append(self._file.write(written.getbuffer()))
            self._file.flush()
        except OSError as error:
            raise InvalidInput(
                f"cannot keep the stream in {tempfile.gettempdir()}: {error}; set TMPDIR to a "
                "folder with room for it"
            ) from error

    def parts(self) -> Iterator[Any]:
        """At least one."""
        start = 0
        for size in self._sizes:
            self._file.seek(start)
            start += size
            yield need_pyarrow().ipc.open_stream(self._file.read(size)).read_all()


def from_stream(source: Any) -> Any:
    """An Arrow table, or a `Spool` for what need not fit in memory. A source without such a stream
    stays as it is, and so does one that has an exact way of its own."""
    kind = type(source)
    homes = {base.__module__.partition(".")[0].lstrip("_") for base in kind.__mro__}
    if not hasattr(kind, "__arrow_c_stream__") or homes & {"chunkwise", "pandas"}:
        return source
    if "narwhals" in homes:
        return from_stream(source.to_native())
    if "pyarrow" in homes and hasattr(source, "num_columns"):
        return source
    pyarrow = need_pyarrow()
    try:
        if "polars" in homes and isinstance(source, Iterator):
            return Spool(map(with_index, _parts_of_polars(source)))
        if "polars" in homes:
            return _from_polars(source)
        wide: Sequence[str] = ()
        if "duckdb" in homes:
            source, wide = _from_duckdb(source)
        if not isinstance(source, pyarrow.RecordBatchReader):
            source = pyarrow.RecordBatchReader.from_stream(source)
        return Spool(with_index(_widened(part, wide)) for part in _parts_of(source))
    except (Error, MemoryError):
        raise
    except Exception as error:
        raise InvalidInput(f"this {kind.__name__} cannot be read as a table: {error}") from error


def whole(source: Any) -> Any:
    """`from_stream` for one batch."""
    source = from_stream(source)
    if not isinstance(source, Spool):
        return source
    return need_pyarrow().concat_tables(source.parts(), promote_options="permissive")


def _parts_of(reader: Any) -> Iterator[Any]:
    table_of, size = need_pyarrow().Table.from_batches, 0
    batches: list[Any] = []
    for batch in reader:
        if size >= PART_BYTES:
            yield table_of(batches, reader.schema)
            batches, size = [], 0
        batches.append(batch)
        size += batch.get_total_buffer_size()
    yield table_of(batches, reader.schema)


def _widened(table: Any, names: Sequence[str]) -> Any:
    for name in names:
        numbers = table[name].cast("large_string").cast(need_pyarrow().decimal256(39, 0))
        table = table.set_column(table.schema.get_field_index(name), name, numbers)
    return table


def _inexact(name: str, kind: object, library: str) -> InvalidInput:
    return InvalidInput(
        f"column '{name}' is of {library}'s type {kind}, which cannot be loaded exactly; convert "
        "it, as to text or a number"
    )


def _is_exact_in_polars(kind: Any) -> bool:
    name = type(kind).__name__
    if name == "Struct":
        return all(_is_exact_in_polars(each.dtype) for each in kind.fields)
    if name in ("List", "Array"):
        return _is_exact_in_polars(kind.inner)
    return _is_exact_in_polars(kind.ext_storage()) if name == "Extension" else name in _POLARS_EXACT


def _from_polars(frame: Any) -> Any:
    polars = sys.modules["polars"]
    if isinstance(frame, polars.Series):
        frame = frame.struct.unnest()
    wide = []
    for name, kind in frame.schema.items():
        if type(kind).__name__ in _WIDE:
            frame = frame.with_columns(frame[name].cast(polars.String))
            wide.append(name)
        elif kind == polars.Object and set(map(type, frame[name])) <= {uuid.UUID, type(None)}:
            texts = [each and str(each) for each in frame[name]]
            frame = frame.with_columns(polars.Series(name, texts, polars.String))
        elif not _is_exact_in_polars(kind):
            raise _inexact(name, kind, "Polars")
    return _widened(need_pyarrow().table(frame), wide)


def _parts_of_polars(batches: Any) -> Iterator[Any]:
    """For `collect_batches`. Only its stream has the columns of a query without rows."""
    first = next(batches, None)
    yield need_pyarrow().table(batches) if first is None else _from_polars(first)
    yield from map(_from_polars, batches)


def _is_exact_in_duckdb(kind: Any) -> bool:
    if kind.id not in ("list", "array", "struct", "map"):
        return kind.id in _DUCKDB_EXACT
    return all(_is_exact_in_duckdb(each) for _, each in kind.children if not isinstance(each, int))


def _from_duckdb(relation: Any) -> tuple[Any, list[str]]:
    """A new relation, since the stream of one that was fetched from goes on where that stopped."""
    folded = [name.lower() for name in relation.columns]
    for name in relation.columns:
        if folded.count(name.lower()) > 1:  # DuckDB would rename one.
            raise InvalidInput(f"column {name!r} appears twice")
    # Only now are its columns those of today's tables, and a join's key is among them once.
    relation = relation.project("*")
    chosen, wide = [], []
    for name, kind in zip(relation.columns, relation.types):
        if kind.id in _WIDE:
            wide.append(name)
        elif not _is_exact_in_duckdb(kind):
            raise _inexact(name, kind, "DuckDB")
        quoted = '"' + name.replace('"', '""') + '"'
        chosen.append(f"{quoted}{'::varchar' * (kind.id in _WIDE)} as {quoted}")
    return relation.project(", ".join(chosen)), wide
