"""Flattens the data of modules, so that two processes can compare theirs.

As a program, it imports the modules that it is given and answers with theirs.
"""

import contextlib
import gc
import importlib
import itertools
import operator
import os
import pickle
import sys
import zlib
from collections.abc import Collection, Iterator
from types import BuiltinFunctionType, FunctionType, MemberDescriptorType, ModuleType
from typing import Any

Leaves = dict[tuple[str, ...], str]  # By the attributes and the "[keys]" that lead to each.
_SHOWN = """NoneType Decimal Fraction Pattern PosixPath ZoneInfo bool bytes complex date datetime
    float int range str time timedelta timezone""".split()
_MOST_ITEMS = 10_000  # Of a larger container, only the size is compared.
_DEPTH = 6


def _is_array(value: Any) -> bool:
    is_numpys = str(type(value).__module__).partition(".")[0] == "numpy"
    return is_numpys and hasattr(type(value), "tobytes") and not value.dtype.hasobject


def _label(value: Any) -> str:
    kind = type(value)
    home = str(kind.__module__).partition(".")[0]
    if kind.__name__ in _SHOWN and home in sys.stdlib_module_names:
        return hex(value) if kind is int else repr(value)
    if kind is FunctionType:
        # A decorator may compile its wrapper at the first call, as networkx's does.
        wrapped = vars(value).get("__wrapped__", value)
        return str(value.__code__.co_qualname) if wrapped is value else f"@{_label(wrapped)}"
    if issubclass(kind, type | BuiltinFunctionType):
        return str(value.__qualname__)
    if _is_array(value):
        content = sys.modules["numpy"].asarray(value).tobytes()  # `ma.masked` refuses its own.
        return f"{value.dtype} {value.shape} {zlib.crc32(content)}"
    if kind is tuple:
        return ", ".join(map(_label, value))
    return kind.__qualname__


def _shows_attributes(kind: type, package: str) -> bool:
    is_own = str(kind.__module__).partition(".")[0] == package or kind.__name__ == "SimpleNamespace"
    return is_own and not issubclass(kind, type | ModuleType)


def _parts(value: Any, package: str) -> Iterator[tuple[str, Any]]:
    kind = type(value)
    base: Any
    for base in dict, frozenset, list, set, tuple:
        if issubclass(kind, base):
            size = base.__len__(value)
            if not size and kind.__len__ is not base.__len__:
                continue  # It may fill itself when it is first used.
            items = list(base.__iter__(value)) if size <= _MOST_ITEMS else []
            keys: Any = range(size) if base in (list, tuple) else list(map(_label, items))
            yield "[]", repr((size, sorted(keys) if type(keys) is list else None))
            items = list(dict.values(value)) if base is dict else items
            yield from ((f"[{key}]", item) for key, item in zip(keys, items))
    if _shows_attributes(kind, package):
        with contextlib.suppress(AttributeError):
            yield from list(object.__getattribute__(value, "__dict__").items())
        for name, slot in vars(kind).items():
            if type(slot) is MemberDescriptorType:
                with contextlib.suppress(AttributeError):
                    yield name, slot.__get__(value)


def _leaves_of(value: Any, package: str, seen: dict[int, Any]) -> Leaves:
    found: Leaves = {}
    opened = {}
    waiting: list[tuple[tuple[str, ...], Any]] = [((), value)]
    for path, part in waiting:  # It grows meanwhile.
        found[path] = _label(part)
        if len(path) < _DEPTH and id(part) not in opened:
            opened[id(part)] = part
            with contextlib.suppress(Exception):  # A proxy may have nothing behind it.
                waiting += [((*path, str(step)), each) for step, each in _parts(part, package)]
    seen |= opened
    return found


def scopes_of(module: ModuleType) -> dict[str, dict[str, Any]]:
    """Its own members under "", and those of each class that it defines."""
    scopes = {"": vars(module)}
    for name, kind in list(vars(module).items()):
        if issubclass(type(kind), type) and kind.__module__ == module.__name__:
            scopes[name] = gc.get_referents(vars(kind))[0]
    return scopes


def leaves_in(module: ModuleType, seen: dict[int, Any]) -> dict[tuple[str, str], Leaves]:
    """By the name of the class, if any, and of the member. `seen` gets the objects on the way."""
    return {
        (kind, name): _leaves_of(value, module.__name__.partition(".")[0], seen)
        for kind, scope in scopes_of(module).items()
        for name, value in list(scope.items())
        if not str(name).startswith("__")
    }


class Look:
    """At a module, its classes and some of their data. It holds while all refer to the same
    objects, which is far quicker to see than their leaves are."""

    def __init__(self, module: ModuleType, data: Collection[Any] = ()) -> None:
        package = module.__name__.partition(".")[0]
        objects = [each for each in data if _shows_attributes(type(each), package)]
        self.scopes = scopes_of(module)
        self._dicts = [each for each in data if issubclass(type(each), dict)]
        self._holders = [*self.scopes.values(), *self._dicts, *objects]
        self._holders += [each for each in gc.get_referents(*objects) if type(each) is dict]
        self._holders += [each for each in data if issubclass(type(each), list | set)]
        self._arrays = list(filter(_is_array, data))
        self._held, self._labels = self._referents(), list(map(_label, self._arrays))

    def holds(self, module: ModuleType) -> bool:
        held = self._referents()
        if len(held) != len(self._held) or not all(map(operator.is_, held, self._held)):
            return False
        return vars(module) is self.scopes[""] and [*map(_label, self._arrays)] == self._labels

    def _referents(self) -> list[Any]:
        """The collector leaves out keys that are text."""
        held = gc.get_referents(*self._holders)
        held += itertools.chain.from_iterable(map(dict.keys, self._dicts))
        return held


if __name__ == "__main__":
    with open(os.dup(1), "wb") as answer:
        os.dup2(2, 1)  # An import may print.
        sys.path[:], sys.argv[:], names, wanted = pickle.load(sys.stdin.buffer)
        modules = {}
        for each in names:
            with contextlib.suppress(Exception):
                modules[each] = importlib.import_module(each)
        pickle.dump(
            {name: leaves_in(modules[name], {}) for name in modules.keys() & wanted}, answer
        )
