"""A job's value or exception, back in the client.

A pickle can name any callable, so only plain data types and the job's own classes are let through.
"""

import array
import base64
import collections
import contextlib
import copy
import copyreg
import enum
import http.client
import importlib
import io
import math
import operator
import pickle
import re
import struct
import sys
from collections.abc import Callable, Mapping
from types import FunctionType
from typing import IO, Any, cast

from .errors import Error, Refused
from .local_definitions import (
    LeftBehind,
    LocalDefinitions,
    factory,
    left_behind,
    named_tuple,
    view_alone,
)
from .package_results import package_value
from .packing.packages import package_of
from .packing.sets import arrange
from .packing.support.members import is_generated, set_state, state_of
from .packing.support.originals import ORIGINALS
from .packing.support.recipes import fill_as, fill_mended, made_as, made_by_library, own_recipe
from .packing.support.returning import fill_order
from .packing.support.rows import fill_extras, is_returnable, returnable_modules, row_of
from .packing.support.tracebacks import traceback_with
from .records import Record, unpack_lazily

Definitions = Mapping[tuple[str, str], Any]  # The client's objects, by the cluster's names.

WITH_PACKAGES = {("_chunkwise", "package_value"): package_value}  # Joins such a job's definitions.

_METHODS = {
    "builtins.dict": "keys values items",
    "collections.OrderedDict": "keys values items",
    "datetime.date": "isocalendar",
    "zoneinfo.ZoneInfo": "_unpickle",
}
_EXCEPTION_MODULES = {
    *returnable_modules(),
    *"binascii dataclasses graphlib json.decoder pickle queue re struct zlib".split(),
}
_OWN_EQUALITY = "__eq__ __hash__ __reduce__ __reduce_ex__ __getstate__ __setstate__".split()
_PLAIN_CONTAINERS = dict, set, collections.defaultdict, collections.OrderedDict
_BUILDERS = """original fill_copy made_as fill_as made_by_library fill_mended fill_extras laid_out
    fill_set local_function fill_function local_cell fill_cell local_class local_tuple_class
    fill_class sent_definition""".split()
_HEAP_TYPE = 1 << 9
_BASES_MARK = b"\nbases:"  # After an exception's pickle, before the names of its classes.
_FRAME = re.compile(r'^  File "(.*)", line (\d+), in (.*)$', re.MULTILINE)
_ADDRESS = re.compile(r" at 0x[0-9a-f]+")
_TRACEBACK_HEADING = "Traceback (most recent call last):"


class JobTraceback(Exception):
    """The traceback as the cluster printed it, when it holds more than one exception."""


def _attribute(kind: Any, name: str) -> Any:
    """Stands in for getattr, through which pickle names methods, inner classes and Enum members."""
    if isinstance(kind, type):
        is_inner_class = isinstance(vars(kind).get(name), type)
        if is_inner_class or name in _METHODS.get(_full_name(kind), "").split():
            return getattr(kind, name)
    if not isinstance(kind, enum.EnumMeta):
        raise Refused(
            f"the job's result holds the attribute {name!r} of {kind!r}; return its value"
        )
    return kind[name]


def _only_item(holder: Any, index: Any) -> Any:
    if type(holder) is not tuple or len(holder) != 1 or index != 0:
        raise Refused("the job's result holds operator.getitem; return plain data")
    return holder[0]


# What recipes name beside the types of the table.
_STAND_INS = {
    ("array", "_array_reconstructor"): vars(array)["_array_reconstructor"],
    ("builtins", "Ellipsis"): Ellipsis,
    ("builtins", "NotImplemented"): NotImplemented,
    **{("copyreg", n): vars(copyreg)[n] for n in ("_reconstructor", "__newobj__", "__newobj_ex__")},
    ("collections", "namedtuple"): named_tuple,
    ("functools", "partial"): factory,
    ("_chunkwise", "fill_order"): fill_order,
    ("_chunkwise", "left_behind"): left_behind,
    ("_chunkwise", "view_alone"): view_alone,
    ("copy", "deepcopy"): copy.deepcopy,
    ("re", "compile"): re.compile,
    ("_chunkwise", "Record"): Record,
    ("_operator", "or_"): operator.or_,  # For a Flag.
    ("_operator", "getitem"): _only_item,  # For a large collection in an attribute.
}


