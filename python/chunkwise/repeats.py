"""Finds the records of a load that have the key of an earlier one, at eight bytes a record."""

import contextlib
import decimal
import importlib
import itertools
import sys
import tempfile
import threading
import weakref
from array import array
from collections.abc import Generator, Iterable, Iterator, Sequence
from typing import Any

from .errors import InvalidInput
from .records import PackedColumn, unpack_columns

_BUCKETS = 256
_SUSPECTS_IN_BUCKET = 256  # Chance gives that many in a load of over 10**12 records.
_MOST_WAITING_BYTES = 256 << 20
_MIXERS = 0xBF58476D1CE4E5B9, 0x94D049BB133111EB
_EXACT = decimal.Context(prec=decimal.MAX_PREC, Emax=decimal.MAX_EMAX, Emin=decimal.MIN_EMIN)


def _parts_to_hash(column: PackedColumn) -> list[Iterable[Any]]:
    """Python gives some numbers one hash, such as -1 and -2, so they go in halves or as text."""
    if column.type in ("int", "timestamp", "float"):
        values = column.values
        if column.type == "float":  # -0.0 is 0.0.
            values = array("d", map((0.0).__add__, array("d", values))).tobytes()
        halves = array("I", values)
        return [halves[0::2], halves[1::2]]
    if column.type == "decimal":
        return [(str(_EXACT.normalize(number)) if number else "0" for number in column.to_list())]
    return [column.to_list()]


def check_repeats(repeats: object) -> None:
    if repeats not in (None, "last", "refuse"):
        raise InvalidInput(f'repeats must be "last" or "refuse", not {repeats!r}')


class RepeatCheck:
    def __init__(self, key: Sequence[str], repeats: str | None) -> None:
        check_repeats(repeats)
        self._key, self._refuses = key, repeats != "last"
        # Importing it waits for any other thread that has only begun to.
        self._numpy: Any = sys.modules.get("numpy") and importlib.import_module("numpy")
        self._buckets = _Buckets()

    def add(self, page: bytes) -> None:
        """Threads may add side by side."""
        count, columns = self._key_columns(page)
        hashes, numpy = self._hashes(count, columns), self._numpy
        if numpy is None:
            parts = [array("q") for _ in range(_BUCKETS)]
            appends = [part.append for part in parts]
            for number in hashes:
                appends[number % _BUCKETS](number)
        else:
            hashes.sort()
            starts = numpy.arange(1 - _BUCKETS // 2, _BUCKETS // 2, dtype="int64")
            parts = numpy.split(hashes, hashes.searchsorted(starts * (2**64 // _BUCKETS)))
        self._buckets.add(count, [part.tobytes() for part in parts])

    def check(self, again: Generator[bytes, None, None] | None) -> None:
        """Refuses repeats, or notes them. `again` has the same records, if they can be read twice.
        It shows whether two with one hash have one key."""
        repeats, suspects = 0, set[int]()
        for bucket in self._buckets.take():
            found = self._repeats_in(bucket)
            repeats += len(found)
            suspects.update(map(int, found[:_SUSPECTS_IN_BUCKET]))
        if not repeats:
            return
        counted = (
            f"{repeats} of {self._buckets.hashes} records have the key ({', '.join(self._key)}) "
            "of an earlier one"
        )
        if not self._refuses:
            return print(f"note: {counted}, and replace it", file=sys.stderr)
        example = "" if again is None else self._example(again, suspects)
        if example is not None:
            raise InvalidInput(
                f"{example}{counted}, and would replace it, so nothing is loaded; use a key that "
                'tells them apart, or say repeats="last" to keep the last of each'
            )

    def _example(self, pages: Generator[bytes, None, None], suspects: set[int]) -> str | None:
        first: dict[tuple[Any, ...], int] = {}
        done = 0
        with contextlib.closing(pages):
            for count, columns in map(self._key_columns, pages):
                hashes = self._hashes(count, columns)
                keys = zip(*(column.to_list() for column in columns))
                for place, (number, key) in enumerate(zip(map(int, hashes), keys), done + 1):
                    if number in suspects and first.setdefault(key, place) != place:
                        shown = ", ".join(map(repr, key))
                        return f"records {first[key]} and {place} both have the key ({shown}). "
                done += count
        return None if done == self._buckets.hashes else ""

    def _key_columns(self, page: bytes) -> tuple[int, list[PackedColumn]]:
        count, unpacked = unpack_columns(page)
        columns = {column.name: column for column in unpacked}
        if count and (missing := [name for name in self._key if name not in columns]):
            raise InvalidInput(f"the records lack the key's column {missing[0]!r}")
        return count, [columns[name] for name in self._key if count]

    def _hashes(self, count: int, columns: Sequence[PackedColumn]) -> Any:
        """NumPy leaves Python's lock to the threads that pack the next pages."""
        if (numpy := self._numpy) is None:
            return map(hash, zip(*(part for column in columns for part in _parts_to_hash(column))))
        hashes = numpy.zeros(count, "uint64")
        for column in columns:
            if column.type in ("int", "timestamp"):
                hashes += numpy.frombuffer(column.values, "uint64")
            else:
                own = map(hash, zip(*_parts_to_hash(column)))
                hashes += numpy.fromiter(own, "int64", count).view("uint64")
            for multiplier in _MIXERS:
                hashes = (hashes ^ (hashes >> numpy.uint64(32))) * numpy.uint64(multiplier)
        return hashes.view("int64")

    def _repeats_in(self, bucket: "array[int]") -> Any:
        """A hash for each time that it comes again."""
        if self._numpy is not None and bucket:
            ordered = self._numpy.sort(bucket)
            return ordered[1:][ordered[1:] == ordered[:-1]]
        if len(set(bucket)) == len(bucket):
            return []
        return [one for one, other in itertools.pairwise(sorted(bucket)) if one == other]


class _Buckets:
    """Equal hashes are in one bucket. Those of a large load wait in a temporary file."""

    def __init__(self) -> None:
        self.hashes = 0
        self._lock = threading.Lock()
        self._waiting = [bytearray() for _ in range(_BUCKETS)]
        self._file = tempfile.SpooledTemporaryFile(1)
        weakref.finalize(self, self._file.close)
        self._spills: list[array[int]] = []  # Of each, where its buckets begin and the last ends.

    def add(self, count: int, parts: Sequence[bytes]) -> None:
        with self._lock:
            self.hashes += count
            for bucket, part in zip(self._waiting, parts):
                bucket += part
            if sum(sizes := list(map(len, self._waiting))) < _MOST_WAITING_BYTES:
                return
            self._spills.append(array("q", itertools.accumulate(sizes, initial=self._file.tell())))
            try:
                self._file.writelines(self._waiting)
                self._file.flush()
            except OSError as error:
                raise InvalidInput(
                    f"cannot keep the keys' hashes in {tempfile.gettempdir()}: {error}; set TMPDIR "
                    "to a folder with eight bytes free for each record"
                ) from error
            self._waiting = [bytearray() for _ in range(_BUCKETS)]

    def take(self) -> Iterator["array[int]"]:
        """Once all have been added."""
        for number, waiting in enumerate(self._waiting):
            bucket = array("q", waiting)
            for starts in self._spills:
                self._file.seek(starts[number])
                bucket.frombytes(self._file.read(starts[number + 1] - starts[number]))
            yield bucket
