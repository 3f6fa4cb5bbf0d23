"""The table of types whose values may cross a border: as a parameter, to or from the pieces of a
loop, or as a result. A row is for one exact type. It says how to take a value apart, and names the
attributes which that covers. Any others travel beside it as they are, so nothing is left out.

A class that is written in Python needs no row, as its objects are their attributes and a base that
has one (recipes.py). The build puts this file in the cluster too.
"""

import ast
import collections
import contextlib
import copyreg
import datetime
import functools
import gc
import pickle
import sys
from collections.abc import Callable
from typing import Any, NamedTuple

from .members import set_state, state_of

EVERY = "*"  # In place of the names of attributes: the recipe has them all.
ROW_PROTOCOL = 4  # Older ones leave out a time's `fold`.
IMMUTABLE_TYPE = 1 << 8  # The flag of a class that is written in C.
PICKLING_HOOKS = frozenset(
    "__reduce__ __reduce_ex__ __getnewargs__ __getnewargs_ex__ __getstate__ __setstate__".split()
)
# Pickle keeps the items and attributes of their subclasses.
_BARE_BASES = object, bytes, dict, float, frozenset, int, list, set, str, tuple


class NoRow(pickle.PicklingError):
    """Its message names the value that cannot cross."""


class Row(NamedTuple):
    take: Callable[[Any], Any] | None  # Gives a recipe. None or NotImplemented: its own is whole.
    extras: Callable[[Any], list[Any]] | None  # Gives the attributes that the recipe lacks.
    returns: bool  # Whether a result may name the type. The client calls nothing else.


_rows_by_name: dict[str, dict[str, Row]] = {}  # And then by module, which may not be loaded yet.
_families: list[tuple[Callable[[type], bool], Row]] = []
_rows_by_type: dict[type, Row] = {}


def add_rows(
    module: str,
    names: str,
    take: Callable[[Any], Any] | None = None,
    named: str | Callable[[Any], list[Any]] = "",
    returns: bool = False,
) -> None:
    """`named` are the attributes that the recipe restores, or that only remember a result. A
    function in their place gives the names and values of the others."""
    for name in names.split():
        _rows_by_name.setdefault(name, {})[module] = Row(take, _all_but(named), returns)


def add_family(
    is_member: Callable[[type], bool],
    take: Callable[[Any], Any] | None = None,
    named: str | Callable[[Any], list[Any]] = "",
) -> None:
    """One row for classes that a package makes to one pattern, and that have none by name."""
    _families.append((is_member, Row(take, _all_but(named), False)))


def _all_but(named: str | Callable[[Any], list[Any]]) -> Callable[[Any], list[Any]] | None:
    if callable(named):
        return named
    names = frozenset(named.split())
    return None if named == EVERY else lambda v: [e for e in state_of(v) if e[0] not in names]


def _is_named(kind: type, module: str) -> bool:
    if kind.__flags__ & IMMUTABLE_TYPE and kind.__module__ == module:  # It may not be exported.
        return True
    members = getattr(sys.modules.get(module), "__dict__", {})
    return members.get(kind.__name__) is kind and not _hides_library(module)


def row_of(kind: type) -> Row | None:
    if (row := _rows_by_type.get(kind)) is not None:
        return row
    by_name = _rows_by_name.get(kind.__name__, {}).items()
    row = next((row for module, row in by_name if _is_named(kind, module)), None)
    if (row := row or next((row for test, row in _families if test(kind)), None)) is None:
        return None
    has_room = kind.__dictoffset__ or any(vars(base).get("__slots__") for base in kind.__mro__)
    return _rows_by_type.setdefault(kind, row if has_room else row._replace(extras=None))


def _hides_library(module: str) -> bool:
    """Whether it is the analyst's own `calendar.py` or the like."""
    if module.partition(".")[0] not in sys.stdlib_module_names or module not in sys.modules:
        return False
    spec = vars(sys.modules[module]).get("__spec__")
    origin = str(spec and spec.origin)
    return not origin.startswith(("built-in", "frozen", sys.base_prefix, sys.base_exec_prefix))


def is_returnable(module: str, name: str) -> bool:
    return any(row.returns and module == home for home, row in _rows_by_name.get(name, {}).items())


def returnable_modules() -> set[str]:
    return {home for rows in _rows_by_name.values() for home, row in rows.items() if row.returns}


def own_hooks(kind: type) -> set[str]:
    """The methods by which it tells pickle what its objects hold, other than a bare base's."""
    members = [vars(base) for base in kind.__mro__ if base not in _BARE_BASES]
    found = ((name, each[name]) for each in members for name in PICKLING_HOOKS & each.keys())
    return {name for name, hook in found if not _leaves_nothing_out(kind, hook)}


