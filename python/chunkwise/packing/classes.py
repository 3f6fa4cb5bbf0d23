"""Writes a class statement from the class as it is now.

Only methods that are still those of the class's body keep their source. The statement has what
Python needs to make the class: bases, slots, fields and an enum's members. The packer assigns all
else afterwards, so nothing that the analyst wrote in the body, and no decorator, runs again.
"""

import abc
import ast
import collections
import dataclasses
import dis
import enum
import functools
import inspect
import keyword
import typing
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from types import FunctionType
from typing import Any

from ..errors import Refused
from .scopes import UNDEFINED, Scope
from .sources import Definition, find_function
from .support.members import (
    DATACLASS_OPTIONS,
    FIELD_OPTIONS,
    fields_of,
    is_generated,
    is_named_tuple,
    members_of,
)
from .values import Verbatim, import_expression, is_literal, is_standard

_DECORATORS = {
    "property": property,
    "classmethod": classmethod,
    "staticmethod": staticmethod,
    "cached_property": functools.cached_property,
    "abstractmethod": abc.abstractmethod,
}
_LIBRARIES = {"abc": abc, "functools": functools}
_PARTS: dict[Any, dict[str, str]] = {
    property: {"fget": "property", "fset": "setter", "fdel": "deleter"},
    classmethod: {"__func__": "classmethod"},
    staticmethod: {"__func__": "staticmethod"},
    functools.cached_property: {"func": "cached_property"},
}
_WRAPPED_BY_PYTHON = "__new__", "__init_subclass__", "__class_getitem__"
_PLAIN_FIELD = dataclasses.field(kw_only=False)


@dataclass(frozen=True)
class Method:
    member: str
    part: str  # The attribute of the member that holds the function, such as fget; or empty.
    function: FunctionType
    definition: Definition


def _last_name(node: ast.expr) -> str:
    return str(getattr(node, "id", None) or getattr(node, "attr", ""))


def has_own_slots(kind: type) -> bool:
    """Whether it is a dataclass whose slots are just its fields."""
    names = {"__weakref__", *(field.name for field in fields_of(kind))}
    slots = vars(kind).get("__slots__")
    return "__dataclass_fields__" in vars(kind) and type(slots) is tuple and names >= set(slots)


def _written_as(kind: type, name: str, member: Any) -> list[Method]:
    """The definitions in the class's body that make this member. Empty if it came otherwise."""
    methods = []
    for part, decorator in _PARTS.get(type(member), {"": ""}).items():
        function = getattr(member, part) if part else member
        if function is None and part:
            continue
        if not isinstance(function, FunctionType):
            return []
        code = function.__code__
        written = code.co_qualname.split(".")[-2:]
        if written != [kind.__name__, name.removeprefix(f"_{kind.__name__}")]:
            return []
        if "__class__" in code.co_freevars:
            if has_own_slots(kind) or not Scope({}, [function]).means("__class__", kind):
                return []
        definition = find_function(function)
        node = definition.node
        if definition.owner is None or node not in definition.owner.body:
            return []
        wanted = [decorator] * bool(decorator)
        wanted += ["abstractmethod"] * ("__isabstractmethod__" in vars(function))
        found = list(map(_last_name, getattr(node, "decorator_list")))
        if found != wanted and (found or name not in _WRAPPED_BY_PYTHON):
            return []
        methods.append(Method(name, part, function, definition))
    return methods


def _decorators_hold(method: Method, scope: Scope) -> bool:
    """Whether their names still mean the standard ones, or can be made to."""
    for node in getattr(method.definition.node, "decorator_list"):
        name = _last_name(node.value if isinstance(node, ast.Attribute) else node)
        if _last_name(node) in ("setter", "deleter") and name == method.function.__code__.co_name:
            continue
        meant = _DECORATORS.get(name) or _LIBRARIES.get(name)
        if meant and scope.means(name, UNDEFINED):  # As when a function imported it.
            scope.extra[name] = meant
        if not meant or not scope.means(name, meant):
            return False
        scope.early.append(name)
    return True


