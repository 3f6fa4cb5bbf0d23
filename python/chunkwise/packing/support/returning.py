"""Says how each object of a result is pickled: by the row of its type (rows.py), or, for a class of
the job's, as its attributes and a base. Anything else refuses the result.

Some parts are not what the job was asked for, such as the methods of a local class or the error
that led to another. If one of those cannot come back, the client gets what refuses any use of it.
"""

import collections
import copy
import copyreg
import enum
import functools
import math
import operator
import struct
import sys
from collections.abc import Callable, Iterator
from types import CellType, CodeType, FunctionType, ModuleType, SimpleNamespace
from typing import Any, NamedTuple

from .crossing import PLAIN_CONTAINERS, ROOM, Crossing
from .hashes import LostHashes, keeps_hash
from .job_changes import JobChanges
from .local_definitions import (
    computes,
    fill_cell,
    fill_function,
    globals_named_by,
    is_constant,
    is_exported,
    is_of_the_job,
    local_cell,
    local_function,
    parameters_of,
    place_in,
    places_of_codes,
    recipe_of_class,
    stands_for_state,
    takes_no_arguments,
)
from .members import state_of
from .originals import is_individual
from .recipes import (
    LINKS,
    built_in_base,
    fill_as,
    has_own_hooks,
    has_own_new,
    is_open,
    mended_recipe,
    needs_mending,
    needs_recipe,
    own_recipe,
    whole_recipes,
)
from .rows import (
    NoRow,
    is_plain_class,
    is_returnable,
    own_pickle,
    recipe_of,
    row_of,
)

KEEPS_A_HASH = "keeps a hash that is another in the cluster; work it out in __hash__"
_ROOM_OF_VIEWS = 1 << 20
Way = Callable[[Any], Any]


class SentJob(NamedTuple):
    definitions: list[Any]
    names: list[str]  # Theirs, for the client.
    lost_hashes: LostHashes
    hashes_texts_alike: bool
    changes: JobChanges
    has_same_context: Callable[[], bool]  # Likewise, of Decimals.


def sent_definition() -> None:
    pass


def left_behind() -> None:
    pass


def view_alone() -> None:
    pass


class LeftBehind(NamedTuple):
    what: str
    role: str  # "error", "function" or "value".


class ChangedState(Exception):
    """The driver words it as a refusal."""


def _left_factory(function: Any) -> Any:
    """A function without arguments is most often a `defaultdict`'s, and may not be used again."""
    return functools.partial, (NotImplemented, function.__qualname__)


def _as_it_is(_value: Any) -> Any:
    return NotImplemented


def _way_when_bare(kind: type) -> Way:
    if not kind.__dictoffset__ or not is_open(kind):
        return _as_it_is
    # The function may be behind a guard, which holds its arguments too.
    count, probe = sys.getrefcount, SimpleNamespace()
    unshared = count(probe.__dict__)
    return lambda v: NotImplemented if count(v.__dict__) <= unshared else _with_shared_dict(v)


def _with_shared_dict(value: Any) -> Any:
    """Pickle would put the entries of its `__dict__` in a new one, which nothing else holds."""
    maker, arguments, parts, *rest = own_recipe(value, asks_hooks=False)
    if "is_own_dict" not in parts:
        parts = {**parts, "attributes": {}, "dict": value.__dict__}
    return maker, arguments, parts, *rest


def _of_ordered_dict(value: Any) -> Any:
    """After `move_to_end`, the methods of dict see another order."""
    if all(map(operator.is_, dict.keys(value), value)):
        return NotImplemented
    return type(value), (), ([*value], vars(value)), None, iter(dict.items(value)), fill_order


def fill_order(value: Any, state: tuple[list[Any], dict[str, Any]]) -> None:
    for key in state[0]:
        collections.OrderedDict.move_to_end(value, key)
    vars(value).update(state[1])


def id_of_nan(nan: float) -> bytes:
    """A container finds a NaN only as the same object. Pickle copies each float that it meets, but
    writes one object of bytes only once."""
    return b"" if nan is math.nan else struct.pack("d", nan)


def _is_standard_error(kind: type) -> bool:
    is_standard = str(kind.__module__).partition(".")[0] in sys.stdlib_module_names
    return issubclass(kind, BaseException) and is_standard and not is_of_the_job(kind)


def _carries(part: Any, number: int, depth: int = 7) -> bool:
    """A class's own recipe may leave its hash out."""
    if type(part) not in (tuple, list, dict) or depth == 0:
        return part is number
    held = part.values() if type(part) is dict else part
    return any(_carries(each, number, depth - 1) for each in held)


