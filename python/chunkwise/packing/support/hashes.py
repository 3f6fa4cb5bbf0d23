"""An object may keep its hash in an attribute. That of a text, for one, differs between processes,
so the number cannot travel. The other side works it out again, in a way that is first shown to give
this side's number: from the attributes, or by a constructor that can change nothing else."""

import contextlib
import datetime
import dis
import enum
import functools
import inspect
import itertools
import numbers
import sys
import types
from collections.abc import Iterable, Iterator
from typing import Any

from .members import is_generated, set_state, state_of

# An attribute, a tuple of them, or the number of a way to find the constructor's arguments.
HashSource = str | tuple[str, ...] | int
_SMALL_BITS = 32  # The hash of a text has more, all but once in 2 ** 31.
_MOST_SOURCES = 200  # A large id is tried against all of them.
_OF_TEXTS = frozenset("__class__ __name__ __qualname__ bytes chr format hex repr str type".split())
_SETTERS = frozenset(["__dict__", "__setattr__", "setattr", "vars"])
_WITHOUT_EFFECTS = frozenset(
    """TypeError ValueError abs all any bool bytes enumerate float frozenset hash int isinstance len
    list map max min object ord range repr round set sorted str sum super tuple zip""".split()
)


def _functions_among(members: Iterable[Any]) -> Iterator[Any]:
    for member in members:
        for part in "func", "fget", "__func__", "__wrapped__":
            is_holder = type(member).__module__ in ("builtins", "functools")
            if is_holder and not issubclass(type(member), type | types.ModuleType):
                member = getattr(member, part, member)
        if issubclass(type(member), types.FunctionType):
            yield member


def _meanings(kind: type, function: Any) -> list[Any]:
    """What its names may stand for, as a method of that class."""
    names = _names_of(function.__code__)
    scopes = [function.__globals__, *map(vars, kind.__mro__)]
    found = [scope[name] for scope in scopes for name in names if name in scope]
    for cell in function.__closure__ or ():
        with contextlib.suppress(ValueError):
            found.append(cell.cell_contents)
    modules = [vars(each) for each in found if issubclass(type(each), types.ModuleType)]
    return found + [scope[name] for scope in modules for name in names if name in scope]


def _is_installed(function: Any) -> bool:
    package = str(function.__globals__.get("__name__")).partition(".")[0]
    return package in sys.stdlib_module_names or "-packages/" in function.__code__.co_filename


def _reached(kind: type, members: Iterable[Any]) -> list[Any]:
    found = list(_functions_among(members))
    for function in found:  # It grows meanwhile.
        home = function.__globals__
        called = {*_functions_among(_meanings(kind, function))}.difference(found)
        found += [each for each in called if each.__globals__ is home or not _is_installed(each)]
    return found


def _methods(kind: type, *names: str) -> list[Any]:
    return [vars(base)[name] for base in kind.__mro__ for name in names if name in vars(base)]


def _codes_in(code: types.CodeType) -> Iterator[types.CodeType]:
    yield code
    for inner in filter(inspect.iscode, code.co_consts):
        yield from _codes_in(inner)


def _names_of(code: types.CodeType) -> set[str]:
    return {name for each in _codes_in(code) for name in each.co_names}


def _names_in(functions: Iterable[Any]) -> set[str]:
    return {name for function in functions for name in _names_of(function.__code__)}


def _texts_in(functions: Iterable[Any]) -> set[str]:
    """The constants that are no sentences."""
    found = [each for f in functions for code in _codes_in(f.__code__) for each in code.co_consts]
    for each in found:  # It grows meanwhile.
        found += each if type(each) in (tuple, frozenset) else ()
    texts = (repr(each) if type(each) is bytes else each for each in found)
    return {each for each in texts if type(each) is str and " " not in each.strip()}


def _hashing_names(function: Any) -> set[str]:
    """Those by which it asks Python for a hash. The analyst may have a `hash` of their own."""
    names = _names_of(function.__code__)
    steps = (step for code in _codes_in(function.__code__) for step in dis.get_instructions(code))
    is_built_in = "hash" in names and (
        "builtins" in names
        or inspect.isbuiltin(function.__globals__.get("hash", len))
        and any((step.opname, step.argval) == ("LOAD_GLOBAL", "hash") for step in steps)
    )
    return names & {"__hash__", "hash" * is_built_in}


def _depths_after(steps: list[Any]) -> list[int]:
    """Of the stack. They are right only relative to others in the same expression."""
    depths, depth, at_targets = [], 0, dict[int, int]()
    for step in steps:
        depth = at_targets.get(step.offset, depth)
        if step.opcode in dis.hasjrel:
            at_targets[step.argval] = depth + dis.stack_effect(step.opcode, step.arg, jump=True)
        depths.append(depth := depth + dis.stack_effect(step.opcode, step.arg, jump=False))
    return depths


