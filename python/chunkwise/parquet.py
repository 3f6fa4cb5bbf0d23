"""Parquet files, as Arrow tables under the names that their columns have in a table."""

import hashlib
import itertools
import json
import keyword
import os
import re
import sys
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

from .arrow import with_index
from .calendars import in_todays_calendar
from .cores import usable_cores
from .errors import InvalidInput
from .file_list import Listed
from .nested import leaves_of
from .partitions import Partition, partitions_of, repeated

BATCH_RECORDS = 250_000
BATCH_BYTES = 32 << 20
_PROBED_RECORDS = 256
_HASHED_BYTES = 32 << 20
_COLUMN_NAME = re.compile(r"[A-Za-z\x80-\U0010ffff][\w\x80-\U0010ffff]*")


class Run(NamedTuple):
    """Some row groups of one file, which can be read without the others."""

    file: int
    groups: range
    first: int  # How many records of all the files come before it.
    records: int
    size: int  # In bytes, as encoded but not compressed.


class ParquetFiles:
    """`ignore` names columns to leave out, and `rename` gives some other names. Both spell them as
    the files or their folders do."""

    def __init__(
        self,
        files: Sequence[Listed],
        ignore: str | Iterable[str] = (),
        rename: Mapping[str, str] = {},
    ) -> None:
        self.paths = paths = [str(file) for file, _ in files]
        self.records, self._renamed = 0, rename
        self._are_named = all(file == source for file, source in files)
        self._folders: list[dict[Path, Partition]] = []
        self.runs: list[Run] = []
        self._stored: dict[str, list[str]] = {}
        self._stamps = {file: _stamp_of(file) for file in paths}
        known = set()
        for number, file in enumerate(paths):
            opened = _open(file)
            self.runs += _runs_of(number, opened.metadata, self.records)
            self.records += int(opened.metadata.num_rows)
            self._stored[file] = opened.schema_arrow.names
            metadata = opened.schema_arrow.pandas_metadata or {}
            folders = partitions_of(Path(file), metadata, opened.metadata.created_by or "")
            self._folders.append(folders)
            known |= {*self._stored[file], *(each.label for each in folders.values())}
            indexes = metadata.get("index_columns", ())
            known |= {index["name"] for index in indexes if not isinstance(index, str)}
        if isinstance(ignore, str):
            ignore = [ignore] if ignore in known else ignore.split(",")
        self._ignored = set(ignore)
        for option, labels in ("ignore", self._ignored), ("rename", set(rename)):
            if unknown := labels - known:
                raise InvalidInput(
                    f"{option}= names {min(unknown)!r}, which is no column of the files"
                )
        for file, stored in self._stored.items():
            if twice := {label for label, n in Counter(stored).items() if n > 1} - self._ignored:
                raise InvalidInput(
                    f"{file} has several columns called {min(twice)!r}, as a join may give; write "
                    "it again with a name for each, or leave them all out with ignore="
                )
        common = Path(os.path.commonpath(paths))
        self._far = {
            folder: each.label
            for folder, each in self._folders[0].items()
            if common.is_relative_to(folder)
            and each.label not in {*rename, *self._ignored, *self._stored[paths[0]]}
            and all(_is_far_above(folder, file) for file in files)
        }
        if known - {None, *self._far.values()} <= self._ignored:
            raise InvalidInput("the files have no column that is not left out")

    def names(self, known: Collection[str] = ()) -> dict[str, str]:
        """For each stored column, its name in a table that has the `known` ones. It is kept if it
        can be, and else `SUM(amount)` gives `sum_amount`."""
        labels: dict[str, str] = {}
        for label in dict.fromkeys(itertools.chain(*self._stored.values())):
            if label in self._ignored or label.startswith("__index_level_"):
                continue
            is_fine = _COLUMN_NAME.fullmatch(label) and not keyword.iskeyword(label)
            name = self._renamed.get(label, label if is_fine else _column_for(label.lower(), known))
            if labels.setdefault(name, label) != label:
                raise InvalidInput(
                    f"both {labels[name]!r} and {label!r} would be the column {name!r}; rename "
                    "one with rename=, or leave it out with ignore="
                )
        return {label: name for name, label in labels.items()}

    def column_called(self, word: str, known: Collection[str] = ()) -> str:
        """What `key` or `types` means by a word: a table's column, or else one of the files."""
        names = self.names(known)
        is_column = word in {*known, *names.values(), *self._renamed.values()}
        return word if is_column else names.get(word, word)

    def fingerprint(self, types: Mapping[str, str]) -> list[object]:
        """It differs if any byte of the files does, or the way in which they are read."""
        names, partitions = self.names(types), self.partitions(types)
        kinds = [types.get(name) for name in itertools.chain(names.values(), *partitions)]
        blocks = [
            (file, start)
            for file in self.paths
            for start in range(0, os.path.getsize(file), _HASHED_BYTES)
        ]
        with ThreadPoolExecutor(usable_cores()) as pool:
            digests = list(pool.map(_hash_block, blocks))
        return [
            sys.modules["pyarrow"].__version__,
            self.runs,
            names,
            partitions,
            sorted(self._ignored),
            sorted(self._renamed.items()),
            kinds,
            digests,
        ]

    def schemas(self) -> list[Any]:
        """One for each file, without the columns in its folders' names."""
        names = self.names()
        return [
            next(self._parts(Run(n, range(0), 0, 0, 0), names)).schema
            for n in range(len(self.paths))
        ]

    def columns_with_nulls(self) -> set[str]:
        """By the files' statistics. Only a column that lacks them is read."""
        names, found = self.names(), set()
        for number, runs in itertools.groupby(self.runs, lambda run: run.file):
            opened, unknown = _open(self.paths[number]), set()
            plain = [place for place, leaf in enumerate(opened.schema) if _is_column(leaf)]
            for group in map(opened.metadata.row_group, range(opened.num_row_groups)):
                for chunk in map(group.column, plain):
                    if (name := names.get(chunk.path_in_schema)) is None:
                        continue
                    if chunk.statistics is None or not chunk.statistics.has_null_count:
                        unknown.add(name)
                    elif chunk.statistics.null_count:
                        found.add(name)
            for run in runs:
                for part in self._parts(run, names, unknown - found) if unknown - found else ():
                    found.update(name for name in part.schema.names if part[name].null_count)
        return found

    def partitions(self, known: Collection[str] = ()) -> list[dict[str, Partition]]:
        """For each file, the columns in the names of its folders. One far above the source counts
        only if its column is known."""
        names, partitions = self.names(known), []
        for file, folders in zip(self.paths, self._folders):
            stored = [names.get(label) for label in self._stored[file]]
            values: dict[str, Partition] = {}
            for folder, value in folders.items():
                if value.label in self._stored[file] or value.label in self._ignored:
                    continue
                name = _column_for(value.label, [name for name in known if name not in stored])
                name = self._renamed.get(value.label, name)
                if folder in self._far and name not in known:
                    continue
                if name in stored or values.setdefault(name, value).text != value.text:
                    raise InvalidInput(
                        f"{file}: the folder {folder.name} gives the column {name!r} a second time"
                    )
            partitions.append(values)
        return partitions

    def _far_notes(self, types: Mapping[str, str], needed: Collection[str]) -> Iterator[str]:
        """Such a folder may be a partition, or be named so by chance. The former is the only
        reading if no record can do without the column."""
        for folder, label in self._far.items():
            if (name := _column_for(label, types)) not in types:
                yield f"the folder {folder.name} is above the source, and gives no column"
            elif name in needed:
                yield f"the folder {folder.name}, above the source, gives the column {name!r}"
            else:
                raise InvalidInput(
                    f"{folder} is above the source, and may or may not give the column {name!r}; "
                    f"say rename={ {label: name} } if it does, or else ignore={[label]}"
                )

    def read(self, types: Mapping[str, str], key: Sequence[str]) -> Iterator[Any]:
        """Arrow tables to update a table of these `types`, with the columns in folders' names."""
        return itertools.chain.from_iterable(map(self.reader(types, needed=key), self.runs))

    def reader(
        self,
        types: Mapping[str, str],
        columns: Sequence[str] | None = None,
        needed: Collection[str] | None = None,
    ) -> Callable[[Run], Iterator[Any]]:
        """Reads one run at a time, on any thread. Unless only some columns are `needed`, it is for
        whole records."""
        names, partitions = self.names(types), self.partitions(types)
        notes = [
            f"{old!r} is loaded as {new}"
            for old, new in names.items()
            if self._renamed.get(old, old) != new
        ]
        if needed is None:  # Files that are named one by one do not show where their data set ends.
            needed = [name for name in types if self._are_named or not types[name].endswith("?")]
        notes += self._far_notes(types, needed)
        for name in dict.fromkeys(n for each in partitions for n in each if n not in types):
            if len({each[name].text if name in each else None for each in partitions}) > 1:
                raise InvalidInput(
                    f"the table has no column {name!r}, which the files' folders name"
                )
            notes.append(f"the table has no column {name!r}, so that folder's name is left out")
        for note in notes if columns is None else ():
            print(f"note: {note}", file=sys.stderr)

        def read_run(run: Run) -> Iterator[Any]:
            for part in self._parts(run, names, columns):
                for name, value in partitions[run.file].items():
                    if name in types and (columns is None or name in columns):
                        values = repeated(name, types[name], value, len(part))
                        part = part.append_column(name, values)
                yield part

        return read_run

    def _parts(
        self, run: Run, names: Mapping[str, str], columns: Collection[str] | None = None
    ) -> Iterator[Any]:
        """At least one."""
        file = self.paths[run.file]
        labels = [
            label
            for label in self._stored[file]
            if label not in self._ignored and (columns is None or names.get(label) in columns)
        ]
        try:
            for part in _read_file(file, run, labels, self._ignored):
                if _stamp_of(file) != self._stamps[file]:
                    raise InvalidInput(f"{file} changed while it was being read; load it again")
                renamed = [names.get(each, each) for each in part.schema.names]
                yield part.rename_columns(renamed) if renamed else part
        except (OSError, sys.modules["pyarrow"].ArrowException) as error:
            raise InvalidInput(f"cannot read {file}: {error}") from error


