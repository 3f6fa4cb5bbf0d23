"""Makes the functions and classes that a job made as it ran (packing/support/local_definitions.py).

Their code is the client's own: a result only says where it lies in a function that was sent.
"""

import abc
import collections
import copy
import dataclasses
import functools
import keyword
import types
from collections.abc import Iterable, Mapping
from typing import Any, NoReturn

from .errors import Refused
from .packing.packages import package_of
from .packing.support.local_definitions import CodePlace, codes_named, parameters_of
from .packing.support.modules import OPERATIONS
from .packing.support.rebuilding import return_hooks, take_hooks


def _refuse_use(what: str) -> NoReturn:
    raise Refused(
        f"{what} stayed in the cluster, as it depends on the job's own variables or cannot come "
        "back; return plain data, or use what is defined outside the job"
    )


class LeftBehind:
    """Stands for a part of a result that could not come back."""

    def __init__(self, what: str) -> None:
        self._what = what

    def __repr__(self) -> str:
        return f"<{self._what}, which stayed in the cluster>"

    def __getattr__(self, name: str) -> Any:
        if name.startswith("_"):  # Libraries ask for such names to see what it is.
            raise AttributeError(name)
        self._refuse()

    def _refuse(self, *_given: Any, **_keywords: Any) -> NoReturn:
        _refuse_use(self._what)


for _name in {*OPERATIONS} - {"getattribute", "setattr", "repr", "hash"}:
    setattr(LeftBehind, f"__{_name}__", LeftBehind._refuse)


class _ValueLeftBehind(LeftBehind):
    """In a class it may have been a property. A special method must not raise as it is looked up,
    as Python would take it for absent."""

    def __get__(self, value: Any, kind: Any = None) -> Any:
        return self if value is None else self._refuse()


def left_behind(what: str, role: str) -> Any:
    if role == "error":
        return Refused(f"{what} stayed in the cluster")
    return (LeftBehind if role == "function" else _ValueLeftBehind)(str(what))


def _refuse_mapping(*_given: Any) -> NoReturn:
    _refuse_use("the dict behind a view")


def view_alone(base: Any, part: str, items: list[Any]) -> Any:
    """A view of a dict without the rest of it, which its `mapping` would show."""
    if base not in (dict, collections.OrderedDict) or part not in ("items", "keys", "values"):
        raise Refused("the job's result holds a malformed view")
    entries: Any = {"items": items, "keys": zip(items, items), "values": enumerate(items)}[part]
    hollow = type("dict", (base,), {})(entries)
    names = "__or__ __repr__ __ror__ __eq__ copy get items values".split()
    # An OrderedDict's views look up what they show.
    names += ["__getitem__"] * (base is dict or part == "keys")
    for name in names + "__contains__ __iter__ __reversed__ keys".split() * (part == "values"):
        setattr(type(hollow), name, _refuse_mapping)
    return getattr(base, part)(hollow)


def factory(copier: Any, value: Any = None) -> Any:
    if copier is NotImplemented:
        return LeftBehind(str(value))
    if copier is not copy.deepcopy:
        raise Refused("the job's result holds a functools.partial; return plain data")
    # The keyword makes an error of any argument. It can be pickled, and sent to the next job.
    return functools.partial(copy.deepcopy, value, memo=None)


def named_tuple(name: str, fields: Iterable[str]) -> type:
    return _tuple_class(name, tuple(map(str, fields)))


@functools.lru_cache(maxsize=256)
def _tuple_class(name: str, fields: tuple[str, ...]) -> type:
    return collections.namedtuple(name, fields, rename=True)


def _require_names(names: Iterable[Any]) -> None:
    """`dataclass` writes them into the text of methods."""
    if not all(type(n) is str and n.isidentifier() and not keyword.iskeyword(n) for n in names):
        raise Refused("the job's result holds a dataclass with a malformed field")


def _make_dataclass(kind: Any, options: dict[str, bool], fields: list[Any]) -> None:
    _require_names([name for name, *_ in fields])
    for base in kind.__mro__:
        inherited = vars(base).get("__dataclass_fields__", {})
        listed = inherited.values() if type(inherited) is dict else [None]
        _require_names(each.name if type(each) is dataclasses.Field else None for each in listed)
    slots = {n: m for n, m in vars(kind).items() if isinstance(m, types.MemberDescriptorType)}
    kind.__annotations__ = {n: dataclasses.InitVar if only else Any for n, only, _ in fields}
    for name, _, given in fields:
        type.__setattr__(kind, name, dataclasses.field(**given))
    dataclasses.dataclass(kind, **options)
    if slots and options["frozen"]:  # As `slots=True` does, or nothing could copy its objects.
        for name in "getstate", "setstate":
            type.__setattr__(kind, f"__{name}__", vars(dataclasses)[f"_dataclass_{name}"])
    for slot in slots.items():
        type.__setattr__(kind, *slot)


