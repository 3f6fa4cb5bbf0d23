"""Which files the paths of a load mean, by the rules of docs/guide/loading.md: a file is loaded
once, or passed over by a rule, or stops the load.

The program lists text files, for both clients. This is its src/cli/load/file_list.cpp for Parquet,
which is read without the program. tests/system/test_file_lists.py runs both on the same trees."""

import fnmatch
import functools
import glob
import os
import re
import stat
import string
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from .errors import InvalidInput

# What Hadoop's writers and desktops leave beside the data. None holds a row.
_MARKER = re.compile(r"_SUCCESS|_(common_)?metadata|\..*\.crc|\.DS_Store|.*_\$folder\$")
# Each says which of the files around it are still a part of their table.
_LOGS = "_delta_log", "_spark_metadata", ".hoodie"
_OF_JOB = re.compile(r"_temporary|_(started|committed)_\d+|\.(spark|hive)-staging.*")
_MEMBER = re.compile(r"\[:(\w+):\]|(\\.|[^\\])(?:-(\\.|[^]\\]))?", re.DOTALL)
_ESCAPE_OR_SET = re.compile(
    r"\\(.)|\[([!^]?+)(\]?+(?:\[(?::\w+:|=.=|\..\.)\]|\\.|[^]\\])*+)\]|\[", re.DOTALL
)
_ESCAPE_OR_NAMED_LETTER = re.compile(r"\\(.)|\[=(.)=\]|\[\.(.)\.\]", re.DOTALL)
_CLASSES: dict[str, Callable[[str], bool]] = {
    "alnum": str.isalnum,
    "alpha": str.isalpha,
    "blank": " \t".__contains__,
    "cntrl": lambda letter: not letter.isprintable(),
    "digit": string.digits.__contains__,
    "graph": lambda letter: letter.isprintable() and letter != " ",
    "lower": str.islower,
    "print": str.isprintable,
    "punct": lambda letter: letter.isprintable() and letter != " " and not letter.isalnum(),
    "space": str.isspace,
    "upper": str.isupper,
    "xdigit": string.hexdigits.__contains__,
}

Identity = tuple[int, int]


class Listed(NamedTuple):
    file: Path
    source: Path  # The file or folder that was named, or the folder in which a pattern starts.


def list_files(paths: Sequence[str]) -> list[Listed]:
    try:
        files = [file for path in paths for file in _files_of(path, len(paths) == 1)]
        if not files:
            raise InvalidInput(f"{paths[0]} has no data to load")
        _check_folders_of(files)
        return _each_once(files)
    except OSError as error:
        raise InvalidInput(f"cannot read {error.filename}: {error.strerror}") from error


def _files_of(named: str, is_alone: bool) -> Iterator[Listed]:
    """What exists as it is written is no pattern, whatever its name has."""
    root, pattern = Path(), [*Path(named).parts, *[""] * named.endswith("/")]
    while pattern and _is_there(root / pattern[0]):
        root /= pattern.pop(0)
    source = _without_steps_up(root)
    is_pattern = any(sign in named for sign in "*?[\\")
    found = list(_matches(source, pattern)) if is_pattern or (named and not pattern) else []
    if "\\" in named:
        as_letters = _matches(source, [part.replace("\\", "\\\\") for part in pattern])
        found = found or as_letters
        if as_letters and as_letters != found:
            raise InvalidInput(
                f"{named} matches some files if a backslash is an escape, and others if it is part "
                "of a name; give the list of the files to load"
            )
    if not found:
        raise InvalidInput(f"cannot read {named}: there is no such file")
    if _is_folder(source):
        _check_above(source)
        if not (pattern or is_alone) and _is_hidden(root.name) and root.name != "..":
            raise _may_not_count(source)
    for path in sorted(found, key=os.fsencode):
        if not _MARKER.fullmatch(path.name):
            yield from (Listed(file, source) for file in _files_in(_without_steps_up(path)))


def _is_control(name: str) -> bool:
    """A log, or a sign of a job that may not have finished."""
    return name in _LOGS or bool(_OF_JOB.fullmatch(name))


def _is_hidden(name: str) -> bool:
    return name.startswith(("_", ".")) and "=" not in name


def _may_not_count(path: Path) -> InvalidInput:
    return InvalidInput(
        f"{path} may say which files beside it count, as Delta Lake's log or an unfinished "
        "job's folder does; give the list of the files to load"
    )


def _is_there(path: Path) -> bool:
    """Even as a link that leads nowhere."""
    try:
        return bool(path.lstat())
    except (FileNotFoundError, NotADirectoryError):
        return False


def _is_folder(path: Path) -> bool:
    return stat.S_ISDIR(path.stat().st_mode)


def _identity_of(path: Path) -> Identity:
    status = path.stat()
    return status.st_dev, status.st_ino