def _stamp_of(file: str) -> tuple[int, int]:
    try:
        status = os.stat(file)
    except OSError as error:
        raise InvalidInput(f"cannot read {file}: {error}") from error
    return status.st_size, status.st_mtime_ns


def _hash_block(block: tuple[str, int]) -> bytes:
    file, start = block
    with open(file, "rb") as opened:
        opened.seek(start)
        return hashlib.sha256(opened.read(_HASHED_BYTES)).digest()


def _runs_of(file: int, metadata: Any, first: int) -> Iterator[Run]:
    """At least one."""
    start = records = size = 0
    for end in range(1, metadata.num_row_groups + 1):
        group = metadata.row_group(end - 1)
        records, size = records + group.num_rows, size + group.total_byte_size
        if end < metadata.num_row_groups and (records >= BATCH_RECORDS or size >= BATCH_BYTES):
            yield Run(file, range(start, end), first, records, size)
            start, first, records, size = end, first + records, 0, 0
    yield Run(file, range(start, metadata.num_row_groups), first, records, size)


def _is_far_above(folder: Path, listed: Listed) -> bool:
    """Whether a folder that is no partition is the source, or lies between the two."""
    start = listed.file.parent if listed.source == listed.file else listed.source
    return folder in start.parents and not all("=" in p for p in start.relative_to(folder).parts)