def _argument_of(function: Any, steps: list[Any], call: int, first: int, below: int) -> int | str:
    """The number or keyword of the argument that takes what a step has loaded, or else "*".
    The step may have put it `below` another value."""
    if steps[call].opname not in ("CALL", "CALL_KW"):
        return "*"
    depths, last, keywords = (
        _depths_after(steps),
        call - (steps[call - 1].opname == "PRECALL"),
        (),
    )
    if steps[call].opname == "CALL_KW" or steps[last - 1].opname == "KW_NAMES":
        keywords = function.__code__.co_consts[steps[last := last - 1].arg]
    depths[first] -= below
    others = "JUMP", "NOP", "NOT_TAKEN", "POP"  # They leave no value of their own.
    tops = (depths[n] for n in range(first, last) if not steps[n].opname.startswith(others))
    number = min((top - depths[call] - 2 for top in tops if top >= depths[call] + 2), default=-1)
    places = [*range(steps[call].arg - len(keywords)), *keywords]
    return places[number] if 0 <= number < len(places) else "*"


def _given_a_hash(kind: type, function: Any) -> set[str]:
    """The attributes in which it may store a hash, and the globals to which it may pass one, also
    with the argument, as "Key 0". A value is worked out before its target is stored, and stands
    after it in the source."""
    if not (askers := set(filter(_hashing_names, reached := _reached(kind, [function])))):
        return set()
    helpers = {f.__name__ for f in reached if not askers.isdisjoint(_reached(kind, [f]))}
    hashing = helpers | _hashing_names(function)
    has_member = "hash" in helpers or "builtins" in function.__code__.co_names
    sets_by_text = not _SETTERS.isdisjoint(function.__code__.co_names)
    found, variables = {function.__name__}, set[str]()  # It may be a cached property.
    hashes: dict[Any, list[tuple[int, int]]] = {}  # Where each stands, and how it is loaded.
    others: list[tuple[Any, str]] = []
    for number, step in enumerate(steps := list(dis.get_instructions(function))):
        operation, given = step.opname, step.argval
        line, last_line, column, last_column = (n or 0 for n in step.positions or [0] * 4)
        start, end = (line, column), (last_line, last_column)
        if operation == "KW_NAMES":
            given = function.__code__.co_consts[step.arg]
        given = tuple(_names_of(given)) if inspect.iscode(given) else given
        names = [name for name in (given if type(given) is tuple else [given]) if type(name) is str]
        is_variable = "FAST" in operation or "DEREF" in operation
        later = [place for place in hashes if place >= start]
        if operation.startswith("STORE") and names:
            (variables if is_variable else found).update(names[: bool(later)])
            names, start = names[1:], (line, sys.maxsize)  # It may load one further on.
        elif operation.startswith("CALL") or operation == "STORE_SUBSCR":
            if inside := [place for place in later if place <= end or "STORE" in operation]:
                found.update(name for place, name in others if start <= place <= max(inside))
                found.update(
                    f"{name} {_argument_of(function, steps, number, *load)}"
                    for place, name in others
                    if place == start
                    for each in inside
                    for load in hashes[each]
                )
        is_text = operation in ("LOAD_CONST", "KW_NAMES") and not inspect.iscode(step.argval)
        is_attribute = (
            operation.endswith(("ATTR", "METHOD")) and names == ["hash"] and not has_member
        )
        if not (
            is_text or is_attribute or (variables if is_variable else hashing).isdisjoint(names)
        ):
            belows = [n for n, name in enumerate(names[::-1]) if is_variable and name in variables]
            hashes[start] = [(number, below) for below in belows or [0]]
        elif operation == "LOAD_GLOBAL" or "cls" in names or is_text and sets_by_text:
            others += [(start, kind.__name__ if name == "cls" else name) for name in names]
    return found


