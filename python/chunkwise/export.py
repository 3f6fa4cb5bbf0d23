"""A table as a file that loads again as the same values."""

import base64
import functools
import itertools
import multiprocessing
import os
import re
import shutil
import tempfile
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field, replace
from datetime import datetime
from operator import itemgetter
from pathlib import Path
from typing import Any

from .cores import usable_cores
from .database import Database
from .errors import InvalidInput
from .frames import Digits, count_digits, page_in_slices
from .job import Snapshot
from .records import Record, unpack_lazily
from .table import Table

_BATCH_RECORDS = 500
_CACHED_TEXTS = 200_000  # Of all columns.
_LONGEST_CACHED = 100
_PAGE_RECORDS = 1 << 19
_SLICE_BYTES = 16 << 20
_ROW_GROUP_BYTES = 64 << 20
# What a spreadsheet or `load` would take for something other than text.
_DATE = r"""
    \s*(\d+[-./\s])?(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*[-./\s]\d
    | \s*\d+[-./]\d+[-./]\d+(\s*$|,?[T\s]\d+:\d)
"""
_NOT_TEXT = re.compile(
    r"""
    [\s\ufeff]*[=+\-@＝＋－＠] | [\t\r\n]                                     # a formula
    | [\s$€£¥(−.,]*\d[\d\s$€£¥)+\-.,'’e/:]*$                                # a number
    | \s*(true|false|nan|inf|infinity)\s*$
    |"""
    + _DATE,
    re.IGNORECASE | re.VERBOSE,
)
_LIKE_A_DATE = re.compile(_DATE, re.IGNORECASE | re.VERBOSE)
_STORED_DATE = re.compile(r"[0-9]{4}-[0-9]{2}-[0-9]{2}")
_BASE64_FOR_NONE = "NULL", "null", "None"
_MARKED = re.compile(r'=".*"', re.DOTALL)
_LIKE_THOUSANDS = re.compile(r"-?[1-9][0-9]{0,2}\.[0-9]{3}")


def _quoted(text: str) -> str:
    return '"' + text.replace('"', '""') + '"'


def _text_writer(
    name: str, marks_blanks: bool, plain: bool, alone: bool, reserved: Sequence[str], cached: int
) -> Callable[[str], str]:
    """To a spreadsheet and to `load`, the field ="007" is the text 007."""

    def needs_mark(text: str) -> bool:
        if _STORED_DATE.fullmatch(text):
            return False
        is_blank = not text.strip() and (marks_blanks or text != "")
        is_name = alone and (text.strip() in (name, "\\N") or text in reserved)
        if not plain:
            return is_blank or is_name or bool(_NOT_TEXT.match(text))
        if alone and (is_name or (is_blank and not text) or _LIKE_A_DATE.match(text)):
            raise InvalidInput(
                f"column '{name}' has {text!r}, which would not load again as it is from a plain "
                "file of one column; export another column with it, or leave out --plain"
            )
        return bool(_MARKED.fullmatch(text))

    def write(text: str) -> str:
        return _quoted("=" + _quoted(text) if needs_mark(text) else text)

    remembered = functools.lru_cache(cached)(write)
    return lambda text: remembered(text) if len(text) <= _LONGEST_CACHED else write(text)


def _lone_number_text(number: object) -> str:
    """With no comma between fields, 1.085 might be a thousand and more."""
    text = str(number)
    return text.replace(".", "") + "E-3" if _LIKE_THOUSANDS.fullmatch(text) else text


def _time_text(time: datetime) -> str:
    return time.replace(tzinfo=None).isoformat(" ", "microseconds") + "Z"


