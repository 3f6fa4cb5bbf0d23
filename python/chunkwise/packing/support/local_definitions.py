"""Functions and classes that a job makes as it runs, in its result.

No code travels back. A function is named by its place in one that the client has sent, and comes
with its variables. A class comes as its bases and members. The client has the builders that are
named here (chunkwise/local_definitions.py).
"""

import abc
import collections
import dataclasses
import dis
import enum
import sys
from collections.abc import Callable, Iterator
from types import (
    BuiltinFunctionType,
    CodeType,
    FunctionType,
    MethodType,
    MethodWrapperType,
    ModuleType,
)
from typing import Any

from .members import DATACLASS_OPTIONS, FIELD_OPTIONS, fields_of, is_named_tuple, members_of
from .rows import IMMUTABLE_TYPE

# Its name, its parameters, and which it is of how many with that name.
CodePlace = tuple[str, tuple[str, ...], int, int]
_FIRST_FALSE_LINE = 100_000_000  # The driver tells lambdas apart by such lines.
# They give a class nothing that its objects need.
_INERT_BASES = ("abc", "ABC"), ("typing", "Generic"), ("typing", "Protocol")
_OF_INERT_BASES = "__parameters__", "_is_protocol", "_is_runtime_protocol", "__subclasshook__"
_FIXED_TYPES = """builtins.bool builtins.bytes builtins.complex builtins.float builtins.int
    builtins.str datetime.date datetime.datetime datetime.timedelta decimal.Decimal
    fractions.Fraction""".split()
_MAKERS = """array.array builtins.bytearray builtins.dict builtins.frozenset builtins.list
    builtins.set builtins.tuple collections.Counter collections.OrderedDict collections.defaultdict
    collections.deque numpy.array numpy.zeros types.SimpleNamespace""".split()
_BUILDING_STEPS = tuple(
    """BINARY_OP BUILD_ CALL COPY_FREE_VARS DICT_ EXTENDED_ARG KW_NAMES LIST_ LOAD_CLOSURE
    LOAD_CONST LOAD_SMALL_INT MAKE_FUNCTION NOP PRECALL PUSH_NULL RESUME RETURN_CONST RETURN_VALUE
    SET_FUNCTION_ SET_UPDATE UNARY_""".split()
)


def local_function() -> None:
    pass


def fill_function() -> None:
    pass


def local_cell() -> None:
    pass


def fill_cell() -> None:
    pass


def local_class() -> None:
    pass


def local_tuple_class() -> None:
    pass


def fill_class() -> None:
    pass


def codes_within(code: CodeType) -> Iterator[CodeType]:
    for inner in code.co_consts:
        if isinstance(inner, CodeType):
            yield inner
            yield from codes_within(inner)


def _end_of(code: CodeType) -> tuple[int, int, int]:
    """Where its text ends, and how many functions lie inside it. Its column is 0 if Python was told
    to keep none."""
    inner = [*codes_within(code)]
    spans = (span for each in (code, *inner) for span in each.co_positions())
    ends = [(line, end) for _, line, _, end in spans if line and end and line < _FIRST_FALSE_LINE]
    return *max(ends, default=(0, 0)), len({*map(_end_of, filter(_is_function, inner))})


def _is_function(code: CodeType) -> bool:
    return code.co_name == "<lambda>" or not code.co_name.startswith("<")


def codes_named(outer: CodeType, name: str) -> dict[Any, CodeType]:
    """By their ends, in the order of the text, which is all that releases of Python agree on. One
    text may have been compiled twice."""
    alike = [code for code in codes_within(outer) if code.co_name == name]
    found = dict(sorted({_end_of(code): code for code in alike}.items()))
    return found if len(alike) == 1 or all(column for _, column, _ in found) else {}


def parameters_of(code: CodeType) -> tuple[str, ...]:
    return code.co_varnames[: code.co_argcount + code.co_kwonlyargcount]


def places_of_codes(definitions: list[Any]) -> dict[int, Any]:
    """By the id of each function's code that is inside one of them, that one."""
    functions = [each for each in definitions if type(each) is FunctionType]
    return {id(code): each for each in functions for code in codes_within(each.__code__)}


def place_in(definition: Any, code: CodeType) -> CodePlace | None:
    ends = [*codes_named(definition.__code__, code.co_name)]
    if (end := _end_of(code)) not in ends:
        return None
    return code.co_name, parameters_of(code), ends.index(end), len(ends)


def globals_named_by(function: Any) -> list[Any]:
    codes = function.__code__, *codes_within(function.__code__)
    names = function.__globals__
    return [names[name] for code in codes for name in code.co_names if name in names]


def is_of_the_job(value: Any) -> bool:
    """Whether a module, function or class was not imported from a file."""
    if isinstance(value, type) and value.__flags__ & IMMUTABLE_TYPE:
        return False
    is_module = isinstance(value, ModuleType)
    home = value if is_module else sys.modules.get(getattr(value, "__module__", None) or "builtins")
    return getattr(home, "__dict__", {}).get("__spec__") is None


def is_exported(definition: Any) -> bool:
    """Whether pickle could find it by its name."""
    found: Any = sys.modules.get(definition.__module__)
    for name in definition.__qualname__.split("."):
        found = getattr(found, "__dict__", {}).get(name)
    return found is definition