def _find(module: str, name: str, definitions: Definitions) -> Any:
    """None unless it is one of the job's definitions, a plain data type or a standard exception."""
    outer, *inner = name.split(".")
    if (found := definitions.get((module, outer))) is not None:
        for part in inner:
            found = vars(found).get(part) if isinstance(found, type) else None
        return found if not inner or isinstance(found, type) else None
    if (module, name) == ("builtins", "getattr"):
        return _attribute
    if (module, name) in _STAND_INS:
        return _STAND_INS[module, name]
    is_loaded = module in sys.modules and module.partition(".")[0] in sys.stdlib_module_names
    if module not in _EXCEPTION_MODULES and not is_loaded:
        return None
    found = getattr(importlib.import_module(module), name, None)
    is_exception = isinstance(found, type) and issubclass(found, BaseException)
    return found if is_exception or is_returnable(module, name) else None


class _Finder(LocalDefinitions):
    """See packing/support/originals.py."""

    unchanged: dict[int, bool]
    nans: dict[int, tuple[float, bytes]]  # By the ids of their bits.

    def _sent(self, name: str, has_copy: bool) -> Any:
        """None unless it is here, and as it was sent."""
        originals: Any = self.definitions.get(ORIGINALS)
        found = originals and originals.objects.get(name)
        if found is not None and originals.is_unchanged(id(found), self.unchanged):
            return found
        if not has_copy:
            raise Refused(
                "the job's result holds an object that was sent, which has changed here or is "
                "another client's, and which holds a pattern, a function or the like that cannot "
                "come back; return plain data"
            )
        return None

    def original(self, name: str, kind: Any = None) -> Any:
        if (found := self._sent(name, kind is not None)) is None:
            found = object.__new__(kind)
            self.made[id(found)] = found
        return found

    def sent_definition(self, module: str, name: str) -> Any:
        return self.find_class(module, name)

    def fill_copy(self, value: Any, state: list[tuple[str, Any]]) -> None:
        if id(value) in self.made:
            set_state(value, state)

    def made_as(self, kind: Any, arguments: tuple[Any, ...], is_interned: bool) -> Any:
        made = made_as(kind, arguments, is_interned)
        self.made[id(made)] = made
        if isinstance(made, frozenset):
            _require_all(made, len(arguments[0]))
        return made

    def fill_as(self, value: Any, parts: dict[str, Any]) -> None:
        if id(value) in self.made or self._is_new(type(value), type):
            _require_all(fill_as(value, parts), len(parts.get("items", ())))
            _mark_absent(value, parts)

    def fill_extras(self, value: Any, parts: Any) -> None:
        if (row := row_of(type(value))) and row.returns:
            fill_extras(value, parts)

    def made_by_library(self, kind: Any, arguments: tuple[Any, ...], is_called: bool) -> Any:
        self._require_own(kind)
        return made_by_library(kind, arguments, is_called)

    def fill_mended(self, value: Any, parts: dict[str, Any]) -> None:
        self._require_own(type(value))
        fill_mended(value, parts)
        _mark_absent(value, parts)

    def persistent_load(self, given: Any) -> Any:
        """Gets the name, and perhaps a copy, of a part of an original, or the bits of a NaN, or
        else a finished set."""
        if type(given) is bytes:
            if id(given) not in self.nans:
                self.nans[id(given)] = struct.unpack("d", given)[0] if given else math.nan, given
            return self.nans[id(given)][0]
        if not isinstance(given, tuple):
            return given
        name, *copies = given
        return copies[0] if (found := self._sent(name, bool(copies))) is None else found

    def laid_out(self, kind: Any, members: list[Any], layout: Any) -> Any:
        made = made_as(kind, (members,))
        if isinstance(made, set):
            set.update(made, members)
        _require_all(made, len(members))
        arrange(made, members, *layout)
        return made

    def fill_set(self, made: set[Any], state: tuple[list[Any], Any]) -> None:
        members, layout = state
        made.update(members)
        _require_all(made, len(members))
        arrange(made, members, *layout)

    def find_class(self, module: str, name: str) -> Any:
        if module == "_chunkwise" and name in _BUILDERS:
            return getattr(self, name)
        if (found := _find(module, name, self.definitions)) is None:
            raise Refused(
                f"the job's result holds a {module}.{name}, which the client does not rebuild; "
                "return plain data, arrays, frames, or objects of the job's own classes"
            )
        for base in found.__mro__[1:] if isinstance(found, type) else ():
            # It could be made as that is. The bases of scikit-learn's estimators keep no state.
            is_mixin = base.__module__.startswith(("sklearn.base", "sklearn.utils._"))
            if package_of(base.__module__, found.__module__) and not (
                is_mixin and base.__flags__ & _HEAP_TYPE
            ):
                raise Refused(
                    f"the job's result holds a {found.__name__}, which is a {_full_name(base)}"
                )
        return found