def _folded(name: str) -> str:
    return re.sub(r"[\W_]", "", name).casefold()


def _is_alike(one: str, other: str) -> bool:
    """Q1.11 is not Q11.1."""
    ours, theirs = re.findall(r"\d+", one), re.findall(r"\d+", other)
    return _folded(one) == _folded(other) and (ours == theirs or len(ours) != len(theirs))


def _column_for(label: str, known: Collection[str]) -> str:
    """The known column that a folder's label means, or else a name for it: `order date` gives
    `order_date`."""
    clean = re.sub(r"\W+", "_", label).strip("_")
    clean = clean if clean[:1].isalpha() else f"c{clean}"
    clean += "_" * keyword.iskeyword(clean)
    alike = [name for name in known if _is_alike(name, clean)]
    return alike[0] if len(alike) == 1 else clean


def _open(file: str, int96_unit: str = "us") -> Any:
    try:
        import pyarrow.parquet
    except ImportError:
        raise InvalidInput("reading Parquet needs pyarrow: pip install pyarrow") from None
    try:
        return pyarrow.parquet.ParquetFile(
            file, coerce_int96_timestamp_unit=int96_unit, page_checksum_verification=True
        )
    except (OSError, pyarrow.ArrowException) as error:
        raise InvalidInput(f"cannot read {file}: {error}") from error


def _is_column(leaf: Any) -> bool:
    """A column "a.b" has the same path as the field b of a struct a."""
    return bool(leaf.name == leaf.path)


