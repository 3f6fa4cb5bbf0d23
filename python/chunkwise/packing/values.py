"""Writes a value as a Python expression that builds it again, with its types and bits."""

import builtins
import collections
import contextlib
import dataclasses
import datetime
import decimal
import enum
import functools
import hashlib
import json
import itertools
import math
import posixpath
import re
import reprlib
import struct
import sys
import types
import typing
import weakref
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from types import (
    BuiltinFunctionType,
    FunctionType,
    MappingProxyType,
    MethodType,
    ModuleType,
)
from typing import Any, Protocol

from ..errors import InvalidInput, Refused
from ..second_tables import TableParameter
from . import package_values
from .aliases import CONTAINERS, Aliases, refuse_stale_hashes, refuse_weak, viewed
from .foreign import Kind, common_kind, kind_of, plain_value
from .long_lists import LongLists
from .packages import is_installed, module_of
from .sets import Layout, is_plain_subclass, layout_of, unusual_layout
from .support.hashes import forget_hashing, kept_hashes
from .support.members import FIELD_OPTIONS, base_in_package, dict_of
from .support.recipes import has_own_hooks, needs_recipe, own_recipe
from .support.rows import NoRow, fill_extras, is_plain_class, own_pickle, recipe_of, row_of
from .survey import is_harmless

_PART_OF_PARAMETER = 1 << 15  # Characters.
SUPPORT = "__import__('_chunkwise')"  # support/, in the cluster.
_EMPTY = ()
_SETTINGS = {
    *CONTAINERS,
    decimal.Context,
    reprlib.Repr,
    json.JSONEncoder,
    json.JSONDecoder,
}
MAX_DECIMAL_BITS = 4000  # Python refuses to read very long decimal numbers.


@dataclass(frozen=True)
class Global:
    """A name in a module, in the cluster."""

    module: str
    name: str


# These call themselves by a name that they do not have in every Python.
_OTHERWISE_NAMED = {
    id(getattr(module, name)): Global(module.__name__, name)
    for module, names in (
        (
            types,
            "FunctionType GeneratorType MappingProxyType MethodType ModuleType NoneType",
        ),
        (posixpath, "normpath"),
        (hashlib, "new"),
        (re, "error"),
        (dataclasses, "KW_ONLY"),
    )
    for name in names.split()
}


@dataclass(frozen=True)
class Verbatim:
    """A value that is already an expression."""

    text: str


class Linker(Protocol):
    """What writing a value needs from the packing of a whole job."""

    home: str
    packages: set[str]

    def is_from_package(self, module: object) -> bool:
        """Whether the job's environment is to have the module."""

    def define(self, value: Any) -> Global | None:
        """Sends the value if it is a function or class of the job's own."""

    def share(self, value: Any) -> Global:
        """Sends the value, once, as a variable."""

    def add_module(self, module: ModuleType) -> None:
        """Makes sure that the module can be imported."""

    def use_standard(self, place: Global) -> None:
        """Notes that the job uses this part of the standard library."""


def is_literal(value: Any) -> bool:
    """Whether it is short, and its repr is a constant."""
    kind = type(value)
    if kind is float:
        return math.isfinite(value)
    if kind is int:
        return bool(value.bit_length() < MAX_DECIMAL_BITS)
    return value is None or kind is bool or (kind in (str, bytes) and len(value) < 200)


def is_standard(module: str | None) -> bool:
    top = (module or "").partition(".")[0]
    if top not in sys.stdlib_module_names or top == "__main__":
        return False
    # The analyst's own statistics.py or queue.py hides the standard one.
    file = getattr(sys.modules.get(top), "__file__", None)
    return file is None or file.startswith((sys.base_prefix, sys.base_exec_prefix))


def is_analysts(value: Any) -> bool:
    """Whether a function or object is neither the library's nor a package's."""
    owner = getattr(value, "__self__", None)
    module = getattr(value, "__module__", None) or type(owner or value).__module__
    return not is_standard(module) and not is_installed(module)


def import_expression(module: str) -> str:
    # A package would be searched for a module of that name, which the driver would miss.
    member = "_" if module.partition(".")[0] in sys.stdlib_module_names else "__name__"
    return f"__import__({module!r}, fromlist=[{member!r}])"


def expression_for(place: Global, module: str) -> str:
    if place.module == module:
        return place.name
    return f"{import_expression(place.module)}.{place.name}"