def _leaves_nothing_out(kind: Any, hook: Any) -> bool:
    """For those that `namedtuple` and `dataclass` write."""
    name = getattr(getattr(hook, "__code__", None), "co_qualname", "")
    if name not in ("_dataclass_getstate", "_dataclass_setstate"):
        return name == "namedtuple.<locals>.__getnewargs__"
    slots = {slot for base in kind.__mro__ for slot in vars(base).get("__slots__", ())}
    return not kind.__dictoffset__ and slots <= {"__weakref__", *kind.__dataclass_fields__}


def is_plain_class(kind: type) -> bool:
    """Whether its objects are just their items and attributes. Pickle refuses those that are
    larger than that, and so have state in C."""
    return not own_hooks(kind) and kind not in copyreg.dispatch_table


def extras_of(value: Any) -> list[Any]:
    """The names and values of the attributes that its row does not name."""
    row = row_of(type(value))
    return row.extras(value) if row and row.extras else []


def own_pickle(value: Any) -> Any:
    reduce = copyreg.dispatch_table.get(type(value))
    return reduce(value) if reduce else value.__reduce_ex__(ROW_PROTOCOL)


def recipe_of(value: Any) -> Any:
    """As a pickler's `reducer_override` gives it."""
    if (row := row_of(kind := type(value))) is None:
        raise NoRow(f"a {kind.__module__}.{kind.__qualname__}")
    recipe = row.take(value) if row.take else NotImplemented
    if row.extras and (extras := row.extras(value)):
        return with_extras(own_pickle(value) if recipe is NotImplemented else recipe, extras)
    return recipe


def with_extras(recipe: Any, extras: list[Any]) -> Any:
    if isinstance(recipe, str) or len(recipe) > 5:
        raise NoRow(f"an object with the added attribute {extras[0][0]!r}")
    maker, arguments, state, items, pairs = (*recipe, None, None, None)[:5]
    return maker, arguments, (state, extras), items, pairs, fill_extras


def give_state(value: Any, state: Any) -> None:
    """As pickle would, but past any property."""
    if hasattr(type(value), "__setstate__"):
        value.__setstate__(state)
    else:
        for each in state if isinstance(state, tuple) else [state]:
            set_state(value, (each or {}).items())


def fill_extras(value: Any, parts: tuple[Any, list[Any]]) -> Any:
    state, extras = parts
    if state is not None:
        give_state(value, state)
    set_state(value, extras)
    return value


def _take_view(view: Any) -> Any:
    base, _, part = type(view).__name__.partition("_")
    method = getattr(dict if base == "dict" else collections.OrderedDict, part)
    return method, tuple(gc.get_referents(view))


def _take_week_date(day: Any) -> Any:
    with contextlib.suppress(ValueError):
        return datetime.date.isocalendar, (datetime.date.fromisocalendar(*day),)
    raise NoRow("an IsoCalendarDate of no day")


def _take_pattern(pattern: Any) -> Any:
    """Its own recipe names a function that a guard may have replaced."""
    return sys.modules["re"].compile, (pattern.pattern, pattern.flags)


def _take_property(member: Any) -> Any:
    return property, (member.fget, member.fset, member.fdel, member.__doc__)


def _take_cached(member: Any) -> Any:
    return functools.cached_property, (member.func,), {"attrname": member.attrname}


def _take_method(member: Any) -> Any:
    return type(member), (member.__func__,)


def _take_path(path: Any) -> Any:
    """Its own recipe may take a first name such as "c:a" for a drive."""
    if type(path)(*path.parts).parts == path.parts:
        return NotImplemented
    return type(path), (f"./{path}",)


def _take_text(value: Any) -> Any:
    return type(value), (str(value),)


_OF_ADDRESSES = """_ip _scope_id _prefixlen _version broadcast_address hostmask hosts netmask
    network network_address num_addresses"""

_OF_FUNCTIONS = "__annotations__ __doc__ __module__ __name__ __qualname__ __wrapped__"