def _batches(opened: Any, size: int, groups: list[int], names: list[str]) -> Iterator[Any]:
    """Arrow takes the names for paths, and so may give more columns."""
    for batch in opened.iter_batches(size, groups, names):
        yield batch if batch.schema.names == names else batch.select(names)


def _has_interval(kind: Any) -> bool:
    """For a type in Spark's schema."""
    if not isinstance(kind, dict):
        return str(kind).startswith("interval")
    inner = [kind.get(part) for part in ("type", "elementType", "keyType", "valueType", "sqlType")]
    return any(map(_has_interval, [*inner, *kind.get("fields", ())]))


def _refuse_intervals(file: str, opened: Any, names: list[str]) -> None:
    """Arrow gives Parquet's own as bytes, and Spark's as bare numbers."""
    nested = {field.name for field in opened.schema_arrow if field.type.num_fields}
    found = [
        name
        for leaf in opened.schema
        if leaf.converted_type == "INTERVAL"
        for name in names
        if (
            leaf.path == name
            if _is_column(leaf)
            else name in nested and leaf.path.startswith(f"{name}.")
        )
    ]
    marks = opened.metadata.metadata or {}
    if b"interval" in (schema := marks.get(b"org.apache.spark.sql.parquet.row.metadata", b"")):
        fields = json.loads(schema)["fields"]
        found += [each["name"] for each in fields if each["name"] in names and _has_interval(each)]
    if found:
        raise InvalidInput(
            f"{file}: column '{found[0]}' holds intervals, which no column does; convert "
            "it, as to seconds, or leave it out with ignore="
        )


def _read_file(file: str, run: Run, names: list[str], ignored: Collection[str]) -> Iterator[Any]:
    opened = _open(file)
    _refuse_intervals(file, opened, names)
    schema, done, groups = opened.schema_arrow, 0, list(run.groups)
    metadata = schema.pandas_metadata or {}
    indexes = metadata.get("index_columns", ())
    metadata["index_columns"] = [
        i for i in indexes if isinstance(i, str) or i["name"] not in ignored
    ]
    marks, writer = opened.metadata.metadata or {}, opened.metadata.created_by or ""
    # Spark's old timestamps wrap around if read in nanoseconds, and are cut short if not.
    leaves = [leaf for leaf in opened.schema if leaf.physical_type == "INT96"]
    old = [leaf.path for leaf in filter(_is_column, leaves) if leaf.path in names]
    inner = [leaf.path for leaf in itertools.filterfalse(_is_column, leaves)]
    checked = old + [name for name in names if any(path.startswith(f"{name}.") for path in inner)]
    # Each thread holds a batch. A dictionary's codes take far less room than their values will.
    first: Any = next(opened.iter_batches(_PROBED_RECORDS, groups, names), ()) if groups else ()
    room = max(run.size, first.nbytes * run.records // len(first)) if len(first) else 0
    size = run.records // max(run.records // BATCH_RECORDS, room // BATCH_BYTES, 1) + 1
    fine = _batches(_open(file, "ns"), size, groups, checked) if checked else iter(())
    for batch in _batches(opened, size, groups, names) if groups else ():
        if checked:
            _check_microseconds(batch, next(fine))
        part = sys.modules["pyarrow"].Table.from_batches([batch])
        if names:
            part = in_todays_calendar(part.replace_schema_metadata(), marks, old, writer)
            yield with_index(part, metadata)
        else:  # Its folders give all columns. Only `select` keeps the rows of such a table.
            yield sys.modules["pyarrow"].table({"": [None] * len(part)}).select([])
        done += len(batch)
    # No checksum covers a page's header, and Arrow skips a page whose type it does not know.
    if done != (stated := run.records):
        raise InvalidInput(f"cannot read {file}: it is damaged, with {done} of its {stated} rows")
    if done == 0:
        empty = sys.modules["pyarrow"].Table.from_batches([], schema)
        yield with_index(empty.select(names), metadata)


def _check_microseconds(coarse: Any, fine: Any) -> None:
    import pyarrow.compute

    for name in fine.schema.names:
        for rough, exact in zip(leaves_of(coarse[name]), leaves_of(fine[name])):
            if rough.type == exact.type:
                continue
            if not pyarrow.compute.multiply(rough.cast("int64"), 1000).equals(exact.cast("int64")):
                raise InvalidInput(f"column '{name}' has a time that is finer than a microsecond")
