"""What a job has changed of the state that its functions and classes depend on.

They come back as the client's own code, which would not see those changes.
"""

import collections
import contextlib
import dis
import enum
import functools
import hashlib
import itertools
import marshal
import sys
from collections.abc import Iterable, Iterator
from types import FunctionType, MappingProxyType, ModuleType
from typing import Any, NamedTuple

from .crossing import SCALARS
from .describing import DESCRIBED, Description
from .local_definitions import codes_within, has_value_hash, is_of_the_job, stands_for_state
from .members import HOLDING, attributes_of_function, attributes_of_member, members_of
from .rebuilding import plain_of
from .recipes import is_open

_LARGEST_BUFFER = 16 << 20  # That is read to see whether it changes.
_CONSTRUCTORS = "__init__", "__new__", "__post_init__"
_LOOKING_UP = frozenset("eval exec getattr globals modules vars __dict__ __globals__".split())
_DRAWING = frozenset("fit fit_predict fit_transform partial_fit random rvs sample".split())


class _Mark(NamedTuple):
    """What a value was like."""

    value: Any
    size: int
    text: str
    code: list[Any]  # The functions, classes and modules in it.
    opaque: list[Any]  # The objects in it that may change while the text does not.


def _size_of(value: Any) -> int:
    is_sized = type(value) in (dict, list, set, collections.defaultdict, collections.Counter)
    return len(value) if is_sized else 0


def _hides_changes(value: Any) -> bool:
    """Whether its description would stay the same, as that of an iterator does."""
    kind = type(value)
    if callable(value) or issubclass(kind, ModuleType):
        return not issubclass(kind, ModuleType) and stands_for_state(value)
    if kind in (*DESCRIBED, *HOLDING, object, MappingProxyType) or has_value_hash(kind):
        return False
    if is_of_the_job(kind):
        return not is_open(kind)
    if kind.__module__ == "collections":
        return not issubclass(kind, dict | collections.deque)
    return kind.__module__ not in ("dataclasses", "logging", "types", "typing", "zoneinfo")


def _is_plain_tree(level: list[Any]) -> bool:
    """Whether `marshal` writes it whole, and no list twice."""
    met: set[int] = set()
    while not (kinds := set(map(type, level))) <= SCALARS:
        if not kinds <= SCALARS | {list, tuple}:
            return False
        held = [each for each in level if type(each) not in SCALARS]
        lists, count = [id(each) for each in held if type(each) is list], len(met)
        met.update(lists)
        if len(met) < count + len(lists):
            return False
        level = [*itertools.chain.from_iterable(held)]
    return True


class _Marker(Description):
    def mark(self, value: Any) -> _Mark:
        self._seen, self._unnumbered = {}, []
        self._code: list[Any] = []
        self._opaque: list[Any] = []
        return _Mark(value, _size_of(value), self.summary(value, True), self._code, self._opaque)

    def _text(self, value: Any, numbered: bool) -> str:
        kind = type(value)
        if kind in SCALARS or kind.__name__ == "<unsent>":
            return super()._text(value, numbered) if kind in SCALARS else ""
        if kind.__module__ == "chunkwise":  # It is still in the cluster.
            return f"<held {id(value)}>"
        if kind.__name__ in ("array", "bytearray", "ndarray"):
            with contextlib.suppress(BufferError, ValueError):
                if (view := memoryview(value)).nbytes <= _LARGEST_BUFFER and view.format != "O":
                    self._code.append(kind)
                    return f"{view.shape} {hashlib.blake2b(view.tobytes()).hexdigest()}"
        is_code = issubclass(kind, type | ModuleType) or id(value) in self._definitions
        self._code.append(value if is_code or callable(value) and not is_of_the_job(kind) else kind)
        if _hides_changes(plain_of(value)):
            self._opaque.append(value)
        elif kind is FunctionType and not is_code:
            return f"<function {id(value)}>"
        return super()._text(value, numbered)

    def _items(self, values: list[Any], numbered: bool) -> str:
        if _is_plain_tree(values):
            return hashlib.blake2b(marshal.dumps(values, 2), digest_size=16).hexdigest()
        return super()._items(values, numbered)