class Returner:
    """For one pickler. `of_driver` gives the recipe of what only the driver knows, such as a record
    or what the client has sent, or else None."""

    def __init__(self, of_driver: Way, sent: SentJob | None, has_source: bool) -> None:
        self.has_made_class = False
        self._of_driver, self._has_source = of_driver, has_source
        self._sent = sent or SentJob(
            [], [], LostHashes([]), False, JobChanges([], [], []), lambda: True
        )
        self._defined = dict(zip(map(id, self._sent.definitions), self._sent.names))
        self._ways: dict[type, Way] = {}
        self._crosses = Crossing(self._parts_of)
        self._changed: dict[int, str | None] = {}
        self._places: dict[int, Any] = {}

    def recipe(self, value: Any) -> Any:
        try:
            way = self._ways[type(value)]
        except KeyError:
            way = self._ways[type(value)] = self._way_for(type(value))
        return way(value)

    def forget(self) -> None:
        self._crosses.forget()

    def is_bare(self, kind: type) -> bool:
        """Whether the client may make its objects by `__new__`, and put in their `__dict__`."""
        if not is_plain_class(kind) or needs_recipe(kind) or self._computed_fields(kind):
            return False
        if self._is_local(kind) and (keeps_hash(kind) or has_own_new(kind)):
            return False
        has_slots = hasattr(kind, "__slots__") and not issubclass(kind, tuple)
        return not has_slots and not self._sent.lost_hashes.may_be_in(kind)

    def _way_for(self, kind: type) -> Way:
        if kind is LeftBehind:
            return lambda part: (left_behind, tuple(part))
        if (row := row_of(kind)) and row.returns:
            if kind.__name__.startswith(("dict_", "odict_")):
                return self._of_view
            if kind is collections.OrderedDict:
                return _of_ordered_dict
            way = recipe_of if row.take or row.extras else _as_it_is
            if not is_individual(kind):
                return way
        else:
            way = self._way_without_row(kind)
        if issubclass(kind, type) or kind is FunctionType or _is_named_routine(kind):
            return lambda value: self._of_changed(value) or self._of_driver(value) or way(value)
        return lambda value: self._of_driver(value) or way(value)

    def _of_changed(self, definition: Any) -> Any:
        """None unless it was sent, and the client's would not act as the job's does now."""
        if id(definition) not in self._defined:
            return None
        is_class, changes = isinstance(definition, type), self._sent.changes
        if id(definition) not in self._changed:
            found = changes.to_class(definition) if is_class else changes.to_function(definition)
            self._changed[id(definition)] = found
        if not (change := self._changed[id(definition)]):
            return None
        if type(definition) is FunctionType and not parameters_of(definition.__code__):
            return _left_factory(definition)
        raise ChangedState(
            f"{definition.__qualname__}, and the job may have changed {change} in its own copy of "
            "that; return the values themselves, or keep them in the attributes of an object"
        )

    def _way_without_row(self, kind: type) -> Way:
        if issubclass(kind, type):
            return self._of_class
        if kind is FunctionType:
            return self._of_function
        if kind is functools.partial:
            return self._of_partial
        if kind is CellType:
            return self._of_cell
        if kind.__module__ == __name__ or _is_named_routine(kind):
            return _as_it_is
        if kind.__module__ == "typing" and kind.__name__ == "_GenericAlias":
            # `Box[int]()` leaves one among the attributes of its box.
            return lambda alias: (left_behind, (repr(alias), "value"))
        is_own = id(kind) in self._defined or is_of_the_job(kind) or self._is_local(kind)
        if not is_own and not _is_standard_error(kind):
            return self._refuse
        if issubclass(kind, enum.Enum):
            return _as_it_is
        if self._is_local(kind) and is_open(kind):
            return _way_when_bare(kind) if self.is_bare(kind) else self._of_local_object
        way: Way = _as_it_is
        if needs_recipe(kind):
            way = own_recipe
        elif needs_mending(kind, self._sent.lost_hashes.may_be_in(kind)):
            way = mended_recipe
        if has_own_hooks(kind):
            way = whole_recipes(kind, way, lambda part: self._crosses(part, math.inf))
        if way is _as_it_is:
            return _way_when_bare(kind)
        return lambda value: self._checked(value, way(value))

    def _refuse(self, value: Any) -> Any:
        own_pickle(value)  # It has its own words for what nothing could copy, such as a lock.
        raise NoRow(f"a {type(value).__module__}.{type(value).__qualname__}")

    def _is_local(self, kind: type) -> bool:
        """Whether the client lacks the class."""
        if id(kind) in self._defined:
            return False
        if self._has_source and kind.__module__ == "job":
            return True
        is_made = "__dataclass_fields__" in vars(kind) or "_make" in vars(kind)
        if not (is_made or "<" in kind.__qualname__ or is_of_the_job(kind)) or is_exported(kind):
            return False
        return (is_made or is_of_the_job(kind)) and self._of_driver(kind) is None

    def _keep(self, part: Any, what: str, room: float = ROOM) -> Any:
        if self._crosses(part, room):
            return part
        if issubclass(type(part), BaseException):
            return LeftBehind(what, "error")
        is_function = callable(part) or type(part) is classmethod
        return LeftBehind(what, "function" if is_function else "value")

    def _parts_of(self, value: Any) -> Any:
        if type(value) in PLAIN_CONTAINERS:
            return [*value, *value.values()] if type(value) is dict else value
        recipe = self.recipe(value)
        if recipe is NotImplemented and (isinstance(value, type) or _is_routine(value)):
            if _can_name(value):
                return ()
            raise NoRow(value.__qualname__)
        recipe = own_pickle(value) if recipe is NotImplemented else recipe
        if isinstance(recipe, str):
            return ()
        maker, arguments, *rest = recipe[:5]
        if maker.__name__ == "package_value" and arguments[0] == "refusal":
            raise NoRow(arguments[1])
        if maker.__name__ == "partial":  # It is the factory that was just made.
            arguments = arguments[1:]
        kinds = [maker] * (maker is type(value) and is_of_the_job(maker))
        return [*kinds, *arguments, *(list(p) if isinstance(p, Iterator) else p for p in rest)]

    def _of_view(self, view: Any) -> Any:
        """The keys of a dict may be asked for because its values are large, or cannot come back."""
        method, (mapping,) = recipe_of(view)
        is_whole = method.__name__ == "items" and type(mapping) is dict
        if is_whole or self._crosses(mapping, _ROOM_OF_VIEWS):
            return method, (mapping,)
        return view_alone, (method.__objclass__, method.__name__, list(view))

    def _checked(self, value: Any, recipe: Any) -> Any:
        lost = self._sent.lost_hashes
        if not self._sent.hashes_texts_alike and keeps_hash(type(value)):
            numbers = lost.places_in(value).values()
            if any(_carries(recipe, each) for each in numbers) or lost.is_out_of_reach(value):
                raise TypeError(f"a {type(value).__name__} {KEEPS_A_HASH}")
        if issubclass(type(value), BaseException) and recipe[-1] is fill_as:
            self._keep_parts_of_error(recipe[2], type(value).__name__)
        return recipe

    def _keep_parts_of_error(self, parts: dict[str, Any], kind: str) -> None:
        """It is raised in any case, so one part that cannot come must not cost it the others."""
        fields = parts["fields"]
        for name in fields.keys() & {*LINKS, "obj"}:
            fields[name] = self._keep(fields[name], f"the {name} of a {kind}")
        keep = functools.partial(self._keep, room=math.inf)
        fields["args"] = tuple(keep(each, f"an argument of a {kind}") for each in fields["args"])
        if "slots" in parts:
            parts["slots"] = [(name, keep(v, f"{kind}.{name}")) for name, v in parts["slots"]]
        attributes = parts.get("attributes", {})
        if not all(self._crosses(each, math.inf) for each in attributes.values()):
            parts["attributes"] = {n: keep(v, f"{kind}.{n}") for n, v in attributes.items()}

    def _of_local_object(self, value: Any) -> Any:
        """The client's class may lack the methods that its hooks would need."""
        kind = type(value)
        maker, (_, arguments, _), parts, *rest = own_recipe(value, asks_hooks=False)
        if has_own_hooks(kind):
            keep = functools.partial(self._keep, what=f"a part of a {kind.__name__}", room=math.inf)
            parts["slots"] = [(name, keep(part)) for name, part in state_of(value)]
            parts.pop("attributes", None)
        parts["restored"] = [
            (name, getattr(value, name))
            for name in self._computed_fields(kind)
            if hasattr(value, name)
        ]
        if built_in_base(kind) is object:
            recipe = vars(copyreg)["_reconstructor"], (kind, object, None), parts, *rest
        else:
            recipe = maker, (kind, arguments, False), parts, *rest
        return self._checked(value, recipe)

    def _computed_fields(self, kind: type) -> list[str]:
        """Those of a local dataclass that come from code which the client lacks."""
        if not hasattr(kind, "__dataclass_fields__") or not self._is_local(kind):
            return []
        members = {n: m for base in kind.__mro__[-2::-1] for n, m in vars(base).items()}

        def is_lacking(name: str) -> bool:
            member = members.get(name)
            member = _getter_of(member) or member
            return type(member) is FunctionType and not self._has_code_for(member)

        gives_any = is_lacking("__getattr__")
        names = vars(kind).get("__dataclass_fields__") or members["__dataclass_fields__"]
        return [name for name in names if gives_any or is_lacking(name)]

    def _of_class(self, kind: type) -> Any:
        if id(kind) in self._defined:  # Pickle would look for it in a module of the library.
            return sent_definition, (kind.__module__, self._defined[id(kind)])
        if not self._is_local(kind):
            return NotImplemented
        self.has_made_class = True
        computed = [vars(kind).get(name) for name in self._computed_fields(kind)]
        return recipe_of_class(kind, [each for each in computed if _getter_of(each)], self._keep)

    def _of_partial(self, partial: Any) -> Any:
        """Only the factory that an earlier result had comes back."""
        is_copier = partial.func is copy.deepcopy and len(partial.args) == 1
        if not is_copier or partial.keywords not in ({}, {"memo": None}) or vars(partial):
            return self._refuse(partial)
        return functools.partial, (copy.deepcopy, *partial.args)

    def _of_cell(self, cell: Any) -> Any:
        try:
            return local_cell, (), [cell.cell_contents], None, None, fill_cell
        except ValueError:
            return local_cell, ()

    def _of_function(self, function: Any) -> Any:
        if function.__globals__ is globals():  # A recipe names it.
            return NotImplemented
        is_sent = not (self._has_source and function.__module__ == "job")
        if is_sent and (is_exported(function) or not is_of_the_job(function)):
            return NotImplemented
        is_closed = not function.__closure__ and all(map(_is_code, globals_named_by(function)))
        if is_closed and (recipe := self._as_constant(function)):
            return recipe  # A result stays fit for pickle.
        if self._has_code_for(function):
            definition = self._outer_definitions[id(function.__code__)]
            cells = dict(zip(function.__code__.co_freevars, function.__closure__ or ()))
            outer = definition.__module__, self._defined[id(definition)]
            arguments = outer, self._place_of(function.__code__), cells
            return (
                local_function,
                arguments,
                _members_of_function(function),
                None,
                None,
                fill_function,
            )
        if not takes_no_arguments(function):
            why = " in the job's Decimal context" * self._needs_jobs_context(function)
            name = function.__qualname__
            raise TypeError(f"it holds {name}, which the client could not run{why}")
        return self._as_constant(function) or _left_factory(function)

    @functools.cached_property
    def _outer_definitions(self) -> dict[int, Any]:
        return places_of_codes(self._sent.definitions)

    def _needs_jobs_context(self, function: Any) -> bool:
        return not self._sent.has_same_context() and computes(function.__code__)

    def _place_of(self, code: CodeType) -> Any:
        if id(code) not in self._places:
            definition = self._outer_definitions.get(id(code))
            self._places[id(code)] = definition and place_in(definition, code), code
        return self._places[id(code)][0]

    def _has_code_for(self, function: Any) -> bool:
        """Whether the client can make a function that does just the same."""
        if id(function) in self._defined:
            return True
        if not self._place_of(function.__code__) or self._needs_jobs_context(function):
            return False
        parts = *(function.__closure__ or ()), *_members_of_function(function).values()
        if not all(map(self._crosses, parts)):
            return False
        cells = [part for cell in function.__closure__ or () for part in self._parts_of(cell)[:1]]
        held = [part[0] for part in cells if part]
        if any(map(stands_for_state, [*globals_named_by(function), *held])):
            return False
        return not self._sent.changes.to_function(function, held)

    def _as_constant(self, function: Any) -> Any:
        """For a `defaultdict`'s factory: what gives a copy of one value, and takes no arguments."""
        if vars(function) or not is_constant(function):
            return None
        try:
            value = function()
        except MemoryError:
            raise
        except Exception:
            return None
        return (functools.partial, (copy.deepcopy, value)) if self._crosses(value) else None