def standard_global(value: Any) -> Global | None:
    """Where the standard library keeps this function, class or constant."""
    if id(value) in _OTHERWISE_NAMED:
        return _OTHERWISE_NAMED[id(value)]
    if any("__getattr__" in vars(b) and not is_standard(b.__module__) for b in type(value).__mro__):
        return None  # Asking it for a name could raise anything, or add that name.
    name = getattr(value, "__name__", None) or getattr(value, "_name", None)
    owner = getattr(value, "__self__", None)
    module = getattr(value, "__module__", None)
    if owner is not None and not isinstance(owner, ModuleType):
        module = type(owner).__module__  # Such as random.random, a method of a hidden object.
    if not isinstance(name, str) or not isinstance(module, str) or not is_standard(module):
        return None
    if isinstance(value, FunctionType) and not is_standard(value.__globals__.get("__name__")):
        return None  # The analyst's wrapper, which has taken the name.
    public = module.removeprefix("_py_").lstrip("_").partition("._")[0]
    for candidate in (public, module):
        if getattr(sys.modules.get(candidate), name, None) is value:
            return Global(candidate, name)
    return None


@functools.lru_cache(maxsize=1)
def _changeable_globals(_modules: int) -> tuple[dict[int, Global], list[Any]]:
    """The library's own tables and settings, by id: it would not see a change to a copy. Holding
    the objects keeps their ids from being reused."""
    places, held = {}, []
    loaded = [name for name in list(sys.modules) if is_standard(name)]
    for module in sorted(loaded, key=lambda name: (name.startswith("_"), len(name))):
        for name, value in list(getattr(sys.modules.get(module), "__dict__", {}).items()):
            if type(value) in _SETTINGS and name[:2] != "__" and id(value) not in places:
                if not is_harmless(f"{module}.{name}"):
                    places[id(value)] = Global(module, name)
                    held.append(value)
    return places, held


def _is_at(place: Global, value: Any) -> bool:
    return getattr(sys.modules.get(place.module), place.name, None) is value


def _settings_of(parser: Any) -> dict[str, Any]:
    """What a ConfigParser has that a new one lacks, but for the parts that point back to it."""
    new = vars(type(parser)())
    settings = {}
    for name, value in vars(parser).items():
        usual = new.get(name, dataclasses.MISSING)
        is_usual = type(value) is type(usual) and (
            value == usual or getattr(value, "__dict__", 0) == getattr(usual, "__dict__", 1)
        )
        if name in ("_prefixes", "_comments", "_allow_unnamed_section") and not is_usual:
            raise Refused(f"a ConfigParser's {name} cannot be sent; pass a dict of its sections")
        if not is_usual and name not in ("_proxies", "_converters"):
            settings[name] = value
    return settings


def _order_beneath(ordered: Any) -> list[int] | None:
    """The order that dict's own methods see, if move_to_end has made it another."""
    places = {id(key): n for n, key in enumerate(collections.OrderedDict.keys(ordered))}
    order = [places.get(id(key), -1) for key in dict.keys(ordered)]
    if -1 in order:
        raise Refused("an OrderedDict that was changed through dict's methods cannot be sent")
    return None if order == sorted(order) else order


def _arguments_for(layout: Layout) -> list[Any]:
    slots = Verbatim(f"{SUPPORT}.read_bits({layout.slots:#x})")
    return [layout.size, slots, layout.removed, layout.hashes, layout.finger]


