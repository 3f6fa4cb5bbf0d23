"""What a class, function or object holds, apart from what Python makes along with it."""

import contextlib
import enum
import functools
import sys
import types
from collections.abc import Iterable
from typing import Any

HOLDING = (
    *(
        property,
        types.DynamicClassAttribute,
        classmethod,
        staticmethod,
        functools.cached_property,
    ),
    *(functools.partial, functools.partialmethod, functools.singledispatchmethod),
)
# What Python keeps in a class for itself.
_BOOKKEEPING = frozenset(
    """__module__ __dict__ __weakref__ __doc__ __annotations__ __annotate__ __annotate_func__
    __annotations_cache__ __firstlineno__ __static_attributes__ __slotnames__ __slots__ _abc_impl
    __abstractmethods__ __dataclass_fields__ __dataclass_params__ __orig_bases__ __type_params__
    __protocol_attrs__ __non_callable_proto_members__ __classdictcell__
    __readonly_keys__ __mutable_keys__""".split()
)
_GENERATORS = {"collections", "dataclasses", "enum", "functools", "reprlib", "typing"}
DATACLASS_OPTIONS = "init", "repr", "eq", "order", "unsafe_hash", "frozen"
FIELD_OPTIONS = (
    "default",
    "default_factory",
    "init",
    "repr",
    "hash",
    "compare",
    "kw_only",
)
# What a package works out again when it is missing.
NOTES = """__networkx_cache__ _cache _cacher _has_canonical_format _has_sorted_indices _id _index
    _is_copy _item_cache _no_setting_name _readonly _references _xp has_canonical_format""".split()
_BASES = {"numpy": ["ndarray"], "pandas": ["DataFrame", "Series"], "networkx": ["Graph"]}


def is_generated(member: Any) -> bool:
    """Whether dataclass, namedtuple or the like wrote this method."""
    function = getattr(member, "__func__", member) if isinstance(member, HOLDING) else member
    if not isinstance(function, types.FunctionType):
        return False
    module = function.__globals__.get("__name__", "")
    if module in _GENERATORS and "__wrapped__" in vars(function):
        return is_generated(vars(function)["__wrapped__"])
    by_dataclass = function.__code__.co_qualname.startswith("__create_fn__")
    return by_dataclass or module in _GENERATORS or module.startswith("namedtuple_")


def is_made_with(kind: Any, name: str, member: Any) -> bool:
    """Whether Python put this method in the class, and the analyst did not borrow it."""
    if not name.startswith("_") or not is_generated(member):
        return False
    function = getattr(member, "__func__", member)
    if isinstance(kind, enum.EnumType):
        copied = "repr str format reduce_ex or and xor ror rand rxor invert new new_member".split()
        inherited = getattr(kind.__bases__[-1], name, None)
        is_copy = name.strip("_") in copied and (member is inherited or "new" in name)
        return is_copy or not name.startswith("__") or "_from_" in function.__code__.co_name
    if "." not in function.__qualname__:  # The library's own helpers are private.
        return "_" in (function.__code__.co_name[0], function.__name__[0])
    is_maker = "__dataclass_fields__" in vars(kind) or is_named_tuple(kind)
    is_own = is_maker and name in (function.__name__, "__replace__")
    return is_own or function.__module__ == "typing"


def is_named_tuple(kind: type) -> bool:
    return kind.__bases__[:1] == (tuple,) and "_fields" in vars(kind) and "_make" in vars(kind)


def _is_kept_by_enum(kind: Any, name: str) -> bool:
    if name in ("_generate_next_value_", "__init__"):  # They make members, so a base needs them.
        return bool(kind.__members__)
    if name[0] == name[-1] == "_" and name[1:2] != "_":
        return name not in ("_missing_", "_numeric_repr_")
    return name in kind.__members__ or name in ("__new__", "__new_member__", "__reduce_ex__")


