"""A result names the client's own object in place of one that the job has left as it was, and gives
the layout of its sets. The driver's pickler uses this. The client has its own `original`,
`fill_copy`, `laid_out`, `fill_set` and `Record` (results.py).
"""

import contextlib
import datetime
import functools
import hashlib
import sys
import types
from collections.abc import Callable, Iterator
from typing import Any

from .describing import DESCRIBED, Description, is_uncached_zone
from .members import state_of

ORIGINALS = "<originals>", ""  # Their place among a job's definitions.
originals: dict[int, Callable[[], Any]] = {}  # By id. Each gives a recipe for pickle, or None.
parts: dict[int, Callable[[], Any]] = {}  # What those hold. Each gives a persistent id, or None.


def original() -> None:
    pass


def fill_copy() -> None:
    pass


def laid_out() -> None:
    pass


def fill_set() -> None:
    pass


class Record:
    pass


class LaidOutSet:
    def __init__(self, kind: type, members: list[Any], layout: Any) -> None:
        self._kind, self._arguments = kind, (members, layout)

    def __reduce__(self) -> Any:
        if self._kind is set:  # Its members may refer to it.
            return set, (), self._arguments, None, None, fill_set
        return laid_out, (self._kind, *self._arguments)


def is_individual(kind: Any) -> bool:
    """Whether only identity tells its objects apart, so that a copy would be another key."""
    return kind.__hash__ is object.__hash__ and kind.__new__ is object.__new__


def _is_own_zone(value: Any) -> bool:
    """Two times are subtracted by their clocks if they have the very same zone, and else in UTC."""
    if not issubclass(kind := type(value), datetime.tzinfo) or kind is datetime.timezone:
        return False
    return kind.__module__ != "zoneinfo" or is_uncached_zone(value)


def _home_of(value: Any) -> str:
    """The module of the library that a copy would need. Empty for a function."""
    if callable(value) and not isinstance(value, type):
        return ""
    bases = (value if isinstance(value, type) else type(value)).__mro__
    modules = [base.__module__ for base in bases]
    return next(name for name in modules if name.partition(".")[0] in sys.stdlib_module_names)


class _Watch(Description):
    """Shows changes within one process, so it also looks inside the library's objects."""

    def __init__(self, sent: Description) -> None:
        super().__init__([], sent._plain)
        self._definitions, self._numbers = sent._definitions, sent._seen
        self._opened: set[int] = set()
        self._kept: dict[int, Any] = {}  # So that no other object gets such an id.
        self.modules: set[str] = set()  # Of the library's objects in the last that was looked at.

    def _contents(self, value: Any, numbered: bool) -> str:
        base: Any
        for base in set, frozenset:
            if isinstance(value, base):  # Within one process its order counts too.
                return self._items(list(base.__iter__(value)), numbered)
        return super()._contents(value, numbered)

    def look_at(self, value: Any) -> tuple[str, set[int]]:
        """Its state, in which the numbered objects that it holds are only named, and their ids."""
        self._root, self._unnumbered, self.modules = value, [], set()
        self._held: set[int] = set()
        return self.summary(value), self._held

    def _text(self, value: Any, numbered: bool) -> str:
        root, self._root = self._root, None
        if value is not root and id(value) in self._numbers:
            self._held.add(id(value))
            return f"<object {self._numbers[id(value)][0]}>"
        if isinstance(value, dict) and not issubclass(type(value), dict):
            return f"<record {self._id_of(value)}>"  # It only passes for a dict, and cannot change.
        text = super()._text(value, numbered)
        if isinstance(value, DESCRIBED) or self._plain(value) is not value:
            return text
        if id(value) in self._opened or id(value) in self._definitions:
            return text
        if all(id(base) in self._definitions for base in type(value).__mro__[:-1]):
            return text
        if id(type(value)) not in self._definitions:
            self.modules.add(_home_of(value))
        self._opened.add(id(value))
        try:
            return f"{text}{{{self._items(self._parts_of(value), False)}}}"
        finally:
            self._opened.remove(id(value))

    def _parts_of(self, value: Any) -> list[Any]:
        if not isinstance(value, type | types.FunctionType | types.ModuleType):
            with contextlib.suppress(Exception):
                parts = value.__reduce_ex__(4)[1:]
                return [list(part) if isinstance(part, Iterator) else part for part in parts]
        return [self._id_of(value)]

    def _id_of(self, value: Any) -> int:
        self._kept[id(value)] = value
        return id(value)


class Originals:
    """The individuals that are sent, and what they hold, under names that both sides agree on."""

    def __init__(self, sent: Description, digest: str) -> None:
        self.objects: dict[str, Any] = {}
        self.modules: dict[str, set[str]] = {}  # By name, those that a copy of it would need.
        self._watch = _Watch(sent)
        self._states: dict[int, tuple[Any, str, set[int]]] = {}
        met = [each for _, each in sent._seen.values()] + sent._unnumbered
        kinds = set(filter(is_individual, set(map(type, met))))
        waiting = [id(each) for each in met if type(each) in kinds or _is_own_zone(each)]
        if not waiting:
            return
        compared, rest = len(sent._seen), hashlib.blake2b(digest.encode(), digest_size=6)
        for each in sent._unnumbered:  # It grows meanwhile.
            if id(each) not in sent._seen:
                rest.update(sent.summary(each, True).encode())
                sent._seen.setdefault(id(each), (len(sent._seen), each))
        for identity in waiting:
            if identity not in self._states:
                number, value = sent._seen[identity]
                # The sides have not compared the order of the rest, so their names vouch for it.
                name = f"{number}_{digest if number < compared else rest.hexdigest()}"
                text, held = self._watch.look_at(value)
                self.objects[name], self.modules[name] = value, self._watch.modules
                self._states[identity] = value, text, held
                waiting += held

    def is_unchanged(self, identity: int, known: dict[int, bool]) -> bool:
        """Whether it is as it was, with all that it holds. `known` keeps the answers."""
        if identity not in known:
            value, text, held = self._states[identity]
            known[identity] = False
            known[identity] = self._watch.look_at(value)[0] == text and all(
                [self.is_unchanged(each, known) for each in held]
            )
        return known[identity]


def watch_originals(sent: Originals, returnable: set[str]) -> None:
    """Each comes with a copy for a client that lacks it, if that client could rebuild one."""
    known: dict[int, bool] = {}

    def id_of(value: Any, name: str) -> Any:
        if not sent.is_unchanged(id(value), known):
            return None
        return (name, value) if sent.modules[name] <= returnable else (name,)

    def recipe(value: Any, name: str) -> Any:
        if not (found := id_of(value, name)):
            return None
        if len(found) == 1:
            return original, (name,)
        return original, (name, type(value)), state_of(value), None, None, fill_copy

    for name, value in sent.objects.items():
        if is_individual(type(value)):
            originals[id(value)] = functools.partial(recipe, value, name)
        else:
            parts[id(value)] = functools.partial(id_of, value, name)