def _mark_absent(value: Any, parts: dict[str, Any]) -> None:
    """For the attributes that could not come back, and that its class has not made again."""
    for name in parts.get("absent", ()):
        if name not in dict(state_of(value)):
            set_state(value, [(name, LeftBehind(f"{type(value).__name__}.{name}"))])


class _Unpickler(_Finder, pickle.Unpickler):
    pass


def _load_reduce(unpickler: Any) -> None:
    arguments, maker = unpickler.stack.pop(), unpickler.stack.pop()
    unpickler.stack.append(made := maker(*arguments))
    if arguments and isinstance(made, set | frozenset) and isinstance(arguments[0], list):
        _require_all(made, len(arguments[0]))


def _load_build(unpickler: Any) -> None:
    """A package's `__setstate__` trusts what it is given."""
    kind = type(unpickler.stack[-2])
    is_own = kind is Record or id(kind) in unpickler._own or id(kind) in unpickler.made
    if not is_own and package_of(kind.__module__):
        raise Refused(f"the job's result sets the state of a {kind.__name__}")
    pickle._Unpickler.dispatch[pickle.BUILD[0]](unpickler)


def _require_all(container: Any, count: int) -> None:
    base: Any = next((b for b in (dict, set, frozenset) if isinstance(container, b)), None)
    if base and base.__len__(container) < count:
        kinds = map(type, base.__iter__(container))
        key = next((kind for kind in kinds if kind.__module__ != "builtins"), object)
        raise Refused(
            f"keys of the class {key.__name__} that differ in the job are equal here, so a "
            f"{type(container).__name__} in its result would lose entries; return a list of them"
        )


def _counting(opcode: bytes, width: int) -> Callable[[Any], None]:
    """For an opcode that makes or fills a container. An entry takes `width` places on the stack."""
    load = pickle._Unpickler.dispatch[opcode[0]]

    def load_all(unpickler: Any) -> None:
        if opcode == pickle.SETITEM:
            added, container = 1, unpickler.stack[-3]
        else:
            is_new = opcode in (pickle.DICT, pickle.FROZENSET)
            added = len(unpickler.stack) // width
            container = None if is_new else unpickler.metastack[-1][-1]
        count = added + (len(container) if type(container) in _PLAIN_CONTAINERS else 0)
        load(unpickler)
        _require_all(unpickler.stack[-1], count)

    return load_all


def _has_own_equality(kind: Any) -> bool:
    """Such objects may be equal here and not in the job, or lose what told them apart."""
    methods = (vars(kind).get(name) for name in _OWN_EQUALITY if isinstance(kind, type))
    return any(isinstance(each, FunctionType) and not is_generated(each) for each in methods)


class _SlowUnpickler(_Finder, pickle._Unpickler):
    """Only the one that is written in Python lets a call be changed."""

    dispatch = {
        **pickle._Unpickler.dispatch,
        pickle.REDUCE[0]: _load_reduce,
        pickle.BUILD[0]: _load_build,
        **{code[0]: _counting(code, 2) for code in (pickle.DICT, pickle.SETITEM, pickle.SETITEMS)},
        **{code[0]: _counting(code, 1) for code in (pickle.FROZENSET, pickle.ADDITEMS)},
    }