def _getter_of(member: Any) -> Any:
    if isinstance(member, functools.cached_property):
        return member.func
    return member.fget if isinstance(member, property) else None


def _members_of_function(function: Any) -> dict[str, Any]:
    members = {"__defaults__": function.__defaults__, "__kwdefaults__": function.__kwdefaults__}
    if function.__qualname__ != function.__code__.co_qualname:  # As `functools.wraps` leaves it.
        members |= {n: getattr(function, n) for n in ("__name__", "__qualname__", "__doc__")}
    return {**members, **vars(function)}


def _is_named_routine(kind: type) -> bool:
    """Pickle writes such a function or method as a name, which the client checks."""
    names = "builtin_function_or_method builtin_method method method_descriptor _lru_cache_wrapper"
    return kind.__name__ in names.split()


def _is_routine(value: Any) -> bool:
    return type(value) is FunctionType or _is_named_routine(type(value))


def _is_code(value: Any) -> bool:
    return issubclass(type(value), type | ModuleType) or _is_routine(value)


def _can_name(value: Any) -> bool:
    """Whether the client would find this class or function by its name."""
    if is_of_the_job(value) or not isinstance(value, type):
        return is_of_the_job(value) and is_exported(value)
    return is_returnable(value.__module__, value.__name__) or _is_standard_error(value)
