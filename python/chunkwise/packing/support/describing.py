"""Describes objects in words that read the same in every supported Python."""

import abc
import array
import collections
import datetime
import decimal
import enum
import functools
import hashlib
import types
from collections.abc import Callable, Iterable, Mapping
from typing import Any

from .hashes import keeps_hash, state_without_hashes
from .members import (
    DATACLASS_OPTIONS,
    FIELD_OPTIONS,
    HOLDING,
    aliases_of,
    attributes_of_function,
    attributes_of_member,
    base_in_package,
    fields_of,
    is_named_tuple,
    is_wrapper,
    members_of,
    own_members,
    state_of,
)

_ATOMS = {type(None), bool, int, float, str, bytes}
VIEWS: Any = type({}.keys()), type({}.values()), type({}.items())
# Their descriptions leave nothing out.
DESCRIBED = (*_ATOMS, list, tuple, dict, set, frozenset, decimal.Decimal, enum.Enum)
NUMBER_MARK = "  #"  # Between a fact's name and its number, if an earlier one has that name.
_LONGEST_FACT = 60
_MANY_ATOMS = 1000
_LIBRARY_CONTAINERS = collections.deque, bytearray, array.array, types.SimpleNamespace
_HOLDERS = "fget", "fset", "fdel", "__func__", "func", "dispatcher", "args", "keywords"
_TIME_FIELDS = {
    datetime.datetime: "year month day hour minute second microsecond fold",
    datetime.date: "year month day",
    datetime.time: "hour minute second microsecond fold",
    datetime.timedelta: "days seconds microseconds",
}
_GENERATED = "__init__ __repr__ __eq__ __lt__ __le__ __gt__ __ge__ __hash__ __setattr__".split()