def _own_state(definition: Any) -> dict[str, Any]:
    if not isinstance(definition, type):
        state = attributes_of_function(definition)
        for name in "__defaults__", "__kwdefaults__":
            state[name] = getattr(definition, name, None)
        return state
    state = members_of(definition)
    for member in definition.__members__.values() if issubclass(definition, enum.Enum) else ():
        for name, value in attributes_of_member(member).items():
            if not isinstance(vars(definition).get(name), functools.cached_property):
                state[f"{member._name_}.{name}"] = value
    return state


def _names_of_code(function: Any) -> set[str]:
    if type(function) is not FunctionType:
        return set()
    codes = function.__code__, *codes_within(function.__code__)
    return {name for code in codes for name in code.co_names}


def _imported_by(function: Any) -> Iterator[Any]:
    for code in function.__code__, *codes_within(function.__code__):
        for step in dis.get_instructions(code):
            if step.opname == "IMPORT_NAME" and step.argval in sys.modules:
                yield sys.modules[step.argval]


def _home_of_code(code: Any) -> str:
    name = code.__name__ if isinstance(code, ModuleType) else getattr(code, "__module__", None)
    return str(name or type(getattr(code, "__self__", None)).__module__)


def _settings_of_process() -> dict[str, Any]:
    """By what depends on them."""
    found: dict[str, Any] = {}
    if logging := sys.modules.get("logging"):
        loggers = {**logging.root.manager.loggerDict, "": logging.root}.items()
        levels = [(name, each.level) for name, each in loggers if getattr(each, "level", 0)]
        found["logging"] = levels, logging.root.manager.disable
    if numpy := sys.modules.get("numpy"):
        found["numpy"] = numpy.geterr(), numpy.get_printoptions()
    if options := sys.modules.get("pandas._config.config"):
        found["pandas"] = repr(options._global_config)
    if sklearn := sys.modules.get("sklearn"):
        found["sklearn"] = sklearn.get_config()
    return found


def _seeded_generators() -> Iterator[str]:
    """The driver's guards keep the others from being read."""
    if "getstate" not in vars(sys.modules["random"]._inst):
        yield "random"
    if (
        draws := sys.modules.get("numpy.random")
    ) and draws.mtrand._rand._bit_generator.lock.is_seeded:
        yield "numpy.random"


