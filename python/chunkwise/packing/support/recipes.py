"""Takes an object of the analyst's class apart, and builds it again without that class's methods.

Pickle's recipes give finished values to a subclass's `__new__`, `__init__`, `__setitem__` and the
like, which would do their work a second time. These go through the built-in base. They serve both
for what is sent and for what comes back.
"""

import array
import collections
import contextlib
import copyreg
import datetime
import decimal
import enum
import functools
import sys
import types
import weakref
from collections.abc import Callable
from typing import Any

from .hashes import keeps_hash, kept_hashes, renew_hashes, state_without_hashes
from .members import dict_of, is_generated, is_wrapper, own_members, set_state, slots_of, state_of
from .rows import IMMUTABLE_TYPE, give_state, own_hooks, own_pickle, row_of
from .tracebacks import frames_of, traceback_with

_VALUES = int, float, complex, str, bytes, tuple
_REDUCED = decimal.Decimal, datetime.date, datetime.timedelta
_CLOCKS = datetime.datetime, datetime.time
_DICTS = dict, collections.OrderedDict, collections.defaultdict
_FILLED = list, set, bytearray, collections.deque
_OTHERS = object, frozenset, array.array, datetime.tzinfo, types.SimpleNamespace
LINKS = "__cause__", "__context__"  # Of an exception.
# The classes that these write in Python keep all their state in attributes.
_OPEN_MODULES = frozenset(
    """abc array builtins collections collections.abc datetime decimal fractions ipaddress numbers
    types typing uuid""".split()
)
_OWN_RECIPE = "__reduce__", "__reduce_ex__", "__getnewargs__", "__getnewargs_ex__"
_ACCESS = "__setattr__", "__getattr__", "__getattribute__"
_NOT_FOR_PICKLE = frozenset(
    """__module__ __doc__ __dict__ __weakref__ __slots__ __abstractmethods__ _abc_impl __repr__
    __firstlineno__ __static_attributes__ __eq__ __hash__ __lt__ __le__ __gt__ __ge__""".split()
)


def _is_of_library(kind: type) -> bool:
    """A module of the analyst's may hide one of the library, so only the known ones count."""
    return kind.__module__ in _OPEN_MODULES or bool(kind.__flags__ & IMMUTABLE_TYPE)


def built_in_base(kind: Any) -> Any:
    """The one whose layout its objects have."""
    return kind if kind.__flags__ & IMMUTABLE_TYPE else built_in_base(kind.__base__)


def _own_names(kind: type, with_bases: bool = True) -> set[str]:
    bases = kind.__mro__ if with_bases else [kind]
    own = [vars(base) for base in bases if not _is_of_library(base)]
    return {name for members in own for name in members if not is_generated(members[name])}


def _is_built_by_library(base: type) -> bool:
    """A mix-in of the library has no say in how an object is built."""
    is_standard = str(base.__module__).partition(".")[0] in sys.stdlib_module_names
    builders = *_OWN_RECIPE, "__new__", "__init__", "__getstate__", "__setstate__"
    return is_standard and not vars(base).keys().isdisjoint(builders)


def is_open(kind: Any) -> bool:
    """Whether its objects are just their attributes, and what `own_recipe` takes of their base."""
    base = built_in_base(kind)
    if issubclass(base, BaseException):
        return True
    others = [each for each in kind.__mro__ if each.__module__ not in _OPEN_MODULES]
    if not others or any(map(_is_built_by_library, others)):
        return False
    return base in (*_VALUES, *_REDUCED, *_CLOCKS, *_DICTS, *_FILLED, *_OTHERS)


def _allows_recipe(kind: Any) -> bool:
    """A class with a recipe of its own keeps that."""
    if not is_open(kind) or kind in copyreg.dispatch_table:
        return False
    own = (base for base in kind.__mro__ if not _is_built_by_library(base))
    return all(_own_names(base, False).isdisjoint(_OWN_RECIPE) for base in own)


def extends_built_in(kind: Any) -> bool:
    """Whether `own_recipe` can stand for its base's, which may leave attributes out."""
    return built_in_base(kind) is not object and _allows_recipe(kind)


