"""A job's value or exception, back in the client.

A pickle can name any callable, so only plain data types and the job's own classes are let through.
"""

import ast
import base64
import collections
import copy
import dataclasses
import enum
import functools
import http.client
import importlib
import io
import operator
import pickle
import re
import sys
from collections.abc import Callable, Iterable, Mapping
from types import FrameType, FunctionType, TracebackType
from typing import IO, Any

from .errors import Error, Refused
from .package_results import package_value
from .packing.packages import package_of
from .packing.returnable import RETURNABLE
from .packing.sets import arrange
from .packing.support.members import is_generated, set_state
from .packing.support.originals import ORIGINALS
from .packing.support.recipes import fill_as, fill_mended, made_as, made_by_library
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
    *RETURNABLE,
    *"binascii dataclasses graphlib json.decoder pickle queue re struct zlib".split(),
}
_OWN_EQUALITY = "__eq__ __hash__ __reduce__ __reduce_ex__ __getstate__ __setstate__".split()
_PLAIN_CONTAINERS = dict, set, collections.defaultdict, collections.OrderedDict
_BUILDERS = (
    "original fill_copy made_as fill_as made_by_library fill_mended laid_out fill_set".split()
)
_HEAP_TYPE = 1 << 9
_BASES_MARK = b"\nbases:"  # After an exception's pickle, before the names of its classes.
_FRAME = re.compile(r'^  File "(.*)", line (\d+), in (.*)$', re.MULTILINE)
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


def _named_tuple(name: str, fields: Iterable[str]) -> type:
    return _tuple_class(name, tuple(map(str, fields)))


@functools.lru_cache(maxsize=256)
def _tuple_class(name: str, fields: tuple[str, ...]) -> type:
    return collections.namedtuple(name, fields, rename=True)


def _dataclass(
    name: str,
    fields: Iterable[str],
    options: Mapping[str, bool] | None = None,
    ignored: Iterable[str] = (),
) -> type:
    """`ignored` are the fields that comparisons leave out."""
    given: Any = {"eq": True, **(options or {})}
    listed: list[Any] = [
        (str(each), Any, dataclasses.field(compare=each not in ignored)) for each in fields
    ]
    return dataclasses.make_dataclass(name, listed, unsafe_hash=given["eq"], **given)


def _refuse_call(name: str) -> None:
    raise Refused(f"{name} depends on the job's own variables, so it cannot be called here")


def _factory(copier: Any, *value: Any) -> Any:
    if copier is NotImplemented:
        return functools.partial(_refuse_call, *value)
    if copier is not copy.deepcopy:
        raise Refused("the job's result holds a functools.partial; return plain data")
    return functools.partial(copy.deepcopy, *value)


def _only_item(holder: Any, index: Any) -> Any:
    if type(holder) is not tuple or len(holder) != 1 or index != 0:
        raise Refused("the job's result holds operator.getitem; return plain data")
    return holder[0]