class LocalDefinitions:
    """For an unpickler."""

    definitions: Mapping[tuple[str, str], Any]
    made: dict[int, Any]  # The objects that were made here. No other may be filled.

    @functools.cached_property
    def _own(self) -> set[int]:
        return set(map(id, self.definitions.values()))

    @functools.cached_property
    def _codes_named(self) -> Any:
        return functools.cache(codes_named)

    def _require_own(self, kind: Any) -> None:
        if id(kind) not in self._own and not self._is_new(kind, type):
            raise Refused(f"the job's result builds {kind!r} as if it were a class of the job")

    def _note(self, made: Any) -> Any:
        self.made[id(made)] = made
        return made

    def _is_new(self, value: Any, kind: type) -> bool:
        return id(value) in self.made and issubclass(type(value), kind)

    def local_function(self, sent: tuple[str, str], place: CodePlace, cells: dict[str, Any]) -> Any:
        name, parameters, which, count = place
        if not isinstance(outer := self.definitions.get(sent), types.FunctionType):
            return LeftBehind(str(name))  # The result was picked up without its job.
        codes = [*self._codes_named(outer.__code__, name).values()]
        if len(codes) != count or parameters_of(codes[which]) != parameters:
            return LeftBehind(str(name))
        # The cluster has the variables around a sent function as globals.
        known = dict(zip(outer.__code__.co_freevars, outer.__closure__ or ())) | cells
        if not known.keys() >= {*(code := codes[which]).co_freevars}:
            return LeftBehind(str(name))
        closure = tuple(known[each] for each in code.co_freevars)
        return self._note(types.FunctionType(code, outer.__globals__, closure=closure))

    def fill_function(self, function: Any, members: dict[str, Any]) -> None:
        for name, member in members.items() if self._is_new(function, types.FunctionType) else ():
            if name in ("__defaults__", "__kwdefaults__", "__name__", "__qualname__", "__doc__"):
                setattr(function, name, member)
            else:
                vars(function)[name] = member

    def local_cell(self) -> Any:
        return self._note(types.CellType())

    def fill_cell(self, cell: Any, contents: list[Any]) -> None:
        if self._is_new(cell, types.CellType):
            (cell.cell_contents,) = contents

    def local_tuple_class(self, name: str, fields: Iterable[str], defaults: list[Any]) -> Any:
        listed = [*map(str, fields)]
        return self._note(collections.namedtuple(name, listed, rename=True, defaults=defaults))

    def local_class(self, name: str, bases: list[Any], names: dict[str, Any], meta: Any) -> Any:
        """`meta` is a metaclass that was sent, or else whether it is that of abstract classes."""
        lineage = {each for base in bases for each in base.__mro__}
        for base in bases:
            if package_of(base.__module__):
                self._require_own(base)
        if not isinstance(meta, type):
            meta = abc.ABCMeta if meta else type
        maker: Any = abc.ABCMeta if issubclass(meta, abc.ABCMeta) else type
        # They have run in the job, and what they did to the class is among its members.
        hooks = take_hooks(*((each, "__init_subclass__") for each in lineage if _has_hook(each)))
        try:
            given = {each: names[each] for each in ("__slots__", "__doc__") if each in names}
            return self._note(maker.__new__(meta, name, tuple(bases), given))
        finally:
            return_hooks(hooks)

    def fill_class(self, kind: Any, state: dict[str, Any]) -> None:
        if not self._is_new(kind, type):
            return
        members = [*state["labels"].items(), *state["members"].items()]
        for member in members:
            type.__setattr__(kind, *member)
        if "options" in state:
            _make_dataclass(kind, state["options"], state["fields"])
            for member in members:
                type.__setattr__(kind, *member)
        if state.get("is_totally_ordered"):
            functools.total_ordering(kind)
        abc.update_abstractmethods(kind)


def _has_hook(kind: type) -> bool:
    hook = vars(kind).get("__init_subclass__")
    return type(hook) is classmethod and kind.__module__ != "typing"