def needs_recipe(kind: Any) -> bool:
    """Whether pickle could change its objects."""
    if not _allows_recipe(kind) or issubclass(kind, enum.Enum):
        return False
    base, names = built_in_base(kind), _own_names(kind)
    if base is not object and keeps_hash(kind) or not names.isdisjoint(_ACCESS):
        return True
    # Those of the library leave out slots, or all attributes.
    if base not in (set, frozenset) and kind.__reduce__ is not object.__reduce__:
        return True
    if base in (array.array, bytearray) or hides_a_slot(kind):
        return True
    if base in (set, frozenset) and kind.__init__ is not base.__init__:  # Pickle calls it.
        return True
    if base is object:
        return _new_takes_arguments(kind)
    inherited = {name for each in kind.__mro__ if _is_of_library(each) for name in vars(each)}
    return bool(names & inherited - _NOT_FOR_PICKLE) or "__call__" in _own_names(type(kind))


def hides_a_slot(kind: type) -> bool:
    """Pickle reads and sets slots by their names, which a property may have taken."""
    return any(
        next(vars(each)[name] for each in kind.__mro__ if name in vars(each)) is not slot
        for base in kind.__mro__
        if vars(base).get("__slots__")
        for name, slot in vars(base).items()
        if isinstance(slot, types.MemberDescriptorType)
    )


def _new_takes_arguments(kind: type) -> bool:
    code = getattr(kind.__new__, "__code__", None)
    return code is not None and code.co_argcount + code.co_kwonlyargcount > 1


def _arguments_of_new(value: Any, base: Any) -> Any:
    if base in _VALUES:
        return base.__getnewargs__(value)
    if base in _REDUCED:
        return base.__reduce__(value)[1]
    if base in _CLOCKS:
        return base.__reduce_ex__(value, 4)[1]
    if base is BaseExceptionGroup:
        return base.message.__get__(value), base.exceptions.__get__(value)
    if base is array.array:
        return base.typecode.__get__(value), base.tobytes(value)
    return (list(base.__iter__(value)),) if base is frozenset else ()


def _items_beneath(value: Any, base: Any) -> list[Any]:
    if base in _DICTS:
        return list(base.items(value))
    return list(base.__iter__(value)) if base in _FILLED else []


@functools.lru_cache(maxsize=256)
def _field_names(base: Any) -> list[str]:
    if not issubclass(base, BaseException):
        return [name for name in ("default_factory", "maxlen") if hasattr(base, name)]
    slots = [n for n in dir(base) if isinstance(getattr(base, n), types.MemberDescriptorType)]
    slots += ["characters_written"] * issubclass(base, OSError)
    # To set a cause sets `__suppress_context__`, so the links go first.
    return [*LINKS, "args", *(["__suppress_context__"] if base is BaseExceptionGroup else slots)]


def _built_in_fields(value: Any, base: Any) -> dict[str, Any]:
    fields = {}
    for name in _field_names(base):
        try:
            if (field := getattr(base, name).__get__(value)) is not None:
                fields[name] = field
        except AttributeError:
            continue
    return fields


def _is_interned(value: Any, arguments: tuple[Any, ...]) -> bool:
    """Whether its class gives this very object for them. `__new__` may have effects, so it is asked
    only if it is cached, or names something that keeps such objects."""
    kind = type(value)
    if isinstance(new := kind.__new__, types.FunctionType):
        scopes = *map(vars, kind.__mro__), new.__globals__
        named = [scope[name] for name in new.__code__.co_names for scope in scopes if name in scope]
        tables = (each for each in named if isinstance(each, dict | weakref.WeakValueDictionary))
        kept = [*named, *(next(iter(table.values()), None) for table in tables)]
        if not any(type(each).__new__ is new for each in kept):
            return False
    elif not is_wrapper(new):
        return False
    with contextlib.suppress(Exception):
        return new(kind, *arguments) is value
    return False