def load_value(pickled: IO[bytes], definitions: Definitions) -> Any:
    needs_care = any(map(_has_own_equality, definitions.values()))
    needs_care |= WITH_PACKAGES.keys() <= definitions.keys()
    unpickler: Any = (_SlowUnpickler if needs_care else _Unpickler)(pickled)
    unpickler.definitions, unpickler.made, unpickler.unchanged = definitions, {}, {}
    unpickler.nans = {}
    try:
        return unpickler.load()
    except (Error, OSError, http.client.HTTPException, MemoryError):
        raise
    except Exception as error:
        raise Refused(f"the job's result cannot be rebuilt here: {error!r}") from error


def load_exception(
    described: Mapping[str, str], pickled: bytes, definitions: Definitions
) -> BaseException:
    """The exception with its type, its message and frames for the analyst's lines."""
    error, faithful = None, False
    with contextlib.suppress(Exception):
        error = load_value(io.BytesIO(pickled), definitions)
        message = str(error).encode(errors="backslashreplace").decode()  # As the cluster wrote it.
        faithful = isinstance(error, BaseException) and _are_alike(message, described["message"])
    _, mark, bases = pickled.rpartition(_BASES_MARK)
    names = bases.decode().split() if mark else [described["type"]]
    rebuilt = cast(BaseException, error)
    if not faithful:
        rebuilt = _from_description(described, names, definitions, error)
    earlier, _, last = described["traceback"].rpartition(_TRACEBACK_HEADING)
    if earlier.strip() and not (rebuilt.__cause__ or rebuilt.__context__):
        rebuilt.__cause__ = JobTraceback(f"\n{described['traceback']}")
    if not hasattr(rebuilt, "record"):  # The job's own class may use the name.
        packed = base64.b64decode(described.get("packed_record", ""))
        record = next(unpack_lazily(packed, tuple(described["key"]))) if packed else None
        vars(rebuilt)["record"] = record
    frames = [(filename, int(line), name) for filename, line, name in _FRAME.findall(last)]
    return rebuilt.with_traceback(traceback_with(tuple(frames)))


def _are_alike(one: str, other: str) -> bool:
    """But for the addresses of objects and the order of sets, which differ between processes."""
    ours, theirs = (_ADDRESS.sub("", each) for each in (one, other))
    return ours == theirs or "{" in ours and sorted(ours) == sorted(theirs)


def _full_name(definition: Any) -> str:
    return f"{definition.__module__}.{definition.__qualname__}"


def _from_description(
    described: Mapping[str, str], lineage: list[str], definitions: Definitions, rebuilt: Any
) -> BaseException:
    """It derives from as many classes of its `lineage` as there are here. If it could be `rebuilt`,
    though with another message, it has that one's parts."""
    own = {_full_name(d): d for d in definitions.values() if isinstance(d, type)}
    bases: list[type] = []
    for full_name in lineage:
        module, _, name = full_name.rpartition(".")
        base = own.get(full_name) or _find(module or "builtins", name, definitions)
        if base is None and package_of(module) and module in sys.modules:
            base = vars(sys.modules[module]).get(name)
        if isinstance(base, type) and issubclass(base, BaseException):
            bases += [] if any(issubclass(each, base) for each in bases) else [base]
    module, _, name = described["type"].rpartition(".")
    if bases and _full_name(bases[0]) == described["type"]:
        name = bases[0].__name__  # NumPy renames some of its own.
    # A subclass, as the class's own __str__ may need attributes that were lost.
    members: dict[str, Any] = {
        "__module__": module or "builtins",
        "__str__": lambda _: described["message"],
    }
    if has_parts := isinstance(rebuilt, BaseException):
        bases = [type(rebuilt)]
    for base in [each for each in bases[0].__mro__ if each in own.values()] if bases else ():
        for part, default in {} if has_parts else vars(base).items():
            if part[0] != "_" and not hasattr(type(default), "__get__"):  # It may have had its own.
                members[part] = left_behind(f"{name}.{part}", "value")
    kind: type[BaseException] = type(name, tuple(bases) or (Exception,), members)
    is_group = issubclass(kind, BaseExceptionGroup)  # One cannot be empty.
    if has_parts and not is_group:
        _, (_, arguments, _), parts, *_ = own_recipe(rebuilt, asks_hooks=False)
        fill_as(made := made_as(kind, arguments), parts)
        return cast(BaseException, made)
    error = kind.__new__(kind, *(["", [Exception(described["message"])]] if is_group else []))
    error.args = (described["message"],)
    return error