def _field_writer(table: Table, name: str, plain: bool, alone: bool) -> Callable[[Any], str]:
    declared = table.columns[name]
    reserved = _BASE64_FOR_NONE if declared.startswith("bytes") else ()
    marks_blanks = declared.endswith("?") or name in table.key
    cached = min(_BATCH_RECORDS * 8, _CACHED_TEXTS // len(table.columns))
    text = _text_writer(name, marks_blanks, plain, alone, reserved, cached)
    writers: dict[str, Callable[[Any], str]] = {
        "str": text,
        "bytes": lambda value: text(base64.b64encode(value).decode()),
        "bool": lambda value: "true" if value else "false",
        "timestamp": _time_text,
    }
    if alone:
        writers["float"] = writers["decimal"] = _lone_number_text
    return writers.get(declared.rstrip("?"), str)


def _unquote_names(fields: list[list[str]], names: set[str]) -> None:
    """A record of the columns' names gets a bare first field, which tells it from a header."""
    first, *others = fields
    for row, text in () if names.isdisjoint(first) else enumerate(first):
        if text in names and any(column[row] in names for column in others):
            first[row] = text.strip('"')


@dataclass(frozen=True)
class Part:
    """What goes into one file."""

    file: Path
    is_csv: bool
    columns: Sequence[str]
    scan: Mapping[str, Any]  # Its options.
    plain: bool
    digits: Mapping[str, Digits] = field(default_factory=dict)


def _batches_in(pages: Iterable[bytes], key: tuple[str, ...]) -> Iterator[list[Record]]:
    """None is larger than a page, which the cluster bounds in bytes."""
    for page in pages:
        records = unpack_lazily(page, key)
        while batch := list(itertools.islice(records, _BATCH_RECORDS)):
            yield batch


def write_csv(table: Table, part: Part) -> int:
    file, columns, plain = part.file, part.columns, part.plain
    pages = table._pages({}, columns, **part.scan)
    alone = len(set(columns)) == 1
    writers = {name: _field_writer(table, name, plain, alone) for name in columns}
    *others, last = writers
    count, names = 0, set(map(_quoted, writers))
    with file.open("w", newline="", encoding="utf-8") as out:
        # By the lack of quotes around the last name, `load` knows that all rows are records.
        out.write(",".join([*map(_quoted, others), _quoted(last) if alone else last]) + "\n")
        for batch in _batches_in(pages, table.key):
            fields = [
                ["" if value is None else write(value) for value in map(itemgetter(name), batch)]
                for name, write in writers.items()
            ]
            if not alone:
                _unquote_names(fields, names)
            # A blank line would be no record.
            out.writelines((line or '""') + "\n" for line in map(",".join, zip(*fields)))
            count += len(batch)
    return count


def write_parquet(table: Table, part: Part) -> int:
    pages = table._pages({"limit": _PAGE_RECORDS}, part.columns, **part.scan)
    slices = (each for page in pages for each in page_in_slices(page, part.digits, _SLICE_BYTES))
    group, count = [next(slices)], 0
    import pyarrow.parquet

    with pyarrow.parquet.ParquetWriter(part.file, group[0].schema, write_page_checksum=True) as out:
        for more in itertools.chain(slices, [None]):
            if more is None or sum(each.nbytes for each in group) >= _ROW_GROUP_BYTES:
                out.write_table(pyarrow.concat_tables(group))
                group, count = [], count + sum(map(len, group))
            if more is not None:
                group.append(more)
    return count


def _write(table: Table, part: Part) -> int:
    count = write_csv(table, part) if part.is_csv else write_parquet(table, part)
    _sync(part.file)
    return count


def _most_digits(counts: Iterable[Mapping[str, Digits]]) -> dict[str, Digits]:
    most: dict[str, Digits] = {}
    for name, (whole, places) in (entry for each in counts for entry in each.items()):
        known = most.get(name, (0, 0))
        most[name] = max(known[0], whole), max(known[1], places)
    return most


def _measure(table: Table, part: Part) -> dict[str, Digits]:
    """Parquet needs the places of its decimals before the first record, so they are read twice."""
    decimals = [name for name in part.columns if table.columns.get(name, "").startswith("decimal")]
    if part.is_csv or not decimals:
        return {}
    pages = table._pages({"limit": _PAGE_RECORDS}, decimals, **part.scan)
    return _most_digits(map(count_digits, pages))


def _sync(path: Path) -> None:
    if os.access(path, os.R_OK):  # A folder that can only be written to cannot be synced.
        opened = os.open(path, os.O_RDONLY)
        try:
            os.fsync(opened)
        finally:
            os.close(opened)


def _whole(
    table: Table, file: Path, columns: Sequence[str] | None, snapshot: Snapshot, plain: bool
) -> Part:
    if snapshot is None:
        snapshot = table._transport.get_json("/v1/snapshot")["snapshot"]
    elif isinstance(snapshot, str):  # A tag may be given to another snapshot meanwhile.
        request = table._read_request("scan", {"limit": 1, "columns": table.key}, snapshot)
        snapshot = int(table._transport.call(request)[1]["chunkwise-snapshot"])
    is_csv = file.suffix.lower() == ".csv"
    return Part(
        file.resolve(), is_csv, columns or list(table.columns), {"snapshot": snapshot}, plain
    )


def export(
    table: Table, file: Path, columns: Sequence[str] | None, snapshot: Snapshot, plain: bool
) -> int:
    """Returns the number of records. An earlier file stays until the new one is whole."""
    whole = _whole(table, file, columns, snapshot, plain)
    with tempfile.TemporaryDirectory(prefix=".chunkwise-", dir=whole.file.parent) as folder:
        fresh = Path(folder, whole.file.name)
        count = _write(table, replace(whole, file=fresh, digits=_measure(table, whole)))
        if whole.file.exists():
            shutil.copymode(whole.file, fresh)
            _sync(fresh)
        fresh.replace(whole.file)
        _sync(whole.file.parent)
    return count


def _cuts(table: Table, whole: Part, parts: int) -> list[Any]:
    """The first key of each part but the first. They are cut where the table's ranges are."""
    keys = []
    for cut in table._transport.inquire(f"{table._path}/cuts", parts=parts)["cuts"]:
        pages = table._pages({"resume": cut, "limit": 1}, table.key, **whole.scan)
        records = (record for page in pages for record in unpack_lazily(page, table.key))
        keys += [tuple(record.values()) for record in itertools.islice(records, 1)]
    return list(dict.fromkeys(keys))


def _in_process(
    connect: Callable[[], Database], name: str, step: Callable[[Table, Part], Any], part: Part
) -> Any:
    with connect() as db:
        return step(db.table(name), part)


def export_parts(
    connect: Callable[[], Database],
    table: Table,
    folder: Path,
    files: int,
    columns: Sequence[str] | None,
    snapshot: Snapshot,
    plain: bool,
) -> int:
    """`export` to a new folder of at most so many files, with a process on each core."""
    whole = _whole(table, folder, columns, snapshot, plain)
    if whole.file.exists() and (whole.file.is_file() or any(whole.file.iterdir())):
        raise InvalidInput(f"{folder} exists; --files needs a new folder")
    bounds = list(itertools.pairwise([None, *_cuts(table, whole, files), None]))
    measure, write = (
        functools.partial(_in_process, connect, table.name, step) for step in (_measure, _write)
    )
    with (
        tempfile.TemporaryDirectory(prefix=".chunkwise-", dir=whole.file.parent) as hidden,
        ProcessPoolExecutor(usable_cores(), multiprocessing.get_context("spawn")) as pool,
    ):
        (fresh := Path(hidden, "parts")).mkdir()
        parts = [
            replace(
                whole,
                file=fresh / f"part-{number:05}{folder.suffix}",
                scan={**whole.scan, "start": start, "before": before},
            )
            for number, (start, before) in enumerate(bounds)
        ]
        digits = _most_digits(pool.map(measure, parts))
        count = sum(pool.map(write, [replace(part, digits=digits) for part in parts]))
        (fresh / "_SUCCESS").touch()
        _sync(fresh)
        fresh.replace(whole.file)
        _sync(whole.file.parent)
    return int(count)