class Description:
    def __init__(self, definitions: list[Any], plain: Callable[[Any], Any] = lambda x: x) -> None:
        """`plain` gives what is sent in place of a value."""
        self.facts: dict[str, str] = {}
        self._namesakes: collections.Counter[str] = collections.Counter()
        self._plain = plain
        self._definitions = {id(each): number for number, each in enumerate(definitions)}
        self._seen: dict[int, tuple[int, Any]] = {}
        self._unnumbered: list[Any] = []  # Such as the objects in sets.
        # By id, the objects that may keep a hash, and those of them that are in a key.
        self.hashed: dict[int, Any] = {}
        self.in_keys: set[int] = set()
        self._open_keys = 0

    def add(self, name: str, value: Any) -> None:
        self._namesakes[name] += 1
        number = f"{NUMBER_MARK}{self._namesakes[name]}" if name in self.facts else ""
        self.facts[name + number] = self.summary(value, True)

    def add_parameter(self, name: str, value: Any) -> None:
        """Its atoms are written out and not computed again, so many of them are only counted."""
        if id(value) in self._seen or not _has_many_atoms(value):
            return self.add(name, value)
        self.facts[name] = f"a {type(value).__name__} of {len(value)} plain items"
        if type(value) in (list, dict, set):
            self._seen[id(value)] = len(self._seen), value

    def summary(self, value: Any, numbered: bool = False) -> str:
        """With `numbered`, it tells which objects are the same as earlier ones."""
        text = self._text(value, numbered)
        if len(text) <= _LONGEST_FACT:
            return text
        digest = hashlib.blake2b(text.encode(), digest_size=8).hexdigest()
        return f"{text[:_LONGEST_FACT]}... #{digest}"

    def add_definition(self, value: Any) -> None:
        title = value.__qualname__
        if isinstance(value, type):
            return self._add_class(title, value)
        state = attributes_of_function(value)
        if not is_wrapper(value):
            if value.__defaults__ or value.__kwdefaults__:
                state["(defaults)"] = value.__defaults__ or (), value.__kwdefaults__ or {}
        elif isinstance(value, types.FunctionType):
            state["(registrations)"] = dict(vars(value)["registry"])
        self.add(f"function {title}", sorted(state.items()))

    def _add_class(self, title: str, kind: Any) -> None:
        members = members_of(kind)
        for name, member in members.items():
            self.add(f"{title}.{name}", member)
        self.add(f"class {title}", (type(kind), kind.__bases__, vars(kind).get("__slots__")))
        if isinstance(kind, enum.EnumType):
            for name, each in kind.__members__.items():  # type: ignore[var-annotated]
                parts = each._name_, each._value_, attributes_of_member(each)
                self.add(f"{title}.{name}", (*parts, self._contents(each, False)))
            unhashable = vars(kind).get("_unhashable_values_map_", {}).values()
            self.add(
                f"the aliases in {title}",
                (aliases_of(kind), [v for v in unhashable if v[1:]]),
            )
            self.add(f"the members of {title}", [each._name_ for each in kind])  # type: ignore
            return
        made = [name for name in _GENERATED if name in vars(kind) and name not in members]
        self.add(f"the generated methods of {title}", made)
        if is_named_tuple(kind):
            self.add(
                f"the fields of {title}",
                (vars(kind)["_fields"], kind.__new__.__defaults__ or ()),
            )
        if options := vars(kind).get("__dataclass_params__"):
            self.add(f"dataclass {title}", [getattr(options, n) for n in DATACLASS_OPTIONS])
            for field in fields_of(kind):
                state = [getattr(field, name) for name in (*FIELD_OPTIONS, "metadata")]
                self.add(f"field {title}.{field.name}", state)
            if "__init__" in made:
                init = kind.__init__
                state = [init.__defaults__ or (), init.__kwdefaults__ or {}]
                self.add(
                    f"{title}.__init__",
                    (state, "__post_init__" in init.__code__.co_names),
                )

    def _text(self, value: Any, numbered: bool) -> str:
        kind = type(value)
        if kind in _ATOMS:
            return hex(value) if kind is int and value.bit_length() > 64 else ascii(value)
        if id(value) in self._definitions:
            return f"<definition {self._definitions[id(value)]}>"
        if (plain := self._plain(value)) is not value:
            return self._text(plain, numbered)
        if isinstance(value, types.ModuleType):
            return value.__name__
        if isinstance(value, enum.Enum):
            return f"{self._text(kind, False)}.{value._name_}"
        if kind is functools.partial and isinstance(value.func, kind):  # Python may merge the two.
            inner = value.func
            merged = kind(inner.func, *inner.args, *value.args, **inner.keywords | value.keywords)
            return self._text(merged, numbered)
        if isinstance(value, HOLDING):
            parts = [getattr(value, name, None) for name in _HOLDERS]
            parts = [part for part in parts if part is not None]
            if id(kind) in self._definitions:
                parts += [entry for entry in state_of(value) if not entry[0].startswith("__")]
            return f"{kind.__name__}({self._items(parts, False)})"
        if isinstance(value, types.MethodType) and id(value.__func__) in self._definitions:
            return f"method({self._items([value.__func__, value.__self__], numbered)})"
        is_own = id(kind) in self._definitions
        if not is_own and (callable(value) or kind.__module__ in ("typing", "types")):
            if kind is not types.SimpleNamespace:
                return "<of the library>"
        changes = is_own or kind is object or isinstance(value, list | dict | set)
        if numbered and changes and not isinstance(value, tuple):
            if id(value) in self._seen:
                return f"<object {self._seen[id(value)][0]} again>"
            self._seen[id(value)] = len(self._seen), value
        elif (changes and not isinstance(value, tuple)) or kind in _LIBRARY_CONTAINERS:
            self._unnumbered.append(value)
        elif is_uncached_zone(value):
            self._unnumbered.append(value)
        text = f"{self._text(kind, False) if is_own else kind.__name__}"
        text += f"({self._contents(value, numbered)})"
        # The library's own objects are trusted to pickle whole, apart from added attributes.
        if is_own or isinstance(value, types.SimpleNamespace | dict):
            text += self._items(self._state(value), numbered)
        return text

    def _state(self, value: Any) -> list[Any]:
        kind, state = type(value), state_of(value)
        if base_in_package(kind):
            return sorted(own_members(value).items())
        if not keeps_hash(kind):
            return state
        self.hashed[id(value)] = value
        if self._open_keys:
            self.in_keys.add(id(value))
        return state_without_hashes(value)

    def _contents(self, value: Any, numbered: bool) -> str:
        if isinstance(value, dict):
            ordered: Any = collections.OrderedDict
            keys = list((ordered if isinstance(value, ordered) else dict).keys(value))
            held = (
                list(value.values())
                if type(value) is dict
                else [dict.__getitem__(value, key) for key in keys]
            )
            if isinstance(value, collections.defaultdict):
                held.append(value.default_factory)
            self._open_keys += 1
            of_keys = self._items(keys, numbered)
            self._open_keys -= 1
            return f"{of_keys}: {self._items(held, numbered)}"
        if isinstance(value, VIEWS):
            return self._items(list(value), False)
        base: Any
        for base in list, tuple, collections.deque:
            if isinstance(value, base):
                return self._items(list(base.__iter__(value)), numbered)
        for base in set, frozenset:
            if isinstance(value, base):
                if _are_plain(members := list(base.__iter__(value))):
                    return ", ".join(sorted(map(ascii, members)))
                self._open_keys += 1
                texts = sorted([self._text(each, False) for each in members])
                self._open_keys -= 1
                return ", ".join(texts)
        if isinstance(value, BaseException):
            return self._items(list(value.args), False)
        for base, fields in _TIME_FIELDS.items():
            if isinstance(value, base):
                text = ascii([getattr(base, name).__get__(value) for name in fields.split()])
                zone = base.tzinfo.__get__(value) if hasattr(base, "tzinfo") else None
                return text + self._zone(zone, numbered)
        if isinstance(value, bytes):
            return bytes.__repr__(value)
        for base in int, float, complex, decimal.Decimal:
            if isinstance(value, base):
                return str(base.__repr__(value))
        return ascii(str.__str__(value)) if isinstance(value, str) else ""

    def _zone(self, zone: Any, numbered: bool) -> str:
        is_known = id(type(zone)) in self._definitions or type(zone).__module__ == "zoneinfo"
        return self._text(zone, numbered) if is_known else ""

    def _items(self, values: list[Any], numbered: bool) -> str:
        if _are_plain(values):
            return ascii(values)[1:-1]
        return ", ".join([self._text(value, numbered) for value in values])


