"""What may differ between the client's packages and the cluster's, although their versions agree.

Only the cluster has fresh ones, so it decides (`compare_packages` in support/of_packages.py). It is
told of the files that differ from their RECORD or have none, of each member of a module or a class
that the job names, and of each that holds the analyst's own code, wherever that is.
"""

import functools
import os
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path
from types import ModuleType
from typing import Any

from . import package_computed, package_data
from .package_edits import (
    digest_of_package,
    digest_of_source,
    edits_among,
    recorded_sources,
    sources_of,
)
from .package_leaves import Look
from .packages import distribution_of, installed, package_of, requirements
from .support.of_packages import mark_of_member
from .values import is_standard

# Members of these kinds are no package's own, or may wrap what is not.
_WRAPPERS = "functools", "unittest.mock"
_SHORT_DIGEST = 11  # Characters. A job with pandas has hundreds of modules.


@functools.lru_cache(maxsize=1 << 16)
def _read_once(read: Any, path: str, *_stamp: int) -> Any:
    return read(Path(path).read_bytes())


def _read(read: Any, path: str) -> Any:
    try:
        status = os.stat(path)
        return _read_once(read, path, status.st_ctime_ns, status.st_size)
    except OSError:
        return None


def _digest_at(folder: Path, path: str) -> Any:
    return _read(digest_of_source, f"{folder}/{path}")


def _edits(distributions: set[str]) -> dict[str, dict[str, str]]:
    found = {}
    for name, (_, metadata) in installed().items():
        if name in distributions and (recorded := _read(recorded_sources, f"{metadata}/RECORD")):
            found[name] = edits_among(recorded, functools.partial(_digest_at, metadata.parent))
    return found


def _unrecorded(reached: set[str], recorded: Iterable[str]) -> dict[str, dict[str, str]]:
    return {
        distribution_of(package): {
            path: digest[:_SHORT_DIGEST]
            for path, file in sources_of(package).items()
            if (digest := _read(digest_of_source, file))
        }
        for package in sorted(reached)
        if distribution_of(package) not in recorded
    }


def _recorded(reached: set[str], recorded: Iterable[str]) -> dict[str, dict[str, str]]:
    """For a cluster that lacks their RECORD. Few do, so all of a package's files get one digest."""
    read = functools.partial(_read, digest_of_source)
    return {
        distribution_of(package): {package: digest_of_package(package, read)}
        for package in sorted(reached)
        if distribution_of(package) in recorded
    }


def _is_analysts(value: Any) -> bool:
    if type(value).__module__ == "pandas.core.accessor":
        value = getattr(value, "_accessor", value)
    home = mark_of_member(value)[0]
    return (
        home in _WRAPPERS or home in sys.modules and not is_standard(home) and not package_of(home)
    )


class _Look(Look):
    def __init__(self, module: ModuleType) -> None:
        super().__init__(module)
        self.foreign = {
            (kind, name)
            for kind, scope in self.scopes.items()
            for name, value in list(scope.items())
            if type(name) is str and _is_analysts(value)
        }


_looks: dict[str, _Look] = {}


def _members(reached: set[str], words: frozenset[str], held: set[str]) -> Iterator[Any]:
    owners = words | held
    for home, module in sorted(sys.modules.copy().items()):
        if home.partition(".")[0] not in reached or not issubclass(type(module), ModuleType):
            continue
        if home not in _looks or not _looks[home].holds(module):
            _looks[home] = _Look(module)
        look = _looks[home]
        for *place, value in package_data.changed_constants(module, look.scopes):
            mark = mark_of_member(value)  # That of an odd table is only its class.
            yield *place, None if mark[1] == type(value).__name__ else mark, False, True
        scopes = [(k, scope) for k, scope in look.scopes.items() if k or "._" not in home]
        named = {(kind, name) for kind, scope in scopes for name in scope.keys() & words}
        for kind, name in sorted(named | look.foreign):
            value = look.scopes[kind][name]
            mark = mark_of_member(value)
            if (kind, name) in look.foreign and mark[0] != "functools":
                bases = vars(module)[kind].__mro__[1:] if kind else ()
                is_used = name in owners or any(name in vars(base) for base in bases)
                yield home, kind, name, mark, True, is_used
            elif not name.startswith("__") and not issubclass(type(value), ModuleType):
                # A word may only happen to be the name of a cache or a counter.
                is_meant = (kind or home.rpartition(".")[2]) in owners or kind and name[0] != "_"
                if is_meant or not package_data.is_state(module, name, value):
                    yield home, kind, name, mark, False, False


def to_compare(packages: set[str], words: frozenset[str], held: set[str]) -> list[Any]:
    """`held` are further names: those of its modules and classes, and those that it may look up."""
    if not packages:
        return []
    distributions = {each.partition(" ")[0] for each in requirements(frozenset(packages))}
    tops = {name.partition(".")[0] for name in list(sys.modules)}
    reached = {*packages, *(top for top in tops if distribution_of(top) in distributions)}
    edits = _edits(distributions)
    members = [*_members(reached, words, held)]
    members += [(*place, None, False, True) for place in package_computed.changed_data(reached)]
    return [edits, members, _unrecorded(reached, edits), _recorded(reached, edits)]