def kept_methods(kind: type, is_sent: Callable[[Any], bool]) -> tuple[list[Method], Scope | None]:
    """The methods that go in the class statement, all from one body, and their scope."""
    groups = [_written_as(kind, *member) for member in members_of(kind).items()]
    groups = [g for g in groups if g and not any(is_sent(method.function) for method in g)]
    if not groups:
        return [], None
    first = groups[0][0]
    functions = [method.function for group in groups for method in group]
    scope = Scope(first.function.__globals__, functions)

    def belongs(method: Method) -> bool:
        own = Scope(method.function.__globals__, [method.function])
        return (
            method.definition.owner is first.definition.owner
            and own.namespace is scope.namespace
            and all(_identity(own, name) == _identity(scope, name) for name in own.outer_names)
            and _decorators_hold(method, scope)
        )

    return [method for group in groups if all(map(belongs, group)) for method in group], scope


def _identity(scope: Scope, name: str) -> Any:
    return getattr(scope.look_up(name), "identity", None)


def hooks_for(kind: type) -> list[tuple[type, str]]:
    """The analyst's methods that Python calls when it makes such a class."""
    hooks = [(base, "__init_subclass__") for base in kind.__mro__[1:]]
    hooks += [(base, "__init__") for base in kind.__mro__[1:] if issubclass(base, enum.Enum)]
    if members_to_fill(kind):
        hooks += [(base, "__init__") for base in vars(kind)["_member_type_"].__mro__]
    for meta in inspect.getmro(type(kind)):
        hooks += [(meta, name) for name in ("__new__", "__init__", "__prepare__", "__setattr__")]
    return [(o, name) for o, name in hooks if name in vars(o) and not is_standard(o.__module__)]


class Outline:
    """All of the class statement but its methods. `early` gives a name or literal for a value."""

    def __init__(self, kind: Any, kept: set[str], early: Callable[[Any], str]) -> None:
        self._kind = kind
        self._early = early
        # The members that are left to assign.
        self.rest = {n: v for n, v in members_of(kind).items() if n not in kept}
        self.arguments = ", ".join(self._arguments())
        self.statements = "; ".join(["'.'", *self._statements()])  # Saves making a docstring.

    def finishers(self) -> Iterator[tuple[Verbatim, bool]]:
        """The decorators to apply, each with whether it makes a new class."""
        kind = self._kind
        if params := vars(kind).get("__dataclass_params__"):
            options = {name: getattr(params, name) for name in DATACLASS_OPTIONS}
            if slots := has_own_slots(kind):
                options.update(slots=True, weakref_slot="__weakref__" in kind.__slots__)
            options["match_args"] = "__match_args__" in vars(kind)
            listed = ", ".join(f"{name}={value!r}" for name, value in options.items())
            yield Verbatim(f"{import_expression('dataclasses')}.dataclass({listed})"), slots
        codes = [m.__code__ for m in vars(kind).values() if isinstance(m, FunctionType)]
        if any(code.co_filename == functools.wraps.__code__.co_filename for code in codes):
            if any("_from_" in code.co_name for code in codes):
                yield Verbatim(f"{import_expression('functools')}.total_ordering"), False

    def _arguments(self) -> Iterator[str]:
        kind, typed = self._kind, import_expression("typing")
        if is_named_tuple(kind) or typing.is_typeddict(kind):
            yield self._early(typing.NamedTuple if is_named_tuple(kind) else typing.TypedDict)
        for base in kind.__bases__:
            if base is typing.Generic:  # Its parameters are assigned later.
                yield self._early(Verbatim(f"{typed}.Generic[{typed}.TypeVar('T')]"))
            elif base is not object and not (is_named_tuple(kind) or typing.is_typeddict(kind)):
                yield self._early(base)
        if type(kind) not in map(type, kind.__bases__) and not typing.is_typeddict(kind):
            yield f"metaclass={self._early(type(kind))}"
        if issubclass(kind, enum.Flag) and kind._boundary_ is not kind.__bases__[-1]._boundary_:
            yield f"boundary={self._early(kind._boundary_)}"

    def _statements(self) -> Iterator[str]:
        kind = self._kind
        if issubclass(kind, enum.Enum):
            for name, member in kind.__members__.items():
                value = member._value_
                given = _arguments_of(value) if _is_made_by_mix_in(member) else value
                if given is not value and not given:
                    yield f"{name} = {self._early(object)}.__new__({self._early(type(value))})"
                else:
                    yield self._assignment(name, given)
            return
        if is_named_tuple(kind):
            defaults = dict(zip(reversed(kind._fields), reversed(kind.__new__.__defaults__ or ())))
            for name in kind._fields:
                default = f" = {self._early(defaults[name])}" if name in defaults else ""
                yield f"{name}: {self._early(object)}{default}"
            if self.rest.get("__match_args__") == kind._fields:
                del self.rest["__match_args__"]
            return
        if "__slots__" in vars(kind) and not has_own_slots(kind):
            yield self._assignment("__slots__", kind.__slots__)
        yield from self._fields()
        fields = {field.name for field in fields_of(kind)}
        for name, value in list(self.rest.items()) if not typing.is_typeddict(kind) else ():
            if is_literal(value) and name not in fields and not name.startswith("_"):
                yield self._assignment(name, self.rest.pop(name))

    def _assignment(self, name: str, value: Any) -> str:
        if name.isidentifier() and not keyword.iskeyword(name):
            return f"{name} = {self._early(value)}"
        return f"{self._early(Verbatim('locals'))}()[{name!r}] = {self._early(value)}"

    def _fields(self) -> Iterator[str]:
        kind = self._kind
        inherited = [field for base in kind.__mro__[1:] for field in fields_of(base)]
        for field in fields_of(kind):
            if any(field is other for other in inherited):
                continue
            is_argument = field._field_type.name == "_FIELD_INITVAR"
            text = f"{field.name}: {self._early(dataclasses.InitVar if is_argument else object)}"
            is_plain = not field.metadata and all(
                getattr(field, option) is getattr(_PLAIN_FIELD, option)
                for option in FIELD_OPTIONS[1:]
            )
            if is_plain and is_literal(field.default):
                text += f" = {self._early(field.default)}"
            elif not is_plain or field.default is not dataclasses.MISSING or _inherits(kind, field):
                text += f" = {self._early(field)}"
            if self.rest.get(field.name, self) is field.default:
                del self.rest[field.name]
            yield text
        if "__post_init__" in self.rest and is_generated(vars(kind).get("__init__")):
            if "__post_init__" in kind.__init__.__code__.co_names:
                yield "__post_init__ = None"