class _Hashing:
    """What a class's code says about its objects' hashes."""

    def __init__(self, kind: type) -> None:
        members = [member for base in kind.__mro__ for member in vars(base).values()]
        written = (each for each in _functions_among(members) if not is_generated(each))
        readers = _reached(kind, [kind.__hash__])
        self.read = _names_in(readers) | _texts_in(readers)
        self.compared = _names_in(_reached(kind, [kind.__eq__]))
        given = {each: _given_a_hash(kind, each) for each in written}
        self.given = {name for names in given.values() for name in names}
        self.kept = {n for n in self.read & self.given if not callable(getattr(kind, n, None))}
        givers = _reached(kind, (each for each in given if given[each] & self.kept))
        self.texts = _texts_in(givers) | _names_in(givers) & _OF_TEXTS
        self.texts |= {v for each in givers for v in _meanings(kind, each) if type(v) is str}
        steps = {(step.opname, step.argval) for step in dis.get_instructions(kind.__hash__)}
        self.may_keep = bool(self.kept) or ("LOAD_GLOBAL", "hash") not in steps
        makers = _methods(kind, "__new__", "__init__", "__post_init__", "__setattr__", "__hash__")
        self.can_remake = (
            bool(self.kept)
            and not _methods(kind, "__del__", "__getattr__")
            and all(_has_no_effects(kind, each) for each in _reached(kind, makers))
        )


_hashings: dict[int, tuple[_Hashing, type]] = {}  # By the class's id, for one job.
forget_hashing = _hashings.clear


def _hashing_of(kind: type) -> _Hashing:
    return (_hashings.get(id(kind)) or _hashings.setdefault(id(kind), (_Hashing(kind), kind)))[0]


def _is_unchangeable(part: Any) -> bool:
    if type(part) in (tuple, frozenset):
        return all(map(_is_unchangeable, part))
    plain: Any = str | bytes | numbers.Number | datetime.date | datetime.timedelta | None
    is_built_in = type(part).__module__ in ("builtins", "datetime", "decimal")
    return isinstance(part, enum.Enum) or is_built_in and isinstance(part, plain)


def _has_no_effects(kind: type, function: Any) -> bool:
    """Whether it can reach nothing that changes, if its arguments cannot."""
    if is_generated(function):
        cells = zip(function.__code__.co_freevars, function.__closure__ or ())
        return not any("_dflt_" in name and callable(cell.cell_contents) for name, cell in cells)
    slots = types.GetSetDescriptorType, types.MemberDescriptorType
    harmless = types.FunctionType, types.WrapperDescriptorType, *slots
    for each in _meanings(kind, function):
        is_maker = any(each is other for other in (*kind.__mro__, *_methods(kind, "__new__")))
        if not (is_maker or type(each) in harmless or _is_unchangeable(each)):
            return False
        if inspect.isfunction(each) and _is_installed(each):
            return False
    for code in _codes_in(function.__code__):
        for last, step in itertools.pairwise(dis.get_instructions(code)):
            name, owner = step.argval, last.argrepr.rpartition(" ")[2]
            if step.opname in ("STORE_GLOBAL", "DELETE_GLOBAL", "IMPORT_NAME", "STORE_DEREF"):
                return False
            if step.opname.endswith("E_ATTR") and ("FAST" not in last.opname or owner == "cls"):
                return False
            if step.opname == "LOAD_GLOBAL" and name.isidentifier():
                if name not in _WITHOUT_EFFECTS and name not in function.__globals__:
                    return False
            if last.argval == "__class__" and last.opname in ("LOAD_ATTR", "LOAD_METHOD"):
                if name not in ("__name__", "__qualname__"):
                    return False
    return True


def hashed_attributes(kind: type) -> set[str]:
    """Those in which its own methods keep a hash that `__hash__` reads."""
    return _hashing_of(kind).kept if inspect.isfunction(kind.__hash__) else set()


def keeps_hash(kind: type) -> bool:
    """Whether its objects may hold their hash, and not work it out each time."""
    return inspect.isfunction(kind.__hash__) and _hashing_of(kind).may_keep


def _hash_sources(names: list[str]) -> Iterator[HashSource]:
    yield from names
    yield tuple(names[:-1])
    for choose in itertools.combinations, itertools.permutations:
        for count in range(1, len(names) + 1):
            yield from choose(names, count)


def _maker_of(kind: Any) -> tuple[Any, tuple[str, ...]]:
    """With its parameters."""
    maker = kind.__init__ if inspect.isfunction(kind.__init__) else kind.__new__
    code = getattr(maker, "__code__", None)
    return maker, code.co_varnames[1 : code.co_argcount] if code else ()


def _remade_state(value: Any, state: dict[str, Any], way: int) -> dict[str, Any]:
    """That of a new object, from the items, the attributes' names or their order."""
    kind = type(value)
    maker, wanted = _maker_of(kind)
    others = {n.lstrip("_"): part for n, part in state.items() if n not in hashed_attributes(kind)}
    if way == 0:
        arguments = tuple(others[name] for name in wanted)
    elif way == 1:
        arguments = tuple(others.values())[: len(wanted)]
    else:
        arguments = (str.__str__(value),) if isinstance(value, str) else (*tuple.__iter__(value),)
    if not _is_unchangeable(arguments):
        raise TypeError("the constructor could change them")
    made = kind.__new__(kind, *arguments)
    if maker is kind.__init__:
        maker(made, *arguments)
    hash(made)  # It may be kept only now.
    return dict(state_of(made))