class JobChanges:
    """Made before the job runs, and asked when it has ended. Each answer names one change."""

    def __init__(self, definitions: list[Any], variables: list[Any], modules: list[str]) -> None:
        """Each variable is a module's name, its own, and its value."""
        marker = self._marker = _Marker(definitions, plain_of)
        self._marks = {id(value): marker.mark(value) for _, _, value in variables}
        # By the id of a module's dict, that and what it had. Of the library, only the job's data.
        namespaces = [vars(sys.modules[name]) for name in modules]
        self._globals = {id(each): (each, dict(each)) for each in namespaces}
        for module, name, value in variables:
            names = vars(sys.modules[module])
            if name in names:
                self._globals.setdefault(id(names), (names, {}))[1][name] = value
        self._states = {id(each): _own_state(each) for each in definitions}
        for value in (value for state in self._states.values() for value in state.values()):
            if id(value) not in self._marks:
                self._marks[id(value)] = marker.mark(value)
        self._settings = _settings_of_process()
        self._verdicts: dict[int, bool] = {}

    def to_class(self, kind: type) -> str | None:
        """Of what its objects show as attributes. What only their constructor uses, such as a
        counter of ids, has done its work."""
        sent = [each for each in kind.__mro__ if id(each) in self._states]
        members = [(name, each) for base in sent for name, each in vars(base).items()]
        used = [(name, _names_of_code(_function_in(each))) for name, each in members]
        done = {name for member, names in used if member in _CONSTRUCTORS for name in names}
        done -= {name for member, names in used if member not in _CONSTRUCTORS for name in names}
        for base in sent:
            for name, mark in self._compared(self._states[id(base)], _own_state(base)):
                if name not in done and (not mark or any(map(_moves_on, mark.opaque))):
                    return f"{base.__name__}.{name}"
        getters = [each.fget for _, each in members if isinstance(each, property)]
        return self._search(getters, is_strict=False)

    def to_function(self, function: Any, held: Iterable[Any] = ()) -> str | None:
        """Of all that a call could read. `held` are the variables that come back with it."""
        return self._search([function, *_code_in(held)], is_strict=True)

    def _search(self, waiting: list[Any], is_strict: bool) -> str | None:
        """Unless it `is_strict`, only what can be seen to have changed counts, and no class."""
        met: dict[int, Any] = {}
        words: set[str] = set()
        modules: list[dict[str, Any]] = []
        while waiting:
            found = {id(code): code for code in waiting if id(code) not in met}
            met |= found
            waiting, places = [], []
            for code in found.values():
                if id(code) in self._states and (is_strict or not isinstance(code, type)):
                    places.append((self._states[id(code)], _own_state(code)))
                    waiting += getattr(code, "__bases__", [getattr(code, "__wrapped__", code)])
                if isinstance(code, ModuleType) and id(vars(code)) in self._globals:
                    modules.append(vars(code))
                elif type(code) is FunctionType and self._is_own(code.__globals__):
                    words |= (names := _names_of_code(code))
                    places.append(self._variables(code.__globals__, names))
                    waiting += _imported_by(code)
            places += [self._variables(module, words) for module in modules if found]
            for name, mark in (each for place in places for each in self._compared(*place)):
                if not mark or is_strict and mark.opaque:
                    return name
                waiting += mark.code
        return self._setting_for(met.values(), words) if is_strict else None

    def _is_own(self, module: dict[str, Any]) -> bool:
        return id(module) in self._globals and module.get("__spec__") is None

    def _variables(self, now: dict[str, Any], names: set[str]) -> tuple[Any, Any]:
        """Those of a module that code with these names could read, before the job and now."""
        before = self._globals[id(now)][1]
        known = {*before, *now} if self._is_own(now) else {*before}
        names = {name for name in known if name[:2] != "__"} if names & _LOOKING_UP else names
        first, last = ({n: each[n] for n in names & known if n in each} for each in (before, now))
        return first, last

    def _compared(
        self, before: dict[str, Any], now: dict[str, Any]
    ) -> Iterator[tuple[str, _Mark | None]]:
        """Each name, with its mark unless it has changed."""
        for name in sorted(before.keys() | now.keys()):
            if name not in before or name not in now:
                yield name, None
                continue
            mark = self._marks.get(id(before[name])) or self._marker.mark(before[name])
            if now[name] is not mark.value:
                is_same = type(now[name]) in SCALARS
                yield name, mark if is_same and self._is_like(now[name], mark) else None
                continue
            if id(mark.value) not in self._verdicts:
                self._verdicts[id(mark.value)] = self._is_like(mark.value, mark)
            yield name, mark if self._verdicts[id(mark.value)] else None

    def _is_like(self, value: Any, mark: _Mark) -> bool:
        with contextlib.suppress(RecursionError, TypeError, ValueError):
            return _size_of(value) == mark.size and self._marker.mark(value).text == mark.text
        return False

    @functools.cached_property
    def _other_settings(self) -> set[str]:
        now = _settings_of_process()
        changed = {name for name in now if now[name] != self._settings.get(name, now[name])}
        return changed.union(_seeded_generators())

    def _setting_for(self, used: Iterable[Any], words: set[str]) -> str | None:
        if not self._other_settings:
            return None
        homes = [(_home_of_code(each), each) for each in used if not is_of_the_job(each)]
        depends_on = {home.partition(".")[0].lstrip("_") for home, _ in homes}
        if packages := depends_on - sys.stdlib_module_names:
            depends_on.add("numpy")
        calls_any = any(
            home.startswith("numpy.random")
            or home.partition(".")[0] in packages - {"numpy", "pandas"}
            and not isinstance(each, type)
            for home, each in homes
        )
        if calls_any or words & _DRAWING:
            depends_on.add("numpy.random")
        return min(
            (f"the state of {name}" for name in self._other_settings & depends_on), default=None
        )


def _function_in(member: Any) -> Any:
    for name in "fget", "__func__", "func", "__wrapped__":
        if isinstance(member, HOLDING) or callable(member) and name == "__wrapped__":
            member = getattr(member, name, member)
    return member


def _moves_on(value: Any) -> bool:
    """As iterators and generators of random numbers do, with each use."""
    kind = type(getattr(value, "__self__", value))
    return hasattr(kind, "__next__") or kind.__module__.startswith(("random", "numpy.random"))


def _code_in(values: Iterable[Any]) -> Iterator[Any]:
    """The functions, modules and classes among the values and their items, or their classes."""
    for value in values:
        parts = value.values() if type(value) is dict else value
        for part in parts if type(value) in (dict, list, tuple) else [value]:
            yield part if issubclass(type(part), type | ModuleType | FunctionType) else type(part)