def _is_member(letter: str, members: str) -> bool:
    members = _ESCAPE_OR_NAMED_LETTER.sub(r"\\\1\2\3", members)
    return any(
        kind in _CLASSES and _CLASSES[kind](letter)
        if kind
        else low[-1] <= letter <= (high or low)[-1]
        for kind, low, high in _MEMBER.findall(members)
    )


def _for_fnmatch(name: str, match: re.Match[str]) -> str:
    """It knows neither escapes nor [[:digit:]], so a set becomes those of the name's letters that
    it has, with any ] first, and with a /, which no name has, before any !."""
    escaped, negation, members = match.groups()
    if members is None:
        return glob.escape(escaped or "[")
    letters = {letter for letter in name if _is_member(letter, members) != bool(negation)}
    rest = "".join(sorted(letters - {"]", "-"}))
    return f"[{']' * (']' in letters)}/{rest}{'-' * ('-' in letters)}]"


def _fits(name: str, part: str) -> bool:
    if name.startswith(".") and not part.startswith((".", "\\.")):
        return False
    plain = _ESCAPE_OR_SET.sub(functools.partial(_for_fnmatch, name), part)
    return fnmatch.fnmatchcase(name, plain)


def _matches(path: Path, pattern: Sequence[str], above: tuple[Identity, ...] = ()) -> list[Path]:
    """`above` has the folders that ** has passed through, to which a link may lead back."""
    if not pattern:
        return [path]
    if not _is_folder(path) or _identity_of(path) in above:
        return []
    part, *rest = pattern
    if not part or (part == "**" and not rest):
        return [path]
    if part == "**" == rest[0]:
        return _matches(path, rest)
    names = sorted(os.listdir(path))
    found = _matches(path / "..", rest) if part == ".." else []
    if part == "**":
        found, rest, above = (_matches(path, rest), [*pattern], (*above, _identity_of(path)))
    for name in names:
        if _fits(name, part) and (inner := _matches(path / name, rest, above)):
            if _is_hidden(name) and not _is_hidden(part) and _is_folder(path / name):
                raise _may_not_count(path / name)
            found += inner
    if found:
        _check_for_log(path)
        _check_for_job(path, names)
    return found


def _check_for_job(folder: Path, names: Sequence[str]) -> None:
    if control := min(filter(_is_control, names), default=None):
        raise _may_not_count(folder / control)


def _check_for_log(folder: Path) -> None:
    """Iceberg's log is the folder `metadata`."""
    for name in _LOGS:
        if _is_there(folder / name):
            raise _may_not_count(folder / name)
    if _is_there(log := folder / "metadata") and _is_folder(log):
        if any(name.endswith(".metadata.json") for name in os.listdir(log)):
            raise _may_not_count(log)


def _check_above(path: Path) -> None:
    """A partition's folder, such as year=2026, and Iceberg's `data` lie below their table's log."""
    folder = path.resolve()
    while folder.name == "data" or "=" in folder.name:
        is_partition = folder.name != "data"
        _check_for_log(folder := folder.parent)
        if is_partition and os.access(folder, os.R_OK):
            _check_for_job(folder, os.listdir(folder))


def _files_in(path: Path, above: tuple[Identity, ...] = ()) -> Iterator[Path]:
    if not _is_folder(path):
        yield path
    elif (identity := _identity_of(path)) not in above:
        for name in sorted(os.listdir(path), key=os.fsencode):
            if _MARKER.fullmatch(name):
                continue
            if _is_hidden(name):
                raise _may_not_count(path / name)
            yield from _files_in(path / name, (*above, identity))


def _without_steps_up(path: Path) -> Path:
    """After a link, .. is not the folder that the text shows."""
    plain = Path()
    for part in path.absolute().parts:
        plain = (plain / part).resolve() if part == ".." else plain / part
    return plain


def _each_once(files: Sequence[Listed]) -> list[Listed]:
    """A file keeps its last place, as later records replace earlier ones, and the name that says
    most about its partition. In two partitions it is two files."""

    def partitions_of(each: Listed) -> set[str]:
        return {part for part in each.file.parent.parts if "=" in part}

    kept: dict[int, Listed] = {}
    places: dict[Identity, list[int]] = {}
    for place, file in enumerate(files):
        same = places.setdefault(_identity_of(file.file), [])
        for earlier in filter(kept.__contains__, same):
            if partitions_of(kept[earlier]) >= partitions_of(file):
                file = kept.pop(earlier)
            elif partitions_of(kept[earlier]) < partitions_of(file):
                del kept[earlier]
        same.append(place)
        kept[place] = file
    return list(kept.values())


def _check_folders_of(files: Sequence[Listed]) -> None:
    """`Path.rglob` takes in an unfinished job's files with the others."""
    counts = Counter(up for file, _ in files for up in file.parents if _is_control(up.name))
    for folder, count in counts.items():
        if count < len(files):
            raise InvalidInput(
                f"some of the files are in {folder}, which is a table's log or an unfinished "
                "job's folder; leave them out, or load them apart"
            )