def _hash_from(value: Any, state: dict[str, Any], name: str, source: HashSource) -> Any:
    if isinstance(source, int):
        return _remade_state(value, state, source)[name]
    parts = {**state, "__class__": type(value)}
    return hash(parts[source] if isinstance(source, str) else tuple(parts[n] for n in source))


def kept_hashes(value: Any) -> dict[str, HashSource]:
    """The attributes that hold a hash which can be worked out again."""
    if not keeps_hash(type(value)):
        return {}
    hashing, state, found = _hashing_of(type(value)), dict(state_of(value)), {}
    whole = [name for name, part in state.items() if type(part) is int]
    for name in [name for name in whole if name in hashing.read] or whole:
        sources: Iterable[HashSource] = range(3 * (hashing.can_remake and name in hashing.kept))
        if state[name].bit_length() > _SMALL_BITS:
            others = [n for n in state if n not in whole or state[n] != state[name]]
            direct = itertools.islice(_hash_sources([*others, "__class__"]), _MOST_SOURCES)
            sources = itertools.chain(direct, sources)
        for source in sources:
            with contextlib.suppress(Exception):
                if _hash_from(value, state, name, source) == state[name]:
                    found[name] = source
                    break
    return found


def _is_numeric(part: Any) -> bool:
    if isinstance(part, tuple | list | frozenset | set):
        return all(map(_is_numeric, part))
    return part is None or isinstance(part, numbers.Number)


class LostHashes:
    """Finds objects that keep a hash which may be a text's, and cannot be worked out again."""

    def __init__(self, definitions: list[Any]) -> None:
        self._definitions = definitions
        self._given_no_hash: Any = functools.cache(self._parameters_without_hash)

    @functools.cached_property
    def _given(self) -> set[str]:
        return {n for f in _functions_among(self._definitions) for n in _given_a_hash(object, f)}

    def _parameters_without_hash(self, kind: type) -> set[str]:
        """The constructor's parameters, if the hashes are all seen to go to others."""
        places = {name.partition(f"{kind.__name__} ")[2] for name in self._given} - {""}
        listed = enumerate(_maker_of(kind)[1]) if places and "*" not in places else ()
        return {name for number, name in listed if places.isdisjoint((str(number), name))}

    def is_among_items(self, value: Any) -> bool:
        """For a tuple, which cannot be given another."""
        if not isinstance(value, tuple) or not keeps_hash(kind := type(value)):
            return False
        items = list(tuple.__iter__(value))
        plain = self._given_no_hash(kind)
        fields = itertools.zip_longest(getattr(kind, "_fields", ()), items)
        whole = [each for name, each in fields if type(each) is int and name not in plain]
        large = [each for each in whole if each.bit_length() > _SMALL_BITS]
        if not large or _is_numeric(items) or value.__hash__() not in large:
            return False
        return "__new__" in _hashing_of(kind).given or kind.__name__ in self._given

    def attributes_of(self, value: Any) -> list[str]:
        if not keeps_hash(kind := type(value)):
            return []
        hashing, state = _hashing_of(kind), dict(state_of(value))
        whole = {name: part for name, part in state.items() if type(part) is int}
        held = [value] if isinstance(value, str | bytes | tuple | frozenset | dict | list) else []
        has_none = any(part is None for part in state.values())  # Its hash may be its address.
        is_large = any(whole[n].bit_length() > _SMALL_BITS for n in whole.keys() & hashing.kept)
        has_more = hashing.texts - state.keys() or has_none and is_large
        if not whole or not has_more and all(map(_is_numeric, [*state.values(), *held])):
            return []
        lost = whole.keys() & hashing.read
        if hashing.kept or kind.__name__ not in self._given:
            lost &= hashing.kept or self._given
        else:  # Some argument is a hash, but hardly the small number by which it is compared.
            lost -= {n for n in lost - self._given if n.lstrip("_") in self._given_no_hash(kind)}
            lost -= {n for n in lost & hashing.compared if whole[n].bit_length() <= _SMALL_BITS}
        # An id is its own hash everywhere.
        lost -= {a for a, b in itertools.permutations(whole, 2) if whole[a] == hash(whole[b])}
        return sorted(lost and lost - kept_hashes(value).keys())


def renew_hashes(value: Any, sources: dict[str, HashSource]) -> Any:
    for name, source in sources.items():
        set_state(value, [(name, _hash_from(value, dict(state_of(value)), name, source))])
    return value
