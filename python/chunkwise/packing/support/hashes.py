"""An object may keep its hash in its state. That of a text, for one, differs between processes,
so the number cannot travel. The other side works it out again, in a way that is first shown to give
this side's number: from the attributes, or by a constructor that can change nothing else."""

import contextlib
import copy
import datetime
import dis
import enum
import functools
import inspect
import itertools
import numbers
import operator
import sys
import types
from collections.abc import Iterable, Iterator
from typing import Any

from .members import is_generated, set_state, state_of

# An attribute, a tuple of them, or the number of a way to find the constructor's arguments.
HashSource = str | tuple[str, ...] | int
HashPath = tuple[Any, ...]  # An attribute, and the keys that lead on through plain containers.
_DEEPEST_PATH = 3
_SMALL_BITS = 32  # The hash of a text has more, all but once in 2 ** 31.
_MOST_SOURCES = 200  # A large id is tried against all of them.
_OF_TEXTS = frozenset("__class__ __name__ __qualname__ bytes chr format hex repr str type".split())
_SETTERS = frozenset(["__dict__", "__setattr__", "setattr", "vars"])
_ITEM_SETTERS = frozenset("STORE_SUBSCR __setitem__ append setdefault update".split())
_WITHOUT_EFFECTS = frozenset(
    """TypeError ValueError abs all any bool bytes enumerate float frozenset hash int isinstance len
    list map max min object ord range repr round set sorted str sum super tuple zip""".split()
)


def _functions_among(members: Iterable[Any]) -> Iterator[Any]:
    for member in members:
        for part in "func", "fget", "__func__", "__wrapped__":
            is_holder = type(member).__module__ in ("builtins", "functools")
            if part == "__wrapped__" and issubclass(type(member), types.FunctionType):
                if part in vars(member) and not _is_installed(member):
                    yield member  # The analyst's decorator.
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


def _written_steps(code: types.CodeType) -> list[Any]:
    """Without the check that the driver puts around a variable whose attribute is set."""
    steps: list[Any] = []
    for step in dis.get_instructions(code):
        if step.opname == "CALL" and steps[1:] and steps[-2].argval == "<owner>":
            del steps[-2]
        elif step.opname not in ("PRECALL", "PUSH_NULL"):
            steps.append(step)
    return steps


def _steps_in(functions: Iterable[Any]) -> Iterator[Any]:
    codes = (code for function in functions for code in _codes_in(function.__code__))
    return (step for code in codes for step in _written_steps(code))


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
    steps = _steps_in([function])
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


def _attributes_hashed(functions: list[Any]) -> set[str] | None:
    """Those of `self` in the arguments of `hash`. None if these may have anything else."""
    found = set()
    for function in filter(_hashing_names, functions):
        own = function.__code__.co_varnames[:1]
        steps = [each for each in _steps_in([function]) if None not in each.positions]
        spans = [(each.positions[::2], each.positions[1::2], each) for each in steps]
        if not spans or "__hash__" in _hashing_names(function):
            return None
        for first in (start for start, _, each in spans if each.argval == "hash"):
            ends = [end for start, end, each in spans if start == first and each.opname == "CALL"]
            if not ends:
                return None
            for step in (each for start, _, each in spans if first < start < max(ends)):
                if step.opname in ("LOAD_ATTR", "LOAD_METHOD"):
                    found.add(step.argval)
                elif any(word in step.opname for word in ("FAST", "DEREF", "GLOBAL")):
                    if step.argval not in (*own, "tuple", "frozenset", "sorted"):
                        return None
        for step, after in itertools.pairwise(steps):
            if step.argval in own and not after.opname.endswith(("ATTR", "METHOD")):
                return None
    return found