def own_recipe(value: Any, asks_hooks: bool = True) -> tuple[Any, ...]:
    """In pickle's form, for an object whose class `is_open`."""
    kind = type(value)
    base = built_in_base(kind)
    parts: dict[str, Any] = {
        "items": _items_beneath(value, base),
        "fields": _built_in_fields(value, base),
        "hashes": kept_hashes(value),
    }
    if issubclass(base, BaseException):
        parts["frames"] = frames_of(base.__traceback__.__get__(value))
    hooks = (kind.__getstate__, getattr(kind, "__setstate__", None)) if asks_hooks else ()
    if any(isinstance(hook, types.FunctionType) and not is_generated(hook) for hook in hooks):
        parts["given"] = [] if (given := value.__getstate__()) is None else [given]
    elif kind.__dictoffset__ and dict_of(value) is value:
        parts.update(slots=slots_of(value), is_own_dict=True)
    else:
        parts.update(slots=slots_of(value), attributes=kind.__dictoffset__ and dict_of(value))
    parts = {name: part for name, part in parts.items() if part}
    arguments = _arguments_of_new(value, base)
    return made_as, (kind, arguments, _is_interned(value, arguments)), parts, None, None, fill_as


def _library_base(kind: type) -> Any:
    """The first that has a say in how its objects are built, unless it has its own recipe."""
    for base in kind.__mro__:
        if _is_built_by_library(base):
            return base
        if not vars(base).keys().isdisjoint(_OWN_RECIPE):
            return None


def _extends_library(kind: Any) -> bool:
    others = [base for base in kind.__mro__ if base.__module__ not in _OPEN_MODULES]
    return any(map(_is_built_by_library, others)) and bool(_library_base(kind))


def needs_mending(kind: Any, may_keep_hash: bool) -> bool:
    """For a class that does not `needs_recipe`: whether the recipe that it has may fall short."""
    if issubclass(kind, enum.Enum | type) or kind in copyreg.dispatch_table:
        return False
    return may_keep_hash or _extends_library(kind)


def mended_recipe(value: Any) -> Any:
    """Its own, but one of the library calls only the library's constructor, and keeps the
    attributes that the subclass has added. A kept hash is worked out again."""
    kind, recipe = type(value), value.__reduce_ex__(4)
    if isinstance(recipe, str) or len(recipe) > 5:
        return recipe
    maker, arguments, state, items, pairs = (*recipe, None, None, None)[:5]
    parts: dict[str, Any] = {
        "given": [] if state is None else [state],
        "hashes": kept_hashes(value),
    }
    if (
        not parts["hashes"]
        and kind.__new__ is vars(object)["__new__"]
        and not _extends_library(kind)
    ):
        return recipe  # It nests less deeply.
    is_called, is_new = maker is kind, maker is vars(copyreg)["__newobj__"]
    base = _library_base(kind)
    if base and is_new and built_in_base(kind) in (dict, list):
        parts["items"], items, pairs = _items_beneath(value, built_in_base(kind)), None, None
    if base and (is_called or is_new) and not _is_interned(value, arguments[is_new:]):
        maker, arguments = made_by_library, (kind, arguments[is_new:], is_called)
        if is_called or vars(object)["__getstate__"] is not base.__getstate__ is kind.__getstate__:
            known = dict(slots_of(trial := maker(*arguments))) | getattr(trial, "__dict__", {})
            own = [entry for entry in slots_of(value) if not hasattr(base, entry[0])]
            own += own_members(value).items()
            parts["slots"] = [
                (name, part) for name, part in own if known.get(name, kind) is not part
            ]
    return maker, arguments, parts, items, pairs, fill_mended


def has_own_hooks(kind: type) -> bool:
    """Whether it tells pickle what its objects hold, other than through a class of the library."""
    own = [b for b in kind.__mro__ if row_of(b) is None and not _is_built_by_library(b)]
    names = {name for base in own for name in vars(base)}
    return not names.isdisjoint(own_hooks(kind)) or kind in copyreg.dispatch_table


def has_own_new(kind: type) -> bool:
    return isinstance(kind.__new__, types.FunctionType) and not is_generated(kind.__new__)