# These come back in a result too.
add_rows(
    "builtins",
    """bool bytearray bytes complex dict ellipsis float frozenset int list NoneType
    NotImplementedType object range set slice str tuple""",
    returns=True,
)
add_rows(
    "builtins",
    "dict_items dict_keys dict_values odict_items odict_keys odict_values",
    _take_view,
    returns=True,
)
add_rows("builtins", "classmethod staticmethod", _take_method, _OF_FUNCTIONS, returns=True)
add_rows("builtins", "property", _take_property, returns=True)
add_rows("array", "array", returns=True)
add_rows(
    "calendar",
    "Calendar Day HTMLCalendar Month TextCalendar",
    named=EVERY,
    returns=True,
)
add_rows("collections", "Counter defaultdict deque", returns=True)
add_rows(
    "collections",
    "ChainMap OrderedDict UserDict UserList UserString",
    named=EVERY,
    returns=True,
)
add_rows(
    "collections.abc",
    """Callable Collection Container Hashable Iterable Iterator Mapping MutableMapping
    MutableSequence MutableSet Sequence Set Sized""",
    returns=True,
)
add_rows("datetime", "date timedelta timezone tzinfo", returns=True)
add_rows(
    "datetime",
    "datetime time",
    lambda time: time.__reduce_ex__(ROW_PROTOCOL),
    returns=True,
)
add_rows("datetime", "IsoCalendarDate", _take_week_date, returns=True)
add_rows("decimal", "Decimal DecimalTuple", returns=True)
add_rows("fractions", "Fraction", named="_numerator _denominator", returns=True)
add_rows(
    "functools",
    "cached_property",
    _take_cached,
    f"attrname func lock {_OF_FUNCTIONS}",
    returns=True,
)
add_rows(
    "ipaddress",
    "IPv4Address IPv4Interface IPv4Network IPv6Interface IPv6Network",
    named=_OF_ADDRESSES,
    returns=True,
)
# Its own recipe may leave out the scope.
add_rows("ipaddress", "IPv6Address", _take_text, _OF_ADDRESSES, returns=True)
for _home in "pathlib", "pathlib._local":  # Their slots only remember what their text gives.
    add_rows(_home, "PosixPath PurePosixPath PureWindowsPath", _take_path, EVERY, returns=True)
add_rows("re", "Pattern", _take_pattern, returns=True)
add_rows("statistics", "LinearRegression NormalDist", named=EVERY, returns=True)
add_rows("time", "struct_time", returns=True)
add_rows("types", "SimpleNamespace", named=EVERY, returns=True)
add_rows("urllib.parse", "ParseResult SplitResult", named=EVERY, returns=True)
add_rows("uuid", "SafeUUID UUID", named=EVERY, returns=True)
add_rows("zoneinfo", "ZoneInfo", returns=True)

# These only go to the cluster.
add_rows(
    "builtins",
    """builtin_function_or_method builtin_method member_descriptor method method-wrapper
    method_descriptor wrapper_descriptor
    bytearray_iterator bytes_iterator callable_iterator dict_itemiterator dict_keyiterator
    dict_reverseitemiterator dict_reversekeyiterator dict_reversevalueiterator dict_valueiterator
    enumerate filter iterator list_iterator list_reverseiterator longrange_iterator map
    odict_iterator range_iterator reversed set_iterator str_ascii_iterator str_iterator
    tuple_iterator zip""",
)
add_rows("_collections", "_deque_iterator _deque_reverse_iterator _tuplegetter")
add_rows("array", "arrayiterator")
add_family(lambda kind: kind.__module__ == "ast" and issubclass(kind, ast.AST), named=EVERY)
add_rows("collections", "_deque_iterator _deque_reverse_iterator _tuplegetter")
add_rows("collections.abc", "_CallableGenericAlias", named=EVERY)
add_rows("decimal", "Context")
add_rows("functools", "partial", named=EVERY)
add_rows("http.cookies", "Morsel", named="_key _value _coded_value")
add_rows("inspect", "BoundArguments Parameter Signature", named=EVERY)
add_rows("io", "BytesIO StringIO", named=EVERY)
add_rows(
    "itertools",
    """_grouper _tee _tee_dataobject accumulate chain combinations combinations_with_replacement
    compress count cycle dropwhile filterfalse groupby islice permutations product repeat starmap
    takewhile zip_longest""",
)
add_rows("logging", "Logger RootLogger", named=EVERY)  # They are found by their names.
add_rows("operator", "attrgetter itemgetter methodcaller")
add_rows("os", "stat_result terminal_size")
add_rows("random", "Random", named="gauss_next")
add_rows("string", "Template", named=EVERY)
add_rows("struct", "Struct", lambda packer: (type(packer), (packer.format,)))
add_rows("sys", "flags float_info hash_info int_info version_info")
add_rows("types", "GenericAlias UnionType")
add_rows(
    "typing",
    """NewType ParamSpec TypeAliasType TypeVar TypeVarTuple Union _AnnotatedAlias
    _CallableGenericAlias _CallableType _ConcatenateGenericAlias _GenericAlias _LiteralGenericAlias
    _LiteralSpecialForm _SpecialForm _SpecialGenericAlias _TupleType _TypedCacheSpecialForm
    _UnionGenericAlias _UnpackGenericAlias""",
    named=EVERY,
)
add_rows("xml.etree.ElementTree", "Element")
