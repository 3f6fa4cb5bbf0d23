"""Finds what was edited in an installed package. The build puts this in the cluster too."""

import base64
import csv
import functools
import hashlib
import importlib.util
import os
import sys
from collections.abc import Callable

_FOLDERS = {sys.prefix, os.path.realpath(sys.prefix)} - {"/usr"}  # It may be reached by a link.


def recorded_sources(record: bytes) -> dict[str, str]:
    """The digests of the modules that a distribution's RECORD lists, by their paths."""
    rows = [row for row in csv.reader(record.decode().splitlines()) if len(row) > 1]
    return {
        path: digest.removeprefix("sha256=")
        for path, digest, *_ in rows
        if path.endswith(".py") and digest.startswith("sha256=")
        if not path.startswith(("..", "/")) and "/tests/" not in path
    }


@functools.cache
def sources_of(package: str) -> dict[str, str]:
    """The files of its modules, by their paths among the packages."""
    spec = getattr(sys.modules.get(package), "__spec__", None)
    spec = spec if package in sys.modules else importlib.util.find_spec(package)
    files = [str(spec and spec.origin)]
    for top in spec and spec.submodule_search_locations or ():
        for folder, inner, names in os.walk(top):
            inner[:] = sorted({*inner} - {"tests", "__pycache__"})
            files += [f"{folder}/{name}" for name in sorted(names)]
    return {file.rpartition("-packages/")[2]: file for file in files if file.endswith(".py")}


def digest_of_source(text: bytes) -> str | None:
    """None if it names the environment's folder, which conda writes in as it installs."""
    if any(folder.encode() in text for folder in _FOLDERS):
        return None
    return base64.urlsafe_b64encode(hashlib.sha256(text).digest()).decode().rstrip("=")


def digest_of_package(package: str, digest_at: Callable[[str], str | None]) -> str:
    digests = sorted((path, digest_at(file)) for path, file in sources_of(package).items())
    return hashlib.sha256(repr(digests).encode()).hexdigest()


def edits_among(recorded: dict[str, str], digest_at: Callable[[str], str | None]) -> dict[str, str]:
    return {
        path: now for path, then in recorded.items() if (now := digest_at(path) or then) != then
    }