class _Memo:
    """Where a `__hash__` that asks Python for a hash may store anything, and so keep that."""

    def __init__(self, kind: type, readers: list[Any]) -> None:
        self.attributes: set[str] = set()
        self.holders: set[str] = set()  # Attributes whose items it may set.
        self.tables: list[Any] = []  # Outside the object.
        self.computes_names = False
        for function in readers if any(map(_hashing_names, readers)) else ():
            steps, names = list(_steps_in([function])), _names_in([function])
            self.attributes |= {each.argval for each in steps if each.opname == "STORE_ATTR"}
            sets_items = bool(_ITEM_SETTERS & {*names, *(each.opname for each in steps)})
            if names & _SETTERS and (sets_items or names & {"setattr", "__setattr__"}):
                self.attributes |= _texts_in([function])
                self.computes_names = True
            if sets_items:
                self.holders |= names
                self.tables += [each for each in _meanings(kind, function) if type(each) is dict]

    def __bool__(self) -> bool:
        return bool(self.attributes or self.holders or self.computes_names)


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
        self.texts, names = _texts_in(givers), _names_in(givers)
        if "<callee>" in names:  # The driver's check of a call has its name as a text.
            self.texts = {each for each in self.texts if each.rpartition(".")[2] not in names}
        self.texts |= names & _OF_TEXTS
        self.texts |= {v for each in givers for v in _meanings(kind, each) if type(v) is str}
        self.hashed = _attributes_hashed(givers)
        self.memo = _Memo(kind, readers)
        self.named = _names_in(_functions_among(members))
        steps = {(step.opname, step.argval) for step in dis.get_instructions(kind.__hash__)}
        self.makes_own = bool(self.kept or self.memo)
        self.may_keep = self.makes_own or ("LOAD_GLOBAL", "hash") not in steps
        self.was_renewed = False
        makers = _methods(kind, "__new__", "__init__", "__post_init__", "__setattr__", "__hash__")
        self.can_remake = (
            self.makes_own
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


def _is_plain_data(part: Any) -> bool:
    if type(part) in (list, tuple, set, dict):
        return all(map(_is_plain_data, part.items() if type(part) is dict else part))
    return _is_unchangeable(part)


def _has_no_effects(kind: type, function: Any) -> bool:
    """Whether it can reach nothing that changes, if its arguments cannot."""
    if is_generated(function):
        cells = zip(function.__code__.co_freevars, function.__closure__ or ())
        return not any("_dflt_" in name and callable(cell.cell_contents) for name, cell in cells)
    slots = types.GetSetDescriptorType, types.MemberDescriptorType
    harmless = types.FunctionType, types.WrapperDescriptorType, *slots
    for each in _meanings(kind, function):
        is_maker = any(each is other for other in (*kind.__mro__, *_methods(kind, "__new__")))
        home = each.__self__ if issubclass(type(each), types.BuiltinFunctionType) else each
        is_math = issubclass(type(home), types.ModuleType) and home.__name__ == "math"
        if not (is_maker or is_math or type(each) in harmless or _is_unchangeable(each)):
            return False
        if inspect.isfunction(each) and _is_installed(each):
            return False
    allowed, names = _WITHOUT_EFFECTS, _names_of(function.__code__) | _texts_in([function])
    has_class = "__class__" in names or any(map(inspect.isclass, _meanings(kind, function)))
    if not has_class and function in _methods(kind, "__hash__"):
        allowed |= {"AttributeError", "KeyError", "getattr", "hasattr", "setattr", "vars"}
    for code in _codes_in(function.__code__):
        for last, step in itertools.pairwise(_written_steps(code)):
            name, owner = step.argval, last.argrepr.rpartition(" ")[2]
            if step.opname in ("STORE_GLOBAL", "DELETE_GLOBAL", "IMPORT_NAME", "STORE_DEREF"):
                return False
            if step.opname.endswith("E_ATTR") and ("FAST" not in last.opname or owner == "cls"):
                return False
            if step.opname == "LOAD_GLOBAL" and name.isidentifier():
                if name not in allowed and name not in function.__globals__:
                    return False
            if last.argval == "__class__" and last.opname in ("LOAD_ATTR", "LOAD_METHOD"):
                if name not in ("__name__", "__qualname__"):
                    return False
    return True


def keeps_hash(kind: type) -> bool:
    """Whether its objects may hold their hash, and not work it out each time."""
    return inspect.isfunction(kind.__hash__) and _hashing_of(kind).may_keep


def _numbers_in(part: Any, path: HashPath) -> Iterator[tuple[HashPath, int]]:
    if type(part) is int:
        yield path, part
    elif type(part) in (dict, list, tuple) and len(path) < _DEEPEST_PATH:
        for key, each in part.items() if type(part) is dict else enumerate(part):
            if type(key) in (str, int):
                yield from _numbers_in(each, (*path, key))


def pickles_its_hash(value: Any) -> bool:
    """Whether the state in its own recipe has the number that its `__hash__` gives."""

    def large_in(state: Any) -> set[int]:
        return {number for _, number in _numbers_in(state, ()) if number.bit_length() > _SMALL_BITS}

    with contextlib.suppress(Exception):  # Some objects of a hashable class are not.
        if large_in(dict(state_of(value))) and keeps_hash(type(value)):
            return value.__hash__() in large_in(value.__reduce_ex__(4)[2])
    return False


def _with_item(part: Any, path: HashPath, item: Any, in_place: bool) -> Any:
    if not path:
        return item
    if type(part) not in (dict, list, tuple):
        raise TypeError("a hash is kept only in a plain container")
    changed = list(part) if type(part) is tuple else part if in_place else part.copy()
    changed[path[0]] = _with_item(part[path[0]], path[1:], item, in_place) if path[1:] else item
    return tuple(changed) if type(part) is tuple else changed


def put_hash(value: Any, path: HashPath, number: Any) -> None:
    set_state(value, [(path[0], _with_item(dict(state_of(value)), path, number, True)[path[0]])])


def _own_hashes(value: Any) -> dict[HashPath, int]:
    """Those that its class has made. Where the code does not name the place, `__hash__` shows it
    by what it returns. It is asked only if there is a candidate, as it would fill an empty memo."""
    hashing, found, candidates = _hashing_of(type(value)), dict[HashPath, int](), []
    for name, part in state_of(value) if hashing.makes_own else ():
        if name in hashing.kept and type(part) is int:
            found[name,] = part
        elif (
            name in hashing.kept
            or name in hashing.memo.attributes
            or (name in hashing.memo.holders and type(part) in (dict, list))
            or (hashing.memo.computes_names and name not in hashing.named)
        ):
            candidates.append((part, (name,)))

    def held(bits: int) -> dict[HashPath, int]:
        entries = (entry for each in candidates for entry in _numbers_in(*each))
        return {path: number for path, number in entries if number.bit_length() > bits}

    if held(8):
        with contextlib.suppress(Exception):
            own = value.__hash__()
            shown = {path: number for path, number in held(8).items() if number == own}
            found |= shown or {p: n for p, n in held(_SMALL_BITS).items() if p[0] in hashing.kept}
    return found


def _hash_sources(names: list[Any]) -> Iterator[Any]:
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
    others = {n.lstrip("_"): part for n, part in state.items() if n not in _hashing_of(kind).kept}
    if way == 0:
        arguments = tuple(others[name] for name in wanted)
    elif way == 1:
        arguments = tuple(others.values())[: len(wanted)]
    else:
        arguments = (str.__str__(value),) if isinstance(value, str) else (*tuple.__iter__(value),)
    if not _is_plain_data(arguments):
        raise TypeError("the constructor could change them")
    arguments = copy.deepcopy(arguments)
    made = kind.__new__(kind, *arguments)
    if maker is kind.__init__:
        maker(made, *arguments)
    hash(made)  # It may be kept only now.
    return dict(state_of(made))


def _hashable_parts(value: Any, state: dict[str, Any]) -> dict[str, Any]:
    found = {}
    frozen: dict[type, Any] = {list: tuple, set: frozenset}
    for name, part in (*state.items(), ("__class__", type(value))):
        with contextlib.suppress(Exception):
            hash(part := frozen[type(part)](part) if type(part) in frozen else part)
            found[name] = part
    return found


def _hash_from(value: Any, state: dict[str, Any], path: HashPath, source: HashSource) -> Any:
    if isinstance(source, int):
        return dict(_numbers_in(_remade_state(value, state, source), ()))[path]
    names = (source,) if isinstance(source, str) else source
    parts = _hashable_parts(value, {name: state[name] for name in names if name in state})
    return hash(parts[source] if isinstance(source, str) else tuple(parts[n] for n in source))


def _source_among(value: Any, state: dict[str, Any], number: int) -> HashSource | None:
    others = {n: part for n, part in state.items() if type(part) is not int or part != number}
    parts = _hashable_parts(value, others)
    with contextlib.suppress(ValueError):
        tried = itertools.islice(_hash_sources(list(parts.values())), _MOST_SOURCES)
        place = operator.indexOf(map(hash, tried), number)
        source: HashSource = next(itertools.islice(_hash_sources(list(parts)), place, None))
        return source
    return None


def kept_hashes(value: Any) -> dict[HashPath, HashSource]:
    """The places that hold a hash which can be worked out again."""
    if not keeps_hash(type(value)):
        return {}
    hashing, state, found = _hashing_of(type(value)), dict(state_of(value)), {}
    own = _own_hashes(value)
    whole: dict[HashPath, int] = {(n,): part for n, part in state.items() if type(part) is int}
    read = {path: number for path, number in whole.items() if path[0] in hashing.read}
    for path, number in (read | own or whole).items():
        is_large = number.bit_length() > _SMALL_BITS
        if is_large and (source := _source_among(value, state, number)) is not None:
            found[path] = source
            continue
        for way in range(3 * (hashing.can_remake and path in own)):
            with contextlib.suppress(Exception):
                if _hash_from(value, state, path, way) == number:
                    found[path] = way
                    break
    return found


def state_without_hashes(value: Any) -> list[Any]:
    paths = _own_hashes(value) if _hashing_of(type(value)).kept else {}
    state = dict(state_of(value))
    for path in paths or kept_hashes(value):
        state = _with_item(state, path, "a hash", False)
    return list(state.items())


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

    @functools.cached_property
    def _has_hashes_to_give(self) -> bool:
        functions = (f for f in _functions_among(self._definitions) if f.__name__ != "__hash__")
        return any(
            _hashing_names(f) or any(each is hash for each in _meanings(object, f))
            for f in functions
        )

    def may_be_in(self, kind: type) -> bool:
        """Whether any kept hash may, in the job's objects. If not, they hash by ids."""
        if not keeps_hash(kind):
            return False
        hashing = _hashing_of(kind)
        return hashing.makes_own or hashing.was_renewed or self._has_hashes_to_give

    def _parameters_without_hash(self, kind: type) -> set[str]:
        """The constructor's parameters, if the hashes are all seen to go to others."""
        places = {name.partition(f"{kind.__name__} ")[2] for name in self._given} - {""}
        listed = enumerate(_maker_of(kind)[1]) if places and "*" not in places else ()
        return {name for number, name in listed if places.isdisjoint((str(number), name))}

    def is_out_of_reach(self, value: Any) -> bool:
        """Whether it cannot be given another, as it is in a tuple's items or a table elsewhere."""
        if not keeps_hash(kind := type(value)):
            return False
        tables = _hashing_of(kind).memo.tables
        if any(type(next(reversed(table.values()), None)) is int for table in tables):
            own = value.__hash__()  # One that is worked out is a new object each time.
            if own.bit_length() > _SMALL_BITS and own is value.__hash__():
                parts = [part for _, part in state_of(value)]
                if not _is_numeric(parts) and any(own in table.values() for table in tables):
                    return True
        if not isinstance(value, tuple):
            return False
        items = list(tuple.__iter__(value))
        plain = self._given_no_hash(kind)
        fields = itertools.zip_longest(getattr(kind, "_fields", ()), items)
        whole = [each for name, each in fields if type(each) is int and name not in plain]
        large = [each for each in whole if each.bit_length() > _SMALL_BITS]
        if not large or _is_numeric(items) or value.__hash__() not in large:
            return False
        return "__new__" in _hashing_of(kind).given or kind.__name__ in self._given

    def places_in(self, value: Any) -> dict[HashPath, int]:
        if not keeps_hash(kind := type(value)):
            return {}
        hashing, state, own = _hashing_of(kind), dict(state_of(value)), _own_hashes(value)
        whole = {name: part for name, part in state.items() if type(part) is int}
        held = [value] if isinstance(value, str | bytes | tuple | frozenset | dict | list) else []
        names = hashing.hashed if hashing.hashed and hashing.hashed <= state.keys() else state
        memos = {path[0] for path in own if type(state.get(path[0])) is dict}
        parts = [state[name] for name in names if name not in memos]
        has_none = any(part is None for part in parts)  # Its hash may be its address.
        is_large = any(number.bit_length() > _SMALL_BITS for number in own.values())
        has_more = hashing.texts - state.keys() or has_none and is_large
        if not (whole or own) or not has_more and all(map(_is_numeric, [*parts, *held])):
            return {}
        lost = whole.keys() & hashing.read
        if hashing.kept or kind.__name__ not in self._given:
            lost &= hashing.kept or self._given
        else:  # Some argument is a hash, but hardly the small number by which it is compared.
            lost -= {n for n in lost - self._given if n.lstrip("_") in self._given_no_hash(kind)}
            lost -= {n for n in lost & hashing.compared if whole[n].bit_length() <= _SMALL_BITS}
        places = own | {(name,): whole[name] for name in lost}
        for path, number in list(places.items()):  # An id is its own hash everywhere.
            if any((name,) != path and hash(each) == number for name, each in whole.items()):
                del places[path]
        renewed = kept_hashes(value) if places else {}
        return {path: number for path, number in places.items() if path not in renewed}


def renew_hashes(value: Any, sources: dict[HashPath, HashSource]) -> Any:
    for path, source in sources.items():
        _hashing_of(type(value)).was_renewed = True
        put_hash(value, path, _hash_from(value, dict(state_of(value)), path, source))
    return value