def computes(code: CodeType) -> bool:
    """Whether it does more than move and compare values."""
    steps = (step for each in (code, *codes_within(code)) for step in dis.get_instructions(each))
    return any(step.opname.startswith(("BINARY_OP", "CALL", "FORMAT", "UNARY")) for step in steps)


def is_constant(function: Any) -> bool:
    """Whether its code proves that a call changes nothing, and builds a value from fixed ones."""
    try:
        cells = [cell.cell_contents for cell in function.__closure__ or ()]
    except ValueError:
        return False
    code = function.__code__
    known = dict(zip(code.co_freevars, cells))
    if code.co_varnames or code.co_cellvars:
        return False
    names = collections.ChainMap(function.__globals__, function.__builtins__)
    loaded: list[Any] = []
    for step in (
        step for each in (code, *codes_within(code)) for step in dis.get_instructions(each)
    ):
        if step.opname in ("LOAD_GLOBAL", "LOAD_DEREF"):
            loaded.append((names if step.opname == "LOAD_GLOBAL" else known).get(step.argval, code))
        elif step.opname in ("LOAD_ATTR", "LOAD_METHOD"):
            if not (loaded and type(loaded[-1]) is ModuleType):
                return False
            loaded[-1] = vars(loaded[-1]).get(step.argval, code)
        elif not step.opname.startswith(_BUILDING_STEPS):
            return False
    return all(map(_is_fixed, loaded))


def _is_fixed(value: Any) -> bool:
    """Whether nothing can change it, and any call of it only makes a value."""
    if (kind := type(value)) in (tuple, frozenset):
        return all(map(_is_fixed, value))
    named = value if kind in (type, abc.ABCMeta, BuiltinFunctionType) else kind
    home = named.__module__ and sys.modules.get(named.__module__)
    name = f"{named.__module__}.{named.__name__}"
    if getattr(home, named.__name__, None) is not named or is_of_the_job(named):
        return value is None
    return name in _FIXED_TYPES or named is value and name in _MAKERS


def has_value_hash(kind: Any) -> bool:
    """As the types have whose objects do not change."""
    return kind.__hash__ is not None and kind.__hash__ is not object.__hash__


def stands_for_state(value: Any) -> bool:
    """Whether it is a module with a generator, or a method of an object that may change."""
    if type(value) is ModuleType:
        return value.__name__ in ("random", "numpy.random")
    if not issubclass(type(value), BuiltinFunctionType | MethodType | MethodWrapperType):
        return False
    owner = type(getattr(value, "__self__", None))
    return not issubclass(owner, type | ModuleType | None) and not has_value_hash(owner)


def takes_no_arguments(function: Any) -> bool:
    code, keywords = function.__code__, function.__kwdefaults__ or ()
    return bool(
        code.co_argcount <= len(function.__defaults__ or ())
        and code.co_kwonlyargcount <= len(keywords)
    )


def recipe_of_class(kind: Any, omitted: list[Any], keep: Callable[[Any, str], Any]) -> Any:
    """Without the `omitted` members. `keep` gives what is sent for each of the others."""
    name, meta, absent = kind.__name__, type(kind), {id(dataclasses.MISSING), *map(id, omitted)}
    members = {
        each: member
        for each, member in members_of(kind).items()
        if each not in _OF_INERT_BASES and id(member) not in absent
    }
    if issubclass(kind, enum.Enum | type):
        what = "Enum" if issubclass(kind, enum.Enum) else "metaclass"
        raise TypeError(f"it holds a {name}, which would be no {what} any more")
    state: dict[str, Any] = {
        "labels": {"__qualname__": kind.__qualname__, "__module__": kind.__module__},
        "members": {each: keep(member, f"{name}.{each}") for each, member in members.items()},
    }
    if is_named_tuple(kind):
        defaults = [keep(each, f"a default of {name}") for each in kind.__new__.__defaults__ or ()]
        if not defaults and members.keys() <= {"__match_args__"}:
            return collections.namedtuple, (name, kind._fields)
        return local_tuple_class, (name, kind._fields, defaults), state, None, None, fill_class
    state["is_totally_ordered"] = any(
        getattr(vars(kind).get(each), "__module__", None) == "functools"
        for each in ("__lt__", "__le__", "__gt__", "__ge__")
    )
    if options := vars(kind).get("__dataclass_params__"):
        state["options"] = {each: getattr(options, each) for each in DATACLASS_OPTIONS}
        inherited = [field for base in kind.__mro__[1:] for field in fields_of(base)]
        own = [field for field in fields_of(kind) if field not in inherited]
        state["fields"] = [
            (
                field.name,
                field._field_type.name == "_FIELD_INITVAR",
                {
                    option: keep(part, f"{name}.{field.name}")
                    for option, part in _options_of(field).items()
                    if id(part) not in absent
                },
            )
            for field in own
        ]
    bases = [b for b in kind.__bases__ if (b.__module__, b.__name__) not in _INERT_BASES]
    names = {each: vars(kind)[each] for each in ("__slots__", "__doc__") if each in vars(kind)}
    maker = meta if is_of_the_job(meta) else issubclass(meta, abc.ABCMeta)
    return local_class, (name, bases, names, maker), state, None, None, fill_class


def _options_of(field: Any) -> dict[str, Any]:
    return {name: getattr(field, name) for name in FIELD_OPTIONS} | {"metadata": {**field.metadata}}
