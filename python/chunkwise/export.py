"""A table as a file that loads again as the same values."""

import base64
import functools
import itertools
import os
import re
import shutil
import tempfile
from collections.abc import Callable, Sequence
from datetime import datetime
from operator import itemgetter
from pathlib import Path
from typing import Any

from .errors import InvalidInput
from .table import Table

_BATCH_RECORDS = 500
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
    name: str, marks_blanks: bool, plain: bool, alone: bool, reserved: Sequence[str]
) -> Callable[[str], str]:
    """To a spreadsheet and to `load`, the field ="007" is the text 007."""

    def needs_mark(text: str) -> bool:
        if _STORED_DATE.fullmatch(text):
            return False
        is_blank = not text.strip() and (marks_blanks or text != "")
        is_name = alone and (text.strip() == name or text in reserved)
        if not plain:
            return is_blank or is_name or bool(_NOT_TEXT.match(text))
        if alone and (is_name or (is_blank and not text) or _LIKE_A_DATE.match(text)):
            raise InvalidInput(
                f"column '{name}' has {text!r}, which would not load again as it is from a plain "
                "file of one column; export another column with it, or leave out --plain"
            )
        return bool(_MARKED.fullmatch(text))

    @functools.lru_cache(_BATCH_RECORDS * 8)
    def write(text: str) -> str:
        return _quoted("=" + _quoted(text) if needs_mark(text) else text)

    return write


def _lone_number_text(number: object) -> str:
    """With no comma between fields, 1.085 might be a thousand and more."""
    text = str(number)
    return text.replace(".", "") + "E-3" if _LIKE_THOUSANDS.fullmatch(text) else text


def _time_text(time: datetime) -> str:
    return time.replace(tzinfo=None).isoformat(" ", "microseconds") + "Z"


def _field_writer(table: Table, name: str, plain: bool, alone: bool) -> Callable[[Any], str]:
    declared = table.columns[name]
    reserved = _BASE64_FOR_NONE if declared.startswith("bytes") else ()
    text = _text_writer(name, declared.endswith("?") or name in table.key, plain, alone, reserved)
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
    for row, field in () if names.isdisjoint(first) else enumerate(first):
        if field in names and any(column[row] in names for column in others):
            first[row] = field.strip('"')


def write_csv(
    table: Table, file: Path, columns: Sequence[str], snapshot: int | None, plain: bool
) -> int:
    records = table.scan(columns, snapshot=snapshot)
    alone = len(set(columns)) == 1
    writers = {name: _field_writer(table, name, plain, alone) for name in columns}
    *others, last = writers
    count, names = 0, set(map(_quoted, writers))
    with file.open("w", newline="", encoding="utf-8") as out:
        # By the lack of quotes around the last name, `load` knows that all rows are records.
        out.write(",".join([*map(_quoted, others), _quoted(last) if alone else last]) + "\n")
        while batch := list(itertools.islice(records, _BATCH_RECORDS)):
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


def write_parquet(table: Table, file: Path, columns: Sequence[str], snapshot: int | None) -> int:
    records = table.to_arrow(columns, snapshot=snapshot)
    import pyarrow.parquet

    pyarrow.parquet.write_table(records, file, write_page_checksum=True)
    return len(records)


def _replace_durably(file: Path, fresh: Path) -> None:
    with fresh.open("rb") as written:
        if file.exists():
            shutil.copymode(file, fresh)
        os.fsync(written.fileno())
    fresh.replace(file)
    if os.access(file.parent, os.R_OK):  # One that can only be written to cannot be synced.
        folder = os.open(file.parent, os.O_RDONLY)
        try:
            os.fsync(folder)
        finally:
            os.close(folder)


def export(
    table: Table, file: Path, columns: Sequence[str] | None, snapshot: int | None, plain: bool
) -> int:
    """Returns the number of records. An earlier file stays until the new one is whole."""
    columns, is_csv = columns or list(table.columns), file.suffix.lower() == ".csv"
    file = file.resolve()
    with tempfile.TemporaryDirectory(prefix=".chunkwise-", dir=file.parent) as folder:
        fresh = Path(folder, file.name)
        if is_csv:
            count = write_csv(table, fresh, columns, snapshot, plain)
        else:
            count = write_parquet(table, fresh, columns, snapshot)
        _replace_durably(file, fresh)
    return count
