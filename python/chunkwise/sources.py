"""Whether the source of a load is text files, Parquet files or records."""

import contextlib
import itertools
import os
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any

from .file_list import list_files
from .foreign_frames import from_stream
from .parquet import ParquetFiles
from .used_up import taking


@dataclass
class TextFiles:
    paths: list[str]  # As they were named. The program lists their files.


@contextlib.contextmanager
def resolved(source: Any, reading: dict[str, Any]) -> Iterator[Any]:
    """`TextFiles` or `ParquetFiles` for one or more paths, and any other source as
    `from_stream` gives it. The options that Parquet has are taken out of `reading`, and so are
    those that are None."""
    for name in [name for name, value in reading.items() if value is None]:
        del reading[name]
    with taking(source):
        yield _resolve(from_stream(source), reading)


def _resolve(source: Any, reading: dict[str, Any]) -> Any:
    if isinstance(source, str | os.PathLike):
        source = [source]
    elif isinstance(source, Iterator):
        head = list(itertools.islice(source, 1))
        source = [*head, *source] if _are_paths(head) else _rejoined(head, source)
    if not _are_paths(source):
        return source
    paths = list(map(os.fsdecode, source))
    files = list_files(paths)
    if any(_is_parquet(str(file)) for file, _ in files):
        return ParquetFiles(files, reading.pop("ignore", ()), reading.pop("rename", {}))
    return TextFiles(paths)


def _are_paths(source: Any) -> bool:
    return (
        isinstance(source, Sequence) and bool(source) and isinstance(source[0], str | os.PathLike)
    )


def _rejoined(head: list[Any], rest: Iterator[Any]) -> Iterator[Any]:
    yield from head
    yield from rest


def _is_parquet(file: str) -> bool:
    """Hive's files have no extension. A pipe is left unread."""
    if file.lower().endswith(".parquet"):
        return True
    if not os.path.isfile(file) or not os.access(file, os.R_OK):
        return False
    with open(file, "rb") as opened:
        start = opened.read(4)
        opened.seek(max(os.path.getsize(file) - 4, 0))
        return start == opened.read() == b"PAR1"