def _in_parts(brackets: str, entries: list[str]) -> Iterator[str]:
    """An entry that is long by itself stays as it is, or its own parts would be quoted again."""
    stars = "*" if brackets == "[]" else "**"
    for is_long, run in itertools.groupby(entries, lambda each: len(each) > _PART_OF_PARAMETER):
        listed = list(run)
        ends = itertools.accumulate(map(len, listed))
        for _, part in itertools.groupby(listed, lambda _: next(ends) // _PART_OF_PARAMETER):
            text = ", ".join(part)
            yield text if is_long else f"{stars}{SUPPORT}.read_part({text.join(brackets)!r})"


class ValueWriter:
    def __init__(self, linker: Linker, shared: set[int]) -> None:
        """`shared` are the ids of objects that are reached more than once."""
        self.repeated: set[int] = set()
        self.aliases = Aliases()
        self.texts: list[Any] = []  # Among them is each str and bytes that was written.
        self.long_lists = LongLists(self.texts)
        self.foreign: dict[Kind, list[Any]] = {}  # Some of the values of NumPy and pandas.
        self.context: Global | None = None  # Holds the current Decimal context, if that is sent.
        self.pickles: list[bytes] = []  # The attachment's.
        self.hashed_in_pickles: list[Any] = []
        self._needs_recipe: Callable[[Any], bool] = functools.cache(needs_recipe)
        self._has_own_hooks: Callable[[Any], bool] = functools.cache(has_own_hooks)
        forget_hashing()
        self._attached = 0
        self._is_in_parameter = False
        self._arrays = package_values.arrays_to_send(shared)
        self._linker = linker
        self._shared = shared
        self._of_the_library, _ = _changeable_globals(len(sys.modules))
        self._seen: dict[int, Any] = {}  # Holding the objects keeps their ids from being reused.
        self._open: set[int] = set()

    def write(self, value: Any, module: str) -> str:
        """An expression to evaluate in `module`."""
        kind = type(value)
        if kind in (str, bytes):
            self.texts.append(value)
            return repr(value)
        if value is None or kind is bool:
            return repr(value)
        if kind is int:
            return repr(value) if value.bit_length() < MAX_DECIMAL_BITS else hex(value)
        if kind is float and (value == value or value is math.nan):
            return self._float(value)
        if kind is Verbatim:
            return str(value.text)
        if value is sum:  # The cluster has one for each version of Python.
            return f"{SUPPORT}.sum"
        if value is datetime.timezone.utc:  # Two times would share it, and be packed twice.
            return f"{self.write(kind, module)}.utc"
        if kind in weakref.ProxyTypes:  # It would pass for what it refers to.
            refuse_weak(kind)
        if issubclass(kind, TableParameter) or kind.__module__ == "chunkwise.database":
            raise Refused(
                f"a job cannot use a {kind.__name__} from outside it; pass each further table as "
                "a parameter of its own, as in txns.run(job, shops=shops)"
            )
        if isinstance(value, ModuleType):
            self._linker.add_module(value)
            return import_expression(value.__name__)
        if (named := package_values.name_in_numpy(value)) and self._has_numpy_for(value):
            self._linker.packages.add("numpy")
            return expression_for(Global(*named), module)
        if self._linker.is_from_package(module_of(value)):
            return self._of_package(value, module)
        if foreign := kind_of(value):
            return self._foreign(foreign, value, self.write(plain_value(value), module))
        self.aliases.note(value)
        place: Global | None
        if kind is decimal.Context and value is decimal.getcontext():
            place = self.context = self._linker.share(value)
        elif (place := self._of_the_library.get(id(value))) and _is_at(place, value):
            self._linker.use_standard(place)
        elif id(value) in self._shared:
            place = self._linker.share(value)
        elif kind in (list, tuple, dict, set, frozenset):
            place = None
        elif place := standard_global(value):
            self._linker.use_standard(place)
        else:
            place = self._linker.define(value)
        if place is None:
            return self.build(value, module)
        return expression_for(place, module)

    def _has_numpy_for(self, value: Any) -> bool:
        """A job without packages cannot tell `numpy.nan` from another NaN."""
        could_tell = self._linker.packages or id(sys.modules["numpy"]) in self._shared
        return self._linker.is_from_package("numpy") and bool(could_tell or value == value)

    def _of_package(self, value: Any, module: str) -> str:
        if package_values.is_usual_number(value):  # There may be very many.
            self._linker.packages.add("numpy")
            maker = expression_for(Global("numpy", type(value).__name__), module)
            return f"{maker}({self.write(value.item(), module)})"
        if id(value) in self._shared:
            return expression_for(self._linker.share(value), module)
        return (
            self._pickled(value, module) if isinstance(value, type) else self.build(value, module)
        )

    def _pickled(self, value: Any, module: str) -> str:
        inside = []

        def is_shared(part: Any) -> bool:
            if id(part) in self._shared or id(part) in self._seen:
                return True
            inside.append(part)
            return False

        pickler = package_values.Pickler(value, self._linker.home, is_shared, self._arrays)
        self._linker.packages.update(pickler.packages)
        left_out = self._items(pickler.left_out, module)
        self.repeated.update(id(part) for part in inside if id(part) in self._seen)
        self._seen.update({id(part): part for part in inside})
        self.pickles.append(pickler.bytes)
        self.hashed_in_pickles += pickler.hashed
        start, self._attached = self._attached, self._attached + len(pickler.bytes)
        return f"{SUPPORT}.unpickle({start}, {self._attached}, {left_out})"

    def note_shared_memory(self) -> None:
        """Once all is written: what a first packing learns too late about NumPy's values."""
        numpy: Any = sys.modules.get("numpy")
        if numpy and self._linker.packages and id(numpy.nan) in self._seen:
            self.repeated.add(id(numpy))
        if self.pickles:
            self.repeated |= package_values.shared_roots(self._arrays, self._seen.values())

    def has_left_base(self) -> bool:
        return self._arrays.has_copied_view()

    def is_changeable_and_sent(self, value: Any) -> bool:
        return id(value) in self._seen and not isinstance(value, tuple | frozenset)

    def refuse_detached(self) -> None:
        self.aliases.refuse_detached(self._seen)

    @contextlib.contextmanager
    def tentatively(self) -> Iterator[None]:
        """Lets a value whose writing fails be written again later."""
        open_before, self._open = self._open, set()
        try:
            yield
        finally:
            for identity in self._open:
                del self._seen[identity]
            self._open = open_before

    def build(self, value: Any, module: str) -> str:
        """An expression for a new object like `value`."""
        if id(value) in self._open:
            raise InvalidInput(f"a {type(value).__name__} that holds itself cannot be sent")
        if id(value) in self._seen and not isinstance(value, enum.Enum) and value is not _EMPTY:
            self.repeated.add(id(value))
            return "None"  # This packing is done again.
        self._seen[id(value)] = value
        self._open.add(id(value))
        expression = self._build(value, module)
        self._open.remove(id(value))
        return expression

    def _build(self, value: Any, module: str) -> str:
        kind = type(value)
        if self._linker.is_from_package(module_of(base_in_package(kind) or value)):
            return self._pickled(value, module)
        if isinstance(value, dict | set | frozenset):
            refuse_stale_hashes(value)
        if kind in (list, dict) and common_kind(value.values() if kind is dict else value):
            if self._linker.is_from_package("numpy"):
                return self._pickled(value, module)
        if kind is list and (foreign := common_kind(value)):  # One call is far cheaper than many.
            plain = self._items(map(plain_value, value), module)
            return self._foreign(foreign, value[0], f"[{plain}]")
        if kind is dict and (foreign := common_kind(value.values())):
            plain = self._pairs(zip(value, map(plain_value, value.values())), module)
            return self._foreign(foreign, next(iter(value.values())), plain)
        if expression := self._long(value):
            return expression
        if kind is list:
            return self._display("[]", (self.write(each, module) for each in value))
        if kind is tuple:
            return f"({self._items(value, module)})"
        if kind is dict:
            return self._pairs(value.items(), module)
        if kind in (set, frozenset):
            if layout := unusual_layout(value):
                arguments = self._items([kind, list(value), *_arguments_for(layout)], module)
                return f"{SUPPORT}.lay_out_set({arguments})"
            return self._call(kind, [list(value)], module)
        if kind is float:
            return self._float(value)
        if kind is MappingProxyType:
            return self._call(kind, [viewed(value)], module)
        if kind.__module__ == "configparser" and kind.__name__.endswith("ConfigParser"):
            return f"{SUPPORT}.config_parser({self._items([kind, _settings_of(value)], module)})"
        if kind.__module__ == "configparser" and kind.__name__ == "SectionProxy":
            return f"{self.write(value.parser, module)}[{value.name!r}]"
        if isinstance(value, enum.Enum):
            if kind.__members__.get(value._name_) is value:
                return f"{self.write(kind, module)}[{value._name_!r}]"
            return self._call(kind, [value._value_], module)
        if expression := self._build_behaviour(value, module):
            return expression
        if isinstance(value, MethodType | BuiltinFunctionType):
            return f"{self.write(value.__self__, module)}.{value.__name__}"
        if isinstance(value, type) and value in (type(None), type(...)):
            return self._call(type, [value()], module)
        if isinstance(value, FunctionType) and is_standard(value.__globals__.get("__name__")):
            owner = value.__globals__.get(value.__qualname__.partition(".")[0])
            if isinstance(owner, type) and vars(owner).get(value.__name__) is value:
                return f"{self.write(owner, module)}.__dict__[{value.__name__!r}]"
        if isinstance(value, FunctionType | type):
            raise InvalidInput(f"{value!r} has no name by which the cluster could find it")
        since = self.aliases.clock
        expression = self._reduced(value, module)
        self.aliases.leave_unwritten(value, since)
        if not is_standard(kind.__module__) and not expression.startswith(f"{SUPPORT}.fill_as"):
            if hashes := kept_hashes(value):
                return f"{SUPPORT}.renew_hashes({expression}, {hashes})"
        return expression

    def _long(self, value: Any) -> str | None:
        as_text = self.long_lists.as_text
        if type(value) in (list, tuple) and (items := as_text(value)):
            return f"{SUPPORT}.read_{type(value).__name__}({items!r})"
        if type(value) is dict and (held := as_text(value.values())) and (keys := as_text(value)):
            return f"{SUPPORT}.read_dict({keys!r}, {held!r})"
        return None

    def _build_behaviour(self, value: Any, module: str) -> str | None:
        """For the parts of classes, and their like, that pickle cannot copy."""
        kind = type(value)
        is_property = isinstance(value, property) and kind.__init__ is property.__init__
        if is_property or kind in (enum.property, types.DynamicClassAttribute):
            return self._call(kind, [value.fget, value.fset, value.fdel, value.__doc__], module)
        if kind is functools.cached_property:
            return f"{SUPPORT}.cached_property({self._items([value.func, value.attrname], module)})"
        if kind is functools.singledispatchmethod:
            parts = self._items([value.func, value.dispatcher], module)
            return f"{SUPPORT}.dispatching_method({parts})"
        if kind is MethodType and self._linker.define(value.__func__):
            parts = self._items([value.__func__, value.__self__], module)
            return f"{import_expression('types')}.MethodType({parts})"
        if kind is functools.partial and not vars(value):
            parts = self._items([value.func, *value.args], module)
            self.aliases.leave(value.keywords, "a partial")
            keywords = self.write(dict(value.keywords), module)
            return f"{self.write(kind, module)}({parts} **{keywords})"
        if kind is typing.NewType:
            return self._call(kind, [value.__name__, value.__supertype__], module)
        if kind is typing.TypeVar:
            return self._call(kind, [value.__name__], module)
        if kind is dataclasses.Field:
            given = {name: getattr(value, name) for name in FIELD_OPTIONS}
            given = {name: v for name, v in given.items() if v is not dataclasses.MISSING}
            given["metadata"] = viewed(value.metadata) if value.metadata else None
            return f"{self.write(dataclasses.field, module)}(**{self.write(given, module)})"
        if value is dataclasses.MISSING:
            return f"{import_expression('dataclasses')}.MISSING"
        return None

    def _items(self, values: Iterable[Any], module: str) -> str:
        return "".join([f"{self.write(value, module)}, " for value in values]).rstrip()

    def _pairs(self, pairs: Iterable[tuple[Any, Any]], module: str) -> str:
        written = (f"{self.write(k, module)}: {self.write(v, module)}" for k, v in pairs)
        return self._display("{}", written)

    def _display(self, brackets: str, entries: Iterable[str]) -> str:
        """Compiling takes over 100 bytes for each character, so a long parameter goes in parts."""
        written = list(entries)
        if self._is_in_parameter and sum(map(len, written)) > 2 * _PART_OF_PARAMETER:
            written = list(_in_parts(brackets, written))
        return ", ".join(written).join(brackets)

    @contextlib.contextmanager
    def in_parameter(self, is_in_it: bool) -> Iterator[None]:
        """All else becomes source, of which the cluster's analyses must see every name."""
        before, self._is_in_parameter = self._is_in_parameter, is_in_it
        try:
            yield
        finally:
            self._is_in_parameter = before

    def _foreign(self, kind: Kind, sample: Any, plain: str) -> str:
        self.foreign.setdefault(kind, []).append(sample)
        return f"{SUPPORT}.foreign({kind.name!r}, {plain})"

    def _call(self, function: Any, arguments: Iterable[Any], module: str) -> str:
        return f"{self.write(function, module)}({self._items(arguments, module)})"

    def _reduced(self, value: Any, module: str) -> str:
        """By the recipe that the object gives to pickle and copy."""
        kind = type(value)
        refuse_weak(kind)
        if not self._linker.define(kind):  # First, as it refuses the classes of other packages.
            self._linker.use_standard(Global(kind.__module__, kind.__name__))
        if self._needs_recipe(kind) and not is_plain_subclass(kind):
            if expression := self._by_own_recipe(value, module):
                return self._as_attached(value, expression, module)
        if isinstance(value, BaseException) and (value.__cause__ or value.__context__):
            raise Refused(f"a {kind.__qualname__} cannot be sent with the error that led to it")
        try:
            is_listed = row_of(kind) or is_standard(kind.__module__) and not is_plain_class(kind)
            recipe = recipe_of(value) if is_listed else NotImplemented
            if recipe is NotImplemented and self._has_own_hooks(kind):
                recipe = package_values.same_recipe(own_pickle, value)
            recipe = own_pickle(value) if recipe is NotImplemented else recipe
        except (NoRow, TypeError) as error:
            raise Refused(f"a {kind.__qualname__} cannot be sent to the cluster") from error
        if isinstance(recipe, str):
            if not is_standard(kind.__module__):
                raise Refused(f"{recipe}, a {kind.__qualname__}, cannot be sent to the cluster")
            home = "builtins" if hasattr(builtins, recipe) else kind.__module__
            return f"{import_expression(home)}.{recipe}"
        return self._followed(value, recipe, module)

    def _followed(self, value: Any, recipe: Any, module: str) -> str:
        kind = type(value)
        function, arguments, state, items, pairs, fill = (*recipe, None, None, None, None)[:6]
        if fill is not None:
            made = self._followed(value, (function, arguments, None, items, pairs), module)
            filler = Verbatim(f"{SUPPORT}.fill_extras") if fill is fill_extras else fill
            return f"{SUPPORT}.filled({made}, {self._items([filler, state], module)})"
        if function is kind and is_plain_subclass(kind):
            function, arguments = Verbatim(f"{SUPPORT}.lay_out_set"), (
                kind,
                *arguments,
                *_arguments_for(layout_of(value)),
            )
        if state is None and items is None and pairs is None:
            return self._call(function, arguments, module)
        parts = [
            None,
            None,
            function,
            arguments,
            state,
            list(items or ()),
            list(pairs or ()),
        ]
        expression = f"{import_expression('copy')}._reconstruct({self._items(parts, module)})"
        return self._as_attached(value, expression, module)

    def _by_own_recipe(self, value: Any, module: str) -> str | None:
        """None if a part cannot be sent. The constructor may make it, which is checked."""
        _, arguments, parts, *_ = own_recipe(value)
        with contextlib.suppress(InvalidInput, Refused), self.tentatively():
            made = f"{SUPPORT}.made_as({self._items(arguments, module)})"
            return f"{SUPPORT}.fill_as({made}, {self.write(parts, module)})"
        return None

    def _as_attached(self, value: Any, expression: str, module: str) -> str:
        """Adds what no recipe has: the order of the dict beneath, and a shared `__dict__`."""
        kind = type(value)
        if isinstance(value, collections.OrderedDict) and (order := _order_beneath(value)):
            expression = f"{SUPPORT}.order_beneath({expression}, {order})"
            self.repeated.add(id(value))  # So it becomes a statement, which the splitter sees.
        if kind.__dictoffset__ and id(own := dict_of(value)) in self._shared:
            if not isinstance(value, types.SimpleNamespace):  # Its dict cannot be replaced.
                return f"{SUPPORT}.with_dict({expression}, {self.write(own, module)})"
            self.aliases.leave(own, "a SimpleNamespace")
        return expression

    @staticmethod
    def _float(value: float) -> str:
        if math.isfinite(value):
            return repr(value)
        if value is math.nan:  # A container finds a NaN by its identity.
            return f"{import_expression('math')}.nan"
        if math.isinf(value):
            return "1e999" if value > 0 else "-1e999"
        for text in "nan", "-nan":
            if struct.pack("<d", float(text)) == struct.pack("<d", value):
                return f"{import_expression('builtins')}.float({text!r})"
        return f"{import_expression('struct')}.unpack('<d', {struct.pack('<d', value)!r})[0]"