# What the cluster sends in place of a class or a factory that was defined inside a function.
_STAND_INS = {
    ("collections", "namedtuple"): _named_tuple,
    ("dataclasses", "make_dataclass"): _dataclass,
    ("functools", "partial"): _factory,
    ("copy", "deepcopy"): copy.deepcopy,
    ("re", "compile"): re.compile,
    ("_chunkwise", "Record"): Record,  # For a dict that was made from a record.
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
    return found if is_exception or name in RETURNABLE.get(module, "").split() else None


class _Finder:
    """See packing/support/originals.py."""

    definitions: Definitions
    copies: dict[int, Any]  # The objects that were made here. No other may be filled.
    unchanged: dict[int, bool]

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
            self.copies[id(found)] = found
        return found

    def fill_copy(self, value: Any, state: list[tuple[str, Any]]) -> None:
        if id(value) in self.copies:
            set_state(value, state)

    def made_as(self, kind: Any, arguments: tuple[Any, ...], is_interned: bool) -> Any:
        made = made_as(kind, arguments, is_interned)
        self.copies[id(made)] = made
        if isinstance(made, frozenset):
            _require_all(made, len(arguments[0]))
        return made

    def fill_as(self, value: Any, parts: dict[str, Any]) -> None:
        if id(value) in self.copies:
            _require_all(fill_as(value, parts), len(parts.get("items", ())))

    def _require_own(self, kind: Any) -> None:
        if not any(kind is each for each in self.definitions.values()):
            raise Refused(f"the job's result builds {kind!r} as if it were a class of the job")

    def made_by_library(self, kind: Any, arguments: tuple[Any, ...], is_called: bool) -> Any:
        self._require_own(kind)
        return made_by_library(kind, arguments, is_called)

    def fill_mended(self, value: Any, parts: dict[str, Any]) -> None:
        self._require_own(type(value))
        fill_mended(value, parts)

    def persistent_load(self, given: Any) -> Any:
        """Gets the name, and perhaps a copy, of a part of an original, or else a finished set."""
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
            own = "named tuples and dataclasses" if module == "job" else "classes"  # Of a Source.
            raise Refused(
                f"the job's result holds a {module}.{name}, which the client does not rebuild; "
                f"return plain data, arrays, frames, or objects of the job's own {own}"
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


class _Unpickler(_Finder, pickle.Unpickler):
    pass


def _has_own_arguments(kind: Any) -> bool:
    """Pickle calls an exception's class with `args`, which such a constructor does not expect."""
    if not (isinstance(kind, type) and issubclass(kind, BaseException)):
        return False
    return isinstance(kind.__init__, FunctionType) and kind.__reduce__ is BaseException.__reduce__


def _load_reduce(unpickler: Any) -> None:
    arguments, maker = unpickler.stack.pop(), unpickler.stack.pop()
    if _has_own_arguments(maker):
        arguments, maker = (maker, *arguments), maker.__new__
    unpickler.stack.append(made := maker(*arguments))
    if arguments and isinstance(made, set | frozenset) and isinstance(arguments[0], list):
        _require_all(made, len(arguments[0]))


def _load_build(unpickler: Any) -> None:
    """A package's `__setstate__` trusts what it is given."""
    kind = type(unpickler.stack[-2])
    if kind not in unpickler.definitions.values() and package_of(kind.__module__):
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
    needs_care = any(_has_own_arguments(d) or _has_own_equality(d) for d in definitions.values())
    needs_care |= WITH_PACKAGES.keys() <= definitions.keys()
    unpickler: Any = (_SlowUnpickler if needs_care else _Unpickler)(pickled)
    unpickler.definitions, unpickler.copies, unpickler.unchanged = definitions, {}, {}
    try:
        return unpickler.load()
    except (Error, OSError, http.client.HTTPException, MemoryError):
        raise
    except Exception as error:
        is_record = "SimpleNamespace" in str(error) and "unhashable" in str(error)
        cause = (
            "it has records in a set or as keys; return their keys" if is_record else repr(error)
        )
        raise Refused(f"the job's result cannot be rebuilt here: {cause}") from error


def load_exception(
    described: Mapping[str, str], pickled: bytes, definitions: Definitions
) -> BaseException:
    """The exception with its type, its message and frames for the analyst's lines."""
    try:
        error = load_value(io.BytesIO(pickled), definitions)
        message = str(error).encode(errors="backslashreplace").decode()  # As the cluster wrote it.
        faithful = isinstance(error, BaseException) and message == described["message"]
    except Exception:
        faithful = False  # Such as a class whose constructor takes other arguments than it passes.
    _, mark, bases = pickled.rpartition(_BASES_MARK)
    names = bases.decode().split() if mark else [described["type"]]
    rebuilt: BaseException = error if faithful else _from_description(described, names, definitions)
    earlier, _, last = described["traceback"].rpartition(_TRACEBACK_HEADING)
    if earlier.strip():
        rebuilt.__cause__ = JobTraceback(f"\n{described['traceback']}")
    if not hasattr(rebuilt, "record"):  # The job's own class may use the name.
        packed = base64.b64decode(described.get("packed_record", ""))
        record = next(unpack_lazily(packed, tuple(described["key"]))) if packed else None
        vars(rebuilt)["record"] = record
    return rebuilt.with_traceback(_frames(last))


def _full_name(definition: Any) -> str:
    return f"{definition.__module__}.{definition.__qualname__}"


def _from_description(
    described: Mapping[str, str], lineage: list[str], definitions: Definitions
) -> BaseException:
    """It derives from as many classes of its `lineage` as there are here."""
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
    members = {
        "__module__": module or "builtins",
        "__str__": lambda _: described["message"],
    }
    kind: type[BaseException] = type(name, tuple(bases) or (Exception,), members)
    is_group = issubclass(kind, BaseExceptionGroup)  # One cannot be empty.
    error = kind.__new__(kind, *(["", [Exception(described["message"])]] if is_group else []))
    error.args = (described["message"],)
    return error


def _frames(text: str) -> TracebackType | None:
    """Real traceback objects, so that debuggers and notebooks show the lines as usual."""
    traceback = None
    for filename, line, name in reversed(_FRAME.findall(text)):
        frame = _finished_frame(filename, int(line), name)
        # IPython searches for ever for an instruction that the frame's code does not have.
        traceback = TracebackType(traceback, frame, frame.f_lasti, int(line))
    return traceback


def _finished_frame(filename: str, line: int, name: str) -> FrameType:
    """All its instructions are on that line, in no column."""
    place: Any = {
        "lineno": line,
        "end_lineno": line,
        "col_offset": -1,
        "end_col_offset": -1,
    }
    tree = ast.Expression(ast.Call(ast.Name("current", ast.Load(), **place), [], [], **place))
    code = compile(tree, filename, "eval").replace(co_name=name, co_qualname=name)
    frame: FrameType = eval(code, {"current": sys._getframe}, {})
    return frame