def _is_made_by_mix_in(member: Any) -> bool:
    """Whether its value is an object that Python made from what the enum's statement says."""
    mix_in: Any = type(member._value_)
    made = mix_in is type(member)._member_type_ and mix_in.__new__ is object.__new__
    return (
        made
        and isinstance(mix_in.__init__, FunctionType)
        and mix_in.__init__.__code__.co_argcount > 1
    )


def _arguments_of(value: Any) -> tuple[Any, ...]:
    """What makes the value of an enum's member again. Empty if its `__init__` does more than store
    them, so that the value must be made without it and then filled."""
    mix_in: Any = type(value)
    code = mix_in.__init__.__code__
    names = code.co_varnames[1 : code.co_argcount]
    if is_generated(mix_in.__init__):
        fields = tuple(field.name for field in fields_of(mix_in))
        stores = names == fields and not hasattr(mix_in, "__post_init__")
    else:
        storing = "LOAD_CONST", "LOAD_FAST", "RESUME", "RETURN", "STORE_ATTR", "SWAP"
        stores = all(step.opname.startswith(storing) for step in dis.get_instructions(code))
    if stores and all(hasattr(value, name) for name in names):
        return tuple(getattr(value, name) for name in names)
    # Python compares and hashes each value as it makes the enum.
    is_plain = (mix_in.__eq__, mix_in.__hash__) == (object.__eq__, object.__hash__)
    if not is_plain or hasattr(mix_in, "__slots__"):
        raise Refused(
            f"its members are made by the __init__ of {mix_in.__name__}, and what that was given "
            "is not kept; put __init__ in the enum itself"
        )
    return ()


def members_to_fill(kind: type) -> list[Any]:
    members = kind.__members__.values() if issubclass(kind, enum.Enum) else ()
    return [m for m in members if _is_made_by_mix_in(m) and not _arguments_of(m._value_)]


def methods_over_mix_in(kind: type) -> list[str]:
    """Those that Python copies from the base enum, unless the mix-in's `__init__` is held back."""
    names = ("__format__", "__reduce_ex__", "__repr__", "__str__") if members_to_fill(kind) else ()
    return [name for name in names if vars(kind).get(name) is getattr(kind.__bases__[-1], name)]


def _inherits(kind: type, field: Any) -> bool:
    return any(hasattr(base, field.name) for base in kind.__bases__)


def renamed_tuple(kind: Any) -> Any | None:
    """What makes a named tuple whose fields no class statement could declare."""
    if not is_named_tuple(kind) or not any(name.startswith("_") for name in kind._fields):
        return None
    options = {"defaults": kind.__new__.__defaults__, "rename": True, "module": kind.__module__}
    return functools.partial(collections.namedtuple, kind.__name__, kind._fields, **options)
