"""Records in the packed format of docs/guide/http-api.md, a column at a time."""

import functools
import itertools
import struct
import unicodedata
from array import array
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from typing import Any

from .errors import Internal

CONTENT_TYPE = "application/x-chunkwise-packed"
MAGIC = b"CWP1"
UNIX_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
MICROSECOND = timedelta(microseconds=1)


class Record(dict[str, Any]):
    """A dict whose columns can also be read as attributes, and that hashes by its table's key, as
    in a job."""

    __slots__ = ("_key",)
    _key: tuple[str, ...]

    def __hash__(self) -> int:  # type: ignore[override]
        try:
            return hash(tuple([self[name] for name in self._key]))
        except (AttributeError, KeyError):
            raise TypeError("unhashable type: 'Record' without its table's key") from None

    def __setstate__(self, state: tuple[None, dict[str, Any]]) -> None:
        """Without it, pickle would look for it among the columns of each record."""
        self._key = state[1]["_key"]

    def __getattr__(self, name: str) -> Any:
        try:
            return self[name]
        except KeyError:
            for column, value in self.items():  # Python normalises the names in source text.
                if unicodedata.normalize("NFKC", column) == name:
                    return value
            raise AttributeError(f"the record has no column {name!r}") from None


@dataclass
class PackedColumn:
    name: str
    type: str  # Without "?".
    nulls: bytes = b""
    values: bytes = b""
    offsets: bytes = b""
    text: bytes = b""

    def to_list(self) -> list[Any]:
        fields: list[Any]
        if self.type == "bool":
            fields = list(map(bool, self.values))
        elif self.type == "float":
            fields = array("d", self.values).tolist()
        elif self.type == "int":
            fields = array("q", self.values).tolist()
        else:
            return self._converted()
        if 1 in self.nulls:
            return [None if null else field for null, field in zip(self.nulls, fields)]
        return fields

    def _converted(self) -> list[Any]:
        """For the types where the value that stands under a None may not convert."""
        if self.type == "timestamp" and 1 not in self.nulls:
            since = map(MICROSECOND.__mul__, array("q", self.values))
            return list(map(UNIX_EPOCH.__add__, since))
        offsets = array("I", self.offsets)
        if self.type == "str" and 1 not in self.nulls and self.text.isascii():
            entries = list(map(self.text.decode().__getitem__, map(slice, offsets, offsets[1:])))
            return (
                list(map(entries.__getitem__, array("I", self.values))) if self.values else entries
            )
        codes = array("q" if self.type == "timestamp" else "I", self.values)
        stored = codes or range(len(offsets) - 1)

        @functools.cache
        def convert(value: int) -> Any:
            if self.type == "timestamp":
                return UNIX_EPOCH + value * MICROSECOND
            entry = self.text[offsets[value] : offsets[value + 1]]
            if self.type == "bytes":
                return entry
            return entry.decode() if self.type == "str" else Decimal(entry.decode())

        if 1 not in self.nulls:
            return list(map(convert, stored))
        return [None if null else convert(value) for null, value in zip(self.nulls, stored)]


def pack(count: int, columns: Sequence[PackedColumn]) -> bytes:
    blobs = [
        blob
        for c in columns
        for blob in (c.name.encode(), c.type.encode(), c.nulls, c.values, c.offsets, c.text)
    ]
    parts = [MAGIC, struct.pack("<II", count, len(columns))]
    for blob in [*blobs, b""]:  # The last is the marks of deletes.
        parts += struct.pack("<I", len(blob)), blob
    return b"".join(parts)


def count_in(page: bytes) -> int:
    return int(struct.unpack_from("<I", page, len(MAGIC))[0])


def unpack_columns(body: bytes) -> tuple[int, list[PackedColumn]]:
    """The number of records, and their columns."""
    if not body.startswith(MAGIC):
        raise Internal("the node's answer is not packed records")
    count, column_count = struct.unpack_from("<II", body, len(MAGIC))
    blobs = _blobs(body, len(MAGIC) + 8)
    columns = []
    for _ in range(column_count):
        name, type_name, *buffers = itertools.islice(blobs, 6)
        columns.append(PackedColumn(name.decode(), type_name.decode().rstrip("?"), *buffers))
    return count, columns


def unpack(body: bytes) -> list[Record]:
    return list(unpack_lazily(body))


def unpack_lazily(body: bytes, key: tuple[str, ...] = ()) -> Iterator[Record]:
    """Records that are dropped as they come cost the garbage collector nothing."""
    count, columns = unpack_columns(body)
    names = [column.name for column in columns]
    rows = zip(*(column.to_list() for column in columns)) if columns else [()] * count
    if not key:
        return (Record(zip(names, row)) for row in rows)

    def with_key() -> Iterator[Record]:
        for row in rows:
            record = Record(zip(names, row))
            record._key = key
            yield record

    return with_key()


def _blobs(body: bytes, position: int) -> Iterator[bytes]:
    while position < len(body):
        (size,) = struct.unpack_from("<I", body, position)
        position += 4 + size
        yield body[position - size : position]
