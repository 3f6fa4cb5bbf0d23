"""Flattens the data of modules, so that two processes can compare theirs.

As a program, it imports the modules that it is given and answers with theirs.
"""

import contextlib
import importlib
import os
import pickle
import sys
from collections.abc import Iterator
from types import BuiltinFunctionType, FunctionType, MemberDescriptorType, ModuleType
from typing import Any

Leaves = dict[tuple[str, ...], str]  # By the attributes and the "[keys]" that lead to each.
_SHOWN = """NoneType Decimal Fraction Pattern PosixPath ZoneInfo bool bytes complex date datetime
    float int range str time timedelta timezone""".split()
_MOST_ITEMS = 10_000  # Of a larger container, only the size is compared.
_DEPTH = 6


def _label(value: Any) -> str:
    kind = type(value)
    home = str(kind.__module__).partition(".")[0]
    if kind.__name__ in _SHOWN and home in sys.stdlib_module_names:
        return hex(value) if kind is int else repr(value)
    if kind is FunctionType:
        return str(value.__code__.co_qualname)
    if issubclass(kind, type | BuiltinFunctionType):
        return str(value.__qualname__)
    if home == "numpy" and hasattr(kind, "tobytes") and not value.dtype.hasobject:
        return f"{value.dtype} {value.shape} {__import__('zlib').crc32(value.tobytes())}"
    if kind is tuple:
        return ", ".join(map(_label, value))
    return kind.__qualname__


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
    is_own = str(kind.__module__).partition(".")[0] == package and not issubclass(kind, type)
    if (is_own or kind.__name__ == "SimpleNamespace") and not issubclass(kind, ModuleType):
        with contextlib.suppress(AttributeError):
            yield from list(object.__getattribute__(value, "__dict__").items())
        for name, slot in vars(kind).items():
            if type(slot) is MemberDescriptorType:
                with contextlib.suppress(AttributeError):
                    yield name, slot.__get__(value)


def _leaves_of(value: Any, package: str) -> Leaves:
    found: Leaves = {}
    opened = set()
    waiting: list[tuple[tuple[str, ...], Any]] = [((), value)]
    for path, part in waiting:  # It grows meanwhile.
        found[path] = _label(part)
        if len(path) < _DEPTH and id(part) not in opened:
            opened.add(id(part))
            with contextlib.suppress(Exception):  # A proxy may have nothing behind it.
                waiting += [((*path, str(step)), each) for step, each in _parts(part, package)]
    return found


def leaves_in(module: ModuleType) -> dict[tuple[str, str], Leaves]:
    """By the name of the class, if any, and of the member."""
    scopes = {"": dict(vars(module))}
    for name, kind in scopes[""].items():
        if issubclass(type(kind), type) and kind.__module__ == module.__name__:
            scopes[name] = dict(vars(kind))
    return {
        (kind, name): _leaves_of(value, module.__name__.partition(".")[0])
        for kind, scope in scopes.items()
        for name, value in scope.items()
        if not str(name).startswith("__")
    }


if __name__ == "__main__":
    with open(os.dup(1), "wb") as answer:
        os.dup2(2, 1)  # An import may print.
        sys.path[:], sys.argv[:], names = pickle.load(sys.stdin.buffer)
        modules = {}
        for each in names:
            with contextlib.suppress(Exception):
                modules[each] = importlib.import_module(each)
        pickle.dump({name: leaves_in(module) for name, module in modules.items()}, answer)