def is_uncached_zone(value: Any) -> bool:
    """Whether it is a `ZoneInfo` that its key would not find again."""
    if (kind := type(value)).__name__ != "ZoneInfo" or kind.__module__ != "zoneinfo":
        return False
    return "key=" in repr(value) and not value.__reduce__()[1][1]


def _has_many_atoms(value: Any) -> bool:
    if type(value) not in (list, tuple, dict, set, frozenset) or len(value) < _MANY_ATOMS:
        return False
    parts = [value, value.values()] if type(value) is dict else [value]
    return all(set(map(type, part)) <= _ATOMS for part in parts)


def _are_plain(values: list[Any]) -> bool:
    """Whether each is described by its repr."""
    kinds = set(map(type, values))
    if kinds == {int}:
        return bool(max(max(values), -min(values)).bit_length() <= 64)
    return kinds <= _ATOMS and int not in kinds


def labels_of(value: Any) -> dict[str, Any]:
    """What a definition has that no analysis depends on. It is set after rebuilding."""
    labels = {n: getattr(value, n) for n in ("__name__", "__qualname__", "__module__", "__doc__")}
    if not isinstance(labels["__doc__"], str | None):
        del labels["__doc__"]
    if isinstance(value, abc.ABCMeta):
        labels["__abstractmethods__"] = sorted(value.__abstractmethods__)
    if isinstance(value, type):
        labels["order"] = list(members_of(value))
    return labels


def describe(
    definitions: list[Any],
    variables: Iterable[tuple[str, Any]],
    parameters: Mapping[str, Any],
    **options: Any,
) -> Description:
    description = Description(definitions, **options)
    for definition in definitions:
        description.add_definition(definition)
    for name, value in variables:
        description.add(name, value)
    for name, value in parameters.items():
        description.add_parameter(f"parameter '{name}'", value)
    return description