def members_of(kind: Any) -> dict[str, Any]:
    """What a class holds, apart from what Python makes along with it."""
    members = {}
    for name, member in vars(kind).items():
        if name in _BOOKKEEPING or is_made_with(kind, name, member):
            continue
        if isinstance(member, types.MemberDescriptorType) and member.__objclass__ is kind:
            continue
        is_field = type(member).__name__ == "_tuplegetter" and name in vars(kind).get("_fields", ())
        if is_named_tuple(kind) and (is_field or name in ("_fields", "_field_defaults")):
            continue
        if isinstance(kind, enum.EnumType) and _is_kept_by_enum(kind, name):
            continue
        members[name] = member
    return members


def attributes_of_member(member: enum.Enum) -> dict[str, Any]:
    own = "_name_", "_value_", "_sort_order_", "__objclass__", "_inverted_"
    return {name: value for name, value in vars(member).items() if name not in own}


def aliases_of(kind: Any) -> dict[Any, Any]:
    """The values that find a member of an enum, other than those that declare one."""
    found = kind._value2member_map_.items()
    if issubclass(kind, enum.Flag):  # It remembers the combinations that were made.
        return {v: m for v, m in found if type(v) is not int or 0 <= v != m._value_}
    members = kind.__members__
    return {v: m for v, m in found if members.get(m._name_) is not m or v not in [m._value_]}


def attributes_of_function(function: Any) -> dict[str, Any]:
    own = "__module__ __name__ __qualname__ __doc__ __annotations__ __annotate__ __type_params__"
    own += " cache_parameters register dispatch registry _clear_cache" * is_wrapper(function)
    return {name: value for name, value in vars(function).items() if name not in own.split()}


def is_wrapper(function: Any) -> bool:
    """Whether lru_cache or singledispatch made it."""
    if isinstance(function, types.FunctionType):
        return function.__code__.co_qualname == "singledispatch.<locals>.wrapper"
    return isinstance(function, functools._lru_cache_wrapper)


def dict_of(value: Any) -> Any:
    return object.__getattribute__(value, "__dict__")


def _slots_in(kind: type) -> dict[str, Any]:
    members = [e for b in kind.__mro__ if vars(b).get("__slots__") for e in vars(b).items()]
    slots: dict[str, Any] = {}
    for name, member in members:
        if isinstance(member, types.MemberDescriptorType):
            slots.setdefault(name, member)
    return slots


def slots_of(value: Any) -> list[Any]:
    filled = []
    for name, slot in _slots_in(type(value)).items():
        with contextlib.suppress(AttributeError):
            filled.append((name, slot.__get__(value)))
    return filled


def state_of(value: Any) -> list[Any]:
    """Its attributes as they are, whatever its class tells pickle."""
    return [
        *slots_of(value),
        *(dict_of(value).items() if type(value).__dictoffset__ else ()),
    ]


def _is_note(kind: type, name: str, part: Any) -> bool:
    if name in ("_cacher", "_is_copy", "_item_cache"):
        return hasattr(kind, "_internal_names_set")  # It is a frame or a series.
    owner = next((base for base in kind.__mro__ if name in vars(base)), None)
    home, member = str(owner and owner.__module__).partition(".")[0], getattr(kind, name, None)
    if home not in _BASES and home not in sys.stdlib_module_names:
        return name == "__networkx_cache__"
    return hasattr(type(member), "__get__") and (callable(part) or not callable(member))


def own_members(value: Any) -> dict[str, Any]:
    """Without those in which a package or the library only remembers what it has worked out."""
    members = getattr(value, "__dict__", {}).items()
    return {name: part for name, part in members if not _is_note(type(value), name, part)}


def base_in_package(kind: type) -> Any:
    """The class of arrays, frames, series or graphs from which it derives, or None."""
    for base in kind.__mro__[1:-1]:
        if base.__name__ in _BASES.get(str(base.__module__).partition(".")[0], ()):
            return base
    return None


def set_state(value: Any, state: Iterable[tuple[str, Any]]) -> None:
    """It calls no `__setattr__` and no property."""
    slots = _slots_in(type(value))
    for name, part in state:
        if name in slots:
            slots[name].__set__(value, part)
        else:
            dict_of(value)[name] = part


def fields_of(kind: type) -> list[Any]:
    fields = vars(kind).get("__dataclass_fields__", {}).values()
    return [field for field in fields if field._field_type.name != "_FIELD_CLASSVAR"]