def _stands_for_itself(value: Any) -> bool:
    """Whether its own recipe finds this very object again, as in a registry."""
    kind = type(value)
    try:
        if isinstance(recipe := own_pickle(value), str):
            return True
        maker, arguments, *_ = recipe
        only_builds = maker is kind or getattr(maker, "__name__", "").startswith("__newobj")
        if only_builds and not has_own_new(kind) and "__call__" not in _own_names(type(kind)):
            return False
        return maker(*arguments) is value
    except MemoryError:
        raise
    except Exception:
        return False


def whole_recipes(
    kind: type, usual: Callable[[Any], Any], crosses: Callable[[Any], bool]
) -> Callable[[Any], Any]:
    """For a class that `has_own_hooks`. What they give may not be all, so the `usual` recipe, which
    asks them, serves only where an object's attributes as they are will not do."""
    has_maker = own_hooks(kind) - {"__getstate__", "__setstate__"} or kind in copyreg.dispatch_table
    may_ignore_hooks = is_open(kind) and not keeps_hash(kind)

    def recipe_for(value: Any) -> Any:
        if has_maker and _stands_for_itself(value):
            return own_pickle(value)
        lost = [name for name, part in state_of(value) if not crosses(part)]
        if may_ignore_hooks and not lost:
            return own_recipe(value, asks_hooks=False)
        return _with_restored(value, usual(value), lost)

    return recipe_for


def _with_restored(value: Any, recipe: Any, lost: list[str]) -> Any:
    kind, state = type(value), state_of(value)
    recipe = own_pickle(value) if recipe is NotImplemented else recipe
    maker, arguments, given, items, pairs, fill = (*recipe, None, None, None, None)[:6]
    if fill is None:
        given, fill = {"given": [] if given is None else [given]}, fill_mended
    elif fill not in (fill_as, fill_mended):
        return recipe
    plain = dict(state_without_hashes(value) if keeps_hash(kind) else state)
    given["restored"] = [(n, part) for n, part in state if n not in lost and plain[n] is part]
    if not hasattr(kind, "__getattr__"):  # That or a property may make them again.
        given["absent"] = [name for name in lost if not hasattr(kind, name)]
    return maker, arguments, given, items, pairs, fill


def made_by_library(kind: Any, arguments: tuple[Any, ...], is_called: bool) -> Any:
    base = _library_base(kind)
    made = base.__new__(kind, *(() if base.__new__ is object.__new__ else arguments))
    if is_called and base.__init__ is not object.__init__:
        base.__init__(made, *arguments)
    return made


def made_as(kind: Any, arguments: tuple[Any, ...], is_interned: bool = False) -> Any:
    if is_interned:
        return kind.__new__(kind, *arguments)
    base = built_in_base(kind)
    if base is object and kind.__reduce__ is object.__reduce__ and not _new_takes_arguments(kind):
        return kind.__new__(kind)  # It may give the only object of its class.
    return base.__new__(kind, *arguments)


def fill_as(value: Any, parts: dict[str, Any]) -> Any:
    base, items, fields = (
        built_in_base(type(value)),
        parts.get("items", ()),
        parts.get("fields", {}),
    )
    if base in _FILLED:
        base.__init__(value, items, **fields)
    else:
        for name, field in fields.items():
            if name in _field_names(base):  # Another release of Python may have others.
                getattr(base, name).__set__(value, field)
        for entry in items:
            base.__setitem__(value, *entry)
    if "frames" in parts:
        BaseException.with_traceback(value, traceback_with(parts["frames"]))
    if "is_own_dict" in parts or "dict" in parts:
        object.__setattr__(value, "__dict__", parts.get("dict", value))
    return _fill_state(value, parts)


def fill_mended(value: Any, parts: dict[str, Any]) -> None:
    (fill_as if "items" in parts else _fill_state)(value, parts)


def _fill_state(value: Any, parts: dict[str, Any]) -> Any:
    set_state(value, [*parts.get("slots", ()), *parts.get("attributes", {}).items()])
    for given in parts.get("given", ()):
        give_state(value, given)
    set_state(value, parts.get("restored", ()))
    renew_hashes(value, parts.get("hashes", {}))
    return value
